package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.FormatVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An object that a command has created is as safe from a lost key as one that a node has written.
 */
class InstalledHeadTest extends MessageFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);
  private static final String WITNESS_KEY = HeadWitness.PREFIX + LARGE_KEY;

  @BeforeEach
  void createClusterKey() {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
  }

  @Test
  void showsALostHeadAfterAFullRestore() {
    appendRecord(LARGE, 1, WRITE);
    checkSuccess(runBackup());
    checkSuccess(runRestore("restored"));

    deleteKey("restored", HEAD_KEY);

    checkFailure(runOnPrefix("restored", "verify"), "tenure repair board/large");
  }

  @Test
  void storesTheWitnessesThatAnEarlierRestoreHasLeftOut() {
    appendRecord(LARGE, 1, WRITE);
    assertThat(run("verify").output()).contains("1 objects have no witness");

    assertThat(run("repair", "--all").output()).contains("missing witnesses of 1 objects");

    assertThat(run("verify").output()).doesNotContain("no witness");
    deleteKey("test", HEAD_KEY);
    checkFailure(run("verify"), "tenure repair board/large");
  }

  @Test
  void storesTheWitnessThatAnInterruptedImportHasLeftOut() throws IOException {
    appendRecord(new ObjectId("board", "b0"), 1, WRITE);
    String file =
        Files.writeString(
                directory.resolve("file"), createLine("b0", "v") + createLine("large", "v"))
            .toString();
    checkFailure(run("import", file), "exists with other content");
    deleteKey("test", WITNESS_KEY);

    checkFailure(run("import", file), "exists with other content");

    assertThat(listKeys(WITNESS_KEY)).hasSize(1);
  }

  @Test
  void keepsTheChunksOfARecoveryThatHasLeftTheWitnessOfTheTombstone() {
    appendValue("first");
    String history = readHistory("test", "board/large");
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);
    HeadWitness tombstoneWitness;
    try (BucketSession session = openSession("test")) {
      tombstoneWitness = session.readWitness(LARGE_KEY);
    }
    checkSuccess(runRestore("test", "board/large"));
    deleteKey("test", WITNESS_KEY);
    storeWitness(tombstoneWitness);
    deleteKey("test", HEAD_KEY);

    checkFailure(run("repair", "board/large"), "a recovery may have stored since");
    checkSuccess(run("repair", "board/large", "--accept-loss"));

    assertThat(readHistory("test", "board/large")).isEqualTo(history);
  }

  @Test
  void repairsAnObjectThatWasRecoveredAfterAPurge() {
    appendValue("first");
    appendValue("second");
    String history = readHistory("test", "board/large");
    checkSuccess(runBackup());
    purgeAndRecover();
    deleteKey("test", HEAD_KEY);

    checkSuccess(run("repair", "board/large"));

    assertThat(readHistory("test", "board/large")).isEqualTo(history);
  }

  @Test
  void bringsBackNothingThatWasPurgedAfterARecovery() {
    appendValue("first");
    appendValue("second");
    checkSuccess(runBackup());
    purgeAndRecover();
    appendRecord(LARGE, 1, SystemKeys.putNumber(LifecycleMarks.PURGE, 1));
    appendRecord(LARGE, 1, new Operation.SystemDelete(LifecycleMarks.PURGE));
    appendValue("third");
    storeCurrentWitness();
    deleteKey("test", HEAD_KEY);

    checkFailure(run("repair", "board/large"), "writes are missing between 0.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAnExistingObjectWithoutADeletion(boolean isNameReused) {
    appendValue("first");
    String history = readHistory("test", "board/large");
    checkSuccess(runBackup());
    if (isNameReused) {
      deleteObject(LARGE_KEY);
    }
    appendRecord(LARGE, 2, new Operation.Put("newer", new byte[1]));
    checkFailure(runRestore("test", "board/large"), "--replace");

    checkSuccess(runRestore("test", "board/large", "--replace"));

    assertThat(readHistory("test", "board/large")).isEqualTo(history);
    assertThat(run("salvage").output()).contains("KEPT", "newer");
    checkSuccess(run("collect"));
    checkSuccess(run("verify"));
    checkSuccess(runBackup());
  }

  @Test
  void recoversNothingOverALaterStateThatOnlyASnapshotHas() {
    appendValue("first");
    checkSuccess(runBackup());
    appendValue("second");
    eraseObject(LARGE, "purge");
    deleteKey("test", HEAD_KEY);

    checkFailure(runRestore("test", "board/large"), "has a later state");

    checkSuccess(run("repair", "board/large"));
    assertThat(run("inspect", "board/large").output()).contains("second");
  }

  @Test
  void replacesAPurgedObjectOnlyWithItsLossAccepted() {
    appendValue("first");
    String history = readHistory("test", "board/large");
    checkSuccess(runBackup());
    appendValue("second");
    eraseObject(LARGE, "purge");
    checkFailure(runRestore("test", "board/large", "--replace"), "--accept-loss");
    checkSuccess(runRestore("test", "board/large", "--replace", "--accept-loss"));

    deleteKey("test", HEAD_KEY);

    checkSuccess(run("repair", "board/large"));
    assertThat(readHistory("test", "board/large")).isEqualTo(history);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void findsTheSalvagedRepeatsOfWritesInTheHistory(long originSequence) {
    appendRecord(LARGE, 1, WRITE);
    var operations = new ArrayList<Operation>();
    var origin = new SalvageOrigin(1, originSequence, originSequence, true);
    SalvageMarks.writeMarks(new ObjectState(), List.of(origin), 0, operations::add);
    var replay = new WriteRecord(new Position(5, 1), 0, "user", 1, operations);

    try (BucketSession session = openSession("test")) {
      Head head = session.readHead(LARGE_KEY).head();
      var history = new History(LARGE_KEY, head.manifest());
      LostWrites lost =
          session.read(
              callback ->
                  LostWrites.select(
                      session.getReader(), history, head.claim(), List.of(replay), callback));

      assertThat(lost.repeats().contains(replay.position())).isEqualTo(originSequence == 1);
    }
  }

  private void purgeAndRecover() {
    updateHead(
        LARGE_KEY,
        head ->
            head.raiseErasureLimit(new ErasureLimit(0, head.getLastPosition(), List.of()))
                .createTombstone());
    checkSuccess(runRestore("test", "board/large"));
  }
}
