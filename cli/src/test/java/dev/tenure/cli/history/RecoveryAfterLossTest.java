package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When an earlier loss prevents the replacement of a head without writes. */
class RecoveryAfterLossTest extends BackupFixtureTest {
  private static final ObjectKey OTHER_KEY = ObjectKey.of(new ObjectId("board", "other"));

  @Test
  void erasesNoEpochInAnImportOverAHeadWithADeclaredLoss()
      throws IOException, InterruptedException {
    createClusterIdentity("test");
    try (BucketSession session = openSession("test")) {
      var closure = new Lease.Closure(1, 1, 1, Verdict.POSSIBLE_LOSS);
      IncarnationId log = writeLog(session, OTHER_KEY, new Position(1, 1), closure);
      Head claimed = Head.ABSENT.advancePast(0).withNewEpoch(LARGE, log, 5);
      putObject(
          HistoryKeys.getHeadKey(LARGE_KEY),
          claimed.withoutClosedOwner(closure.verdict(), 6).encode(LARGE_KEY, UUID.randomUUID()));
    }
    listKeys("members/").forEach(key -> deleteKey("test", key));
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));

    checkSuccess(run("import", file.toString()));

    try (BucketSession session = openSession("test")) {
      assertThat(session.readHead(LARGE_KEY).head().erasureLimit()).isEqualTo(ErasureLimit.NONE);
    }
  }

  @Test
  void keepsTheEpochOfALostHeadInAnImportAfterADeclaredLoss()
      throws IOException, InterruptedException {
    createClusterIdentity("test");
    var log = new IncarnationId(UUID.randomUUID());
    var loss = new LossRecord(log, "node", 1, Verdict.POSSIBLE_LOSS, 0, List.of(), List.of());
    putObject(LossRecord.PREFIX + log + LossRecord.KEY_SUFFIX, Json.encode(loss));
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));
    try (BucketSession session = openSession("test")) {
      var witness = new HeadWitness(5, Position.START, null, 3);
      session.runOperation(
          onDone -> new HeadCommitter(session.getStore(), LARGE_KEY).raiseWitness(witness, onDone));

      checkSuccess(run("import", file.toString()));
      checkSuccess(run("import", file.toString()));

      assertThat(session.readHead(LARGE_KEY).head().erasureLimit().deletedEpoch())
          .isLessThan(witness.epoch());
    }
  }

  @Test
  void importsBesideADamagedLossRecord() throws IOException, InterruptedException {
    createClusterIdentity("test");
    var log = new IncarnationId(UUID.randomUUID());
    putObject(LossRecord.PREFIX + log + LossRecord.KEY_SUFFIX, new byte[20]);
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));

    checkSuccess(run("import", file.toString()));
  }

  @Test
  void recoversADeletedObjectWithARepairedLossBesideAnUnrelatedLog() {
    createClusterIdentity("test");
    var report = new LossReport(LARGE_KEY.toString(), new Position(1, 0), Position.START, 1);
    appendValue("recovered");
    deleteObject(LARGE_KEY);
    try (BucketSession session = openSession("test")) {
      session.runOperation(onDone -> report.store(session.getBucketClient(), onDone));
      writeLog(session, OTHER_KEY, new Position(1, 1));
    }

    assertThat(resolveOwner()).isInstanceOf(OwnerResolver.Unowned.class);
  }
}
