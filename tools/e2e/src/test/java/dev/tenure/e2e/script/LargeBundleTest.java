package dev.tenure.e2e.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeBundleTest {
  private static final int ASSET_COUNT = 30;
  private static final int ASSET_BYTES = 10 << 20;

  @Test
  void deploysAssetsThatExceedTheHeap(@TempDir Path directory) throws IOException {
    Path bundle = directory.resolve("app.zip");
    Path project = directory.resolve("project");
    Files.createDirectories(project.resolve("public"));
    Files.writeString(project.resolve("index.js"), "export default {};");
    Files.writeString(
        project.resolve("wrangler.json"),
        "{\"main\": \"index.js\", \"assets\": {\"directory\": \"public\"}}");
    var options =
        new ClusterOptions(directory)
            .setNodeCount(0)
            .setApplicationJar(bundle)
            .addNodeJavaOptions("-Xmx256m")
            .setToolJavaOptions("-Xmx1g")
            .addNodeArguments("--shards=1");
    try (var cluster = LocalCluster.start(options)) {
      String[] build = {"build", project.toString(), "--output=" + bundle};
      cluster.runCommand(build).requireSuccess();
      LocalNode node = cluster.createNode();
      cluster.startStoppedNodes();
      String[] deploy = {"deploy", "--admin-url=" + node.getAdminUrl()};
      for (int index = 0; index < ASSET_COUNT; index++) {
        Files.writeString(project.resolve("public/" + index + ".txt"), createContent(index));
      }
      cluster.runCommand(build).requireSuccess();

      cluster.runCommand(deploy).requireSuccess();

      // Earlier releases put assets in this directory, which a node reads into memory.
      try (var archive = FileSystems.newFileSystem(bundle)) {
        Path pages = Files.createDirectory(archive.getPath("public"));
        for (int index = 0; index < ASSET_COUNT; index++) {
          Files.writeString(pages.resolve(index + ".txt"), createContent(index));
        }
      }
      assertThat(cluster.runCommand(deploy).errorOutput()).contains("bytes of the heap");
      String body = LoopbackHttp.send("GET", node.getUrl().resolve("/29.txt"), "").body();
      assertThat(body.equals(createContent(29))).isTrue();
    }
  }

  private static String createContent(int index) {
    return index + " ".repeat(ASSET_BYTES);
  }
}
