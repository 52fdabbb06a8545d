package dev.tenure.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the traces of clients/conformance, which the TypeScript library must pass too. */
class ConformanceTest {
  private static final Pattern TRACE_START = Pattern.compile("^trace ", Pattern.MULTILINE);

  @TestFactory
  List<DynamicTest> createTraceTests() throws IOException {
    var tests = new ArrayList<DynamicTest>();
    Path directory = Path.of(System.getProperty("tenure.root"), "clients", "conformance");
    try (var files = Files.newDirectoryStream(directory, "*.trace")) {
      for (Path file : files) {
        TRACE_START
            .splitAsStream(Files.readString(file))
            .skip(1)
            .forEach(text -> tests.add(createTest(text)));
      }
    }
    assertThat(tests).isNotEmpty();
    return tests;
  }

  private static DynamicTest createTest(String text) {
    List<String> lines =
        text.lines().filter(line -> !line.isEmpty() && !line.startsWith("#")).toList();
    String name = lines.getFirst();
    return DynamicTest.dynamicTest(name, () -> checkTrace(name, lines.subList(1, lines.size())));
  }

  private static void checkTrace(String name, List<String> lines) {
    var runner = new TraceRunner();
    var transcript = new ArrayList<String>();
    for (String line : lines) {
      if (TraceRunner.OUTPUT_MARKERS.indexOf(line.charAt(0)) < 0) {
        transcript.add(line);
        transcript.addAll(runner.runLine(line));
      }
    }
    assertThat(transcript).as(name).containsExactlyElementsOf(lines);
  }
}
