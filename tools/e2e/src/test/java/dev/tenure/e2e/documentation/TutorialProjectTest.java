package dev.tenure.e2e.documentation;

import static dev.tenure.e2e.documentation.JavaSnippet.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Creates the tutorial's project outside the checkout, builds it with its tests, and runs it. */
@Timeout(600)
class TutorialProjectTest {
  @TempDir Path directory;

  @Test
  void buildsAndRunsTheGeneratedProjectWithTheTutorialsFiles() throws Exception {
    Path project = directory.resolve("tasks");
    var options =
        new ClusterOptions(directory.resolve("cluster"))
            .setNodeCount(0)
            .setApplicationJar(project.resolve("target/tasks.jar"));
    try (var cluster = LocalCluster.start(options)) {
      assertThat(
              cluster.runCommand("init", project.toString(), "--package", "not.a.class").exitCode())
          .isOne();
      assertThat(project).doesNotExist();
      assertThat(cluster.runCommand("init", project.toString()).exitCode()).isZero();
      assertThat(cluster.runCommand("init", project.toString()).exitCode()).isOne();
      addTutorialFiles(project);

      Path log = directory.resolve("maven.log");
      var maven = new ProcessBuilder("mvn", "-B", "package").directory(project.toFile());
      maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
      int exitCode = maven.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
      assertThat(exitCode).as(Files.readString(log)).isZero();
      assertThat(log).content().contains("Tests run: 2, Failures: 0");

      cluster.createNode();
      cluster.startStoppedNodes();
      assertThat(cluster.sendRequest("POST", new ObjectId("counter", "visits"), "", "").body())
          .isEqualTo("1\n");
    }
  }

  private static void addTutorialFiles(Path project) throws IOException {
    for (JavaSnippet snippet :
        JavaSnippet.readAll(ROOT_DIRECTORY.resolve("docs/guide/tutorial.md"))) {
      String name = snippet.findTypeName().orElseThrow();
      String sourceSet = name.endsWith("Test") ? "test" : "main";
      Files.writeString(
          project.resolve("src/%s/java/com/example/%s.java".formatted(sourceSet, name)),
          snippet.code());
    }
  }
}
