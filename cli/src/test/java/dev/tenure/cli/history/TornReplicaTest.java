package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.emulator.Emulator;
import dev.tenure.node.probe.BucketOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second store has the same URL and modification times, and lacks the keys of one object. */
class TornReplicaTest extends BackupFixtureTest {
  private Emulator originalStore;

  @BeforeEach
  void startReplica() throws IOException {
    createClusterIdentity("test");
    try (BucketSession session = openSession("test")) {
      var origin = new BucketOrigin(session.getBucketClient(), session.getConfig().url());
      assertThat(session.<Optional<String>>await(origin::adoptPrefix)).isEmpty();
    }
    checkSuccess(run("import", writeBoards("boards.jsonl", 2, "v").toString()));
    stopEmulator();
    Path replicaDirectory = Files.createDirectory(directory.resolve("replica"));
    copyDirectory(directory.resolve("bucket"), replicaDirectory.resolve("bucket"));
    startEmulator();
    originalStore = emulator;
    directory = replicaDirectory;
    startEmulator();
    String missingHash = ObjectKey.of(new ObjectId("board", "b0")).toString();
    listKeys("").filter(key -> key.contains(missingHash)).forEach(key -> deleteKey("test", key));
  }

  @AfterEach
  void stopOriginalStore() throws IOException {
    originalStore.close();
  }

  @Test
  void verifyRefusesTheReplicaIfItHasTheEndpointOfTheOriginal() {
    checkFailure(
        run("verify", "--original-endpoint", originalStore.getEndpoint().toString()),
        "the copy is torn");
  }

  /** Key by key, the replica equals an original that never had the missing object. */
  @Test
  void verifyOfTheReplicaAloneSaysThatItHasMadeNoComparison() {
    Result result = run("verify", "--json");

    checkSuccess(result);
    assertThat(result.parseJson().required("comparedWithOriginal").asBoolean()).isFalse();
    assertThat(result.errorOutput()).contains("Not checked", "--original-endpoint");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
