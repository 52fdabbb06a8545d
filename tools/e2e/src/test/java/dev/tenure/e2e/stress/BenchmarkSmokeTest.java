package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("long")
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class BenchmarkSmokeTest {
  @Test
  @Timeout(300)
  void runsTheWhiteboardBenchmarkAtALowRate(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path output = directory.resolve("report.json");
    Path errors = directory.resolve("errors.log");
    Process benchmark =
        new ProcessBuilder(
                Path.of(System.getProperty("tenure.root", "."), "bin", "benchmark").toString(),
                "whiteboard",
                "--json",
                "--rate=100",
                "--warm-up=1s",
                "--duration=2s",
                "--node-java-options=-Xmx1g",
                "--directory=" + directory,
                "--bucket-directory=" + directory)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      int exitCode = benchmark.waitFor();

      assertThat(exitCode).as(Files.readString(errors)).isZero();
      JsonNode report = JsonMapper.shared().readTree(output);
      assertThat(report.required("violations").asLong()).isZero();
      assertThat(report.required("statesChecked").asLong()).isPositive();
      assertThat(report.at("/confirmMillis/count").asLong()).isBetween(199L, 201L);
    } finally {
      benchmark.descendants().forEach(ProcessHandle::destroyForcibly);
      benchmark.destroyForcibly().waitFor();
    }
  }
}
