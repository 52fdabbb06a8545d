package dev.tenure.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * An operator imports a board, undoes a bad edit, deletes a board, and exports from a dead fleet.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryCommandsTest {
  private static final ObjectId BOARD = new ObjectId("board", "q1 & q2/plan+");
  private static final ObjectId DELETED_BOARD = new ObjectId("board", "private");

  @TempDir private Path directory;

  @Test
  void restoresDeletesAndExportsBoards() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("boards.jsonl"),
            """
            {"type": "board", "name": "q1 & q2/plan+", "entries": [{"key": "shape/a", "text": "imported"}]}
            {"type": "board", "name": "private", "entries": [{"key": "shape/a", "text": "secret"}]}
            """);
    try (var cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(2))) {
      String adminUrl = "--admin-url=" + cluster.getNodes().getFirst().getAdminUrl();
      cluster.runBucketCommand("import", file.toString()).requireSuccess();
      Position imported = readPositions(cluster).getFirst();
      cluster.sendRequest("PUT", BOARD, "/shapes/a", "vandalized");
      assertThat(cluster.sendRequest("GET", DELETED_BOARD, "/shapes/a", "").body())
          .isEqualTo("secret");

      JsonNode restored =
          cluster
              .runCommand("restore", BOARD.toString(), "--at=" + imported, adminUrl, "--json")
              .requireSuccess()
              .parseJson();
      cluster.runCommand("delete", DELETED_BOARD.toString(), adminUrl).requireSuccess();

      assertThat(cluster.sendRequest("GET", BOARD, "/shapes/a", "").body()).isEqualTo("imported");
      cluster.sendRequest("PUT", BOARD, "/shapes/b", "only in a segment");
      cluster.waitUntilUploaded();
      cluster.killAllNodes();
      List<Position> positions = readPositions(cluster);
      Position last = positions.getLast();
      long restoreEpoch = Position.parse(restored.path("position").asString()).epoch();
      assertThat(restored.path("position").asString()).endsWith(".3");
      assertThat(restoreEpoch).isStrictlyBetween(imported.epoch(), last.epoch());
      assertThat(positions)
          .containsExactly(
              new Position(imported.epoch(), 1),
              new Position(restoreEpoch, 2),
              new Position(restoreEpoch, 3),
              new Position(last.epoch(), 4));
      String exported =
          cluster.runBucketCommand("export", "--allow-incomplete").requireSuccess().output();
      assertThat(exported.lines())
          .singleElement()
          .asString()
          .contains("\"position\":\"" + last + "\"", "shape/b");
    }
  }

  private static List<Position> readPositions(LocalCluster cluster) {
    JsonNode writes =
        cluster
            .runBucketCommand("history", BOARD.toString(), "--json")
            .requireSuccess()
            .parseJson();
    return writes.findValuesAsString("position").stream().map(Position::parse).toList();
  }
}
