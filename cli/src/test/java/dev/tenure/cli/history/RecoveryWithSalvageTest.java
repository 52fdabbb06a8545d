package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.backup.RecoveryRunner;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a backup keeps the writes that were salvaged for a lost or damaged head. */
class RecoveryWithSalvageTest extends BackupFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);
  private static final Position SALVAGED = new Position(1, 2);

  @BeforeEach
  void createBackup() throws IOException {
    createClusterIdentity("test");
    appendValue("first");
    checkSuccess(runBackup());
  }

  @Test
  void replacesADamagedHeadOnlyAfterItsLogIsSalvaged() throws IOException, InterruptedException {
    putObject(HEAD_KEY, new byte[20]);
    IncarnationId log = writeSalvagedLog();
    checkFailure(runRestore("test", "board/large"), "has confirmed writes in log " + log);

    markDrained(log);

    checkSuccess(runRestore("test", "board/large"));
    checkWriteIsKept();
  }

  @Test
  void keepsADamagedHeadThatWasClaimedAfterItsSalvagedWrites()
      throws IOException, InterruptedException {
    putObject(HEAD_KEY, new byte[20]);
    markDrained(writeSalvagedLog());
    storeWitness(
        new HeadWitness(SALVAGED.epoch() + 1, SALVAGED, new IncarnationId(UUID.randomUUID())));

    checkFailure(runRestore("test", "board/large"), "is open on node");
  }

  @Test
  void recoversAboveTheEpochOfALostHeadWhoseClockWasAhead() {
    var witness = new HeadWitness(1L << 43, new Position(1L << 43, 2), null);
    storeWitness(witness);
    deleteKey("test", HEAD_KEY);

    checkSuccess(runRestore("test", "board/large"));

    try (BucketSession session = openSession("test")) {
      assertThat(witness.isAheadOf(session.readHead(LARGE_KEY).head())).isFalse();
    }
  }

  @Test
  void keepsADamagedHeadWithoutAWitnessWhileALogIsOpen() throws IOException, InterruptedException {
    putObject(HEAD_KEY, new byte[20]);
    try (BucketSession session = openSession("test")) {
      writeLog(session, ObjectKey.of(new ObjectId("board", "other")), SALVAGED);
    }

    assertThat(((OwnerResolver.Owned) resolveOwner()).reason()).contains("any node may run it");
  }

  @Test
  void refusesALostHeadWhoseWriteIsInADamagedLog() {
    try (BucketSession session = openSession("test")) {
      IncarnationId log =
          writeLog(session, LARGE_KEY, SALVAGED, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
      storeWitness(new HeadWitness(1, new Position(1, 1), log));
      deleteKey("test", Segment.getKey(log, 0));
      deleteKey("test", HEAD_KEY);
    }

    checkFailure(runRestore("test", "board/large"), "although its head is missing");
  }

  @Test
  void refusesALostHeadWhoseOwnersLogIsIncomplete() {
    try (BucketSession session = openSession("test")) {
      IncarnationId log = writeLog(session, ObjectKey.of(new ObjectId("board", "other")), SALVAGED);
      storeWitness(new HeadWitness(1, new Position(1, 1), log));
    }
    assertThat(resolveOwner()).isInstanceOf(OwnerResolver.Unowned.class);

    deleteKey("test", HEAD_KEY);

    assertThat(resolveOwner()).isInstanceOf(OwnerResolver.Owned.class);
  }

  @ParameterizedTest
  @CsvSource({"1.1, KEPT", "1.2, APPLIED"})
  void importKeepsASalvagedWriteUnlessTheExportHasIt(String exportedPosition, String status)
      throws IOException {
    writeSalvagedLog();
    listKeys("members/").forEach(key -> deleteKey("test", key));
    deleteKey("test", HEAD_KEY);
    String line =
        "{\"position\":\"" + exportedPosition + "\"," + createLine("large", "new").substring(1);
    String file = Files.writeString(directory.resolve("large.jsonl"), line).toString();

    checkSuccess(run("import", file));

    assertThat(run("import", file).output()).contains("1 already imported");
    assertThat(run("salvage").output()).startsWith(status).contains("board/large  " + SALVAGED);
    // With a lease and no cluster.origin, the fixture would count as a copy.
    listKeys("leases/").forEach(key -> deleteKey("test", key));
    checkSuccess(run("verify"));
    checkSuccess(runBackup());
  }

  @Test
  void importAdvisesNoDeletionOfAnOpenedObjectWithSalvage()
      throws IOException, InterruptedException {
    writeSalvagedLog();
    listKeys("members/").forEach(key -> deleteKey("test", key));

    Result result = importOverClaim(new IncarnationId(UUID.randomUUID()));

    checkFailure(result, "run this again after the node's idle timeout");
    assertThat(result.errorOutput()).doesNotContain("exists in the cluster");
  }

  @Test
  void importsOverTheClaimOfADrainedLog() throws IOException, InterruptedException {
    checkSuccess(importOverClaim(writeDrainedLog(Verdict.COMPLETE)));

    try (BucketSession session = openSession("test")) {
      Head imported = session.readHead(LARGE_KEY).head();
      assertThat(imported.owner()).isNull();
      assertThat(imported.getLastPosition().sequence()).isPositive();
    }
  }

  @Test
  void keepsALateWriteAfterAnImportOverTheClaimOfALogWithAPossibleLoss()
      throws IOException, InterruptedException {
    checkSuccess(importOverClaim(writeDrainedLog(Verdict.POSSIBLE_LOSS)));

    markDrained(writeSalvagedLog());

    checkWriteIsKept();
  }

  private IncarnationId writeDrainedLog(Verdict verdict) {
    try (BucketSession session = openSession("test")) {
      IncarnationId log =
          writeLog(session, LARGE_KEY, SALVAGED, new Lease.Closure(1, 1, 1, verdict));
      markDrained(log);
      return log;
    }
  }

  private void markDrained(IncarnationId log) {
    try (BucketSession session = openSession("test")) {
      String key = Lease.getKey(log);
      Bucket.Found found = session.readKey(key).orElseThrow();
      Lease lease = Lease.decode(key, found.body());
      session.writeKey(
          key,
          found.etag(),
          lease.transitionTo(Lease.State.DRAINED, lease.writerId(), lease.closure()).encode());
      session.deleteKey(MemberKeys.getKey(lease.getMember()));
    }
  }

  private Result importOverClaim(IncarnationId owner) throws IOException, InterruptedException {
    Head claimed = Head.ABSENT.advancePast(0).withNewEpoch(LARGE, owner, 5);
    putObject(HEAD_KEY, claimed.encode(LARGE_KEY, UUID.randomUUID()));
    return run(
        "import",
        Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new")).toString());
  }

  @Test
  void listsAWriteAsUnknownIfAnExportWithoutEpochsMayHaveIt() throws IOException {
    writeSalvagedLog();
    listKeys("members/").forEach(key -> deleteKey("test", key));
    deleteKey("test", HEAD_KEY);
    String line = "{\"position\":\"2.3\"," + createLine("large", "new").substring(1);
    checkSuccess(
        run("import", Files.writeString(directory.resolve("large.jsonl"), line).toString()));

    Result result = run("salvage");

    assertThat(result.output()).startsWith("UNKNOWN board/large  " + SALVAGED);
    checkFailure(result, "does not say whether it has");
  }

  @Test
  void listsTheLossOfADamagedHead() throws IOException, InterruptedException {
    putObject(HEAD_KEY, new byte[20]);
    var report = new LossReport(LARGE_KEY.toString(), new Position(1, 0), Position.START, 1);
    try (BucketSession session = openSession("test")) {
      session.runOperation(onDone -> report.store(session.getBucketClient(), onDone));
    }

    Result result = run("losses");

    checkSuccess(result);
    assertThat(result.output()).contains("missing after 0.0 in " + HEAD_KEY);
  }

  @Test
  void listsTheSalvagedWritesOfADamagedHead() throws IOException, InterruptedException {
    putObject(HEAD_KEY, new byte[20]);
    writeSalvagedLog();

    Result result = run("salvage");

    assertThat(result.output()).startsWith("UNKNOWN " + HEAD_KEY + "  " + SALVAGED);
    checkFailure(result, "cannot read head");
  }

  /** The result is the same if the release precedes the command's first read. */
  @Test
  void waitsForTheReleaseOfAnObjectWithoutWrites() throws IOException, InterruptedException {
    Head claimed =
        Head.ABSENT.advancePast(0).withNewEpoch(LARGE, new IncarnationId(UUID.randomUUID()), 5);
    putObject(HEAD_KEY, claimed.encode(LARGE_KEY, UUID.randomUUID()));

    var recovery = CompletableFuture.supplyAsync(() -> runRestore("test", "board/large"));
    assertThat(recovery.thenApply(_ -> true).completeOnTimeout(false, 2, TimeUnit.SECONDS).join())
        .as("whether the command ended beside an owner")
        .isFalse();
    putObject(HEAD_KEY, claimed.advancePast(0).withoutOwner().encode(LARGE_KEY, UUID.randomUUID()));

    checkSuccess(recovery.join());
  }

  @Test
  void refusesAnObjectWithNewWritesAndKeepsThoseAndItsSalvage() {
    writeAfterLossOfHead();
    String history = readHistory("test", "board/large");

    checkFailure(runRestore("test", "board/large"), "--replace");

    assertThat(readHistory("test", "board/large")).isEqualTo(history);
    checkWriteIsKept();
  }

  @Test
  void recoversTheSalvageThatTheDeletionOfAnObjectWithNewWritesHasErased() {
    String history = readHistory("test", "board/large");
    writeAfterLossOfHead();
    listKeys("leases/").forEach(key -> deleteKey("test", key));
    checkSuccess(runBackup("--allow-incomplete"));
    listKeys("losses/").forEach(key -> deleteKey("test", key));
    deleteObject(LARGE_KEY);

    checkSuccess(runRestore("test", "board/large"));

    assertThat(readHistory("test", "board/large")).isEqualTo(history);
    checkWriteIsKept();
    checkSuccess(runRestore("test", "board/large"));
    assertThat(listKeys(SalvageBlob.PREFIX)).hasSize(1);
    checkSuccess(run("verify"));
  }

  @Test
  void keepsTheDeletionBeforeARecoveryInTheWitness() {
    deleteObject(LARGE_KEY);
    checkSuccess(runRestore("test", "board/large"));

    try (BucketSession session = openSession("test")) {
      assertThat(session.readWitness(LARGE_KEY).erasureLimit().deletedEpoch())
          .isGreaterThanOrEqualTo(SALVAGED.epoch());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSalvageOfAnObjectWithNewWritesThatIsReplaced(boolean deletesObject) {
    writeAfterLossOfHead();
    listKeys("leases/").forEach(key -> deleteKey("test", key));
    checkFailure(runRestore("test", "board/large"), "--replace");
    checkWriteIsKept();

    if (deletesObject) {
      checkSuccess(runBackup("--allow-incomplete"));
      listKeys("losses/").forEach(key -> deleteKey("test", key));
      deleteObject(LARGE_KEY);
      checkSuccess(runRestore("test", "board/large"));
    } else {
      checkSuccess(runRestore("test", "board/large", "--replace"));
    }

    assertThat(readHistory("test", "board/large")).contains("first").doesNotContain("\"new\"");
    checkWriteIsKept();
  }

  @Test
  void listsTheLossOfAHeadThatNoNodeHasOpened() {
    appendValue("second");
    storeCurrentWitness();
    deleteKey("test", HEAD_KEY);

    checkSuccess(runRestore("test", "board/large"));

    assertThat(run("salvage").output()).startsWith("KEPT    board/large  2.2");
    assertThat(run("losses").output()).contains("missing after 1.1 in board/large");
  }

  @Test
  void leavesNoSalvageOfAnObjectThatIsDeletedDuringItsRecovery() {
    assertThat(checkErasureDuringRecovery(() -> deleteObject(LARGE_KEY)).id()).isNull();
  }

  @Test
  void leavesNoSalvageOfAnObjectThatPurgesDuringItsRecovery() {
    assertThat(checkErasureDuringRecovery(this::appendPurgeLimit).id()).isEqualTo(LARGE);
  }

  private void appendPurgeLimit() {
    try (BucketSession session = openSession("test")) {
      var position = new Position(session.readHead(LARGE_KEY).head().epoch() + 1, 2);
      Operation limit = PurgeMarks.createRequest(StateSnapshot.EMPTY, position).getFirst();
      appendRecords(
          session, LARGE, List.of(new WriteRecord(position, 1, "user", 1, List.of(limit))));
      StoredHead stored = session.readHead(LARGE_KEY);
      Head purged = stored.head().raiseErasureLimit(new ErasureLimit(0, position, List.of()));
      session.writeKey(HEAD_KEY, stored.etag(), purged.encode(LARGE_KEY, UUID.randomUUID()));
    }
  }

  /** Returns the head after the recovery. */
  private Head checkErasureDuringRecovery(Runnable erasure) {
    writeAfterLossOfHead();
    listKeys("leases/").forEach(key -> deleteKey("test", key));
    checkSuccess(runBackup("--allow-incomplete"));
    listKeys("losses/").forEach(key -> deleteKey("test", key));
    deleteObject(LARGE_KEY);

    try (BucketSession backup = openSession("backup");
        BucketSession target =
            openSession("test").createView(bucket -> interceptSalvageWrite(bucket, erasure))) {
      assertThat(RecoveryRunner.recoverObjects(backup, target, List.of(LARGE))).isEmpty();

      assertThat(listKeys(SalvageBlob.PREFIX)).isEmpty();
      return target.readHead(LARGE_KEY).head();
    }
  }

  private static Bucket interceptSalvageWrite(Bucket bucket, Runnable beforeWrite) {
    return new ForwardingBucket(bucket) {
      @Override
      public void putConditionally(
          String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
        if (key.startsWith(SalvageBlob.PREFIX) && expectedEtag == null) {
          beforeWrite.run();
        }
        super.putConditionally(key, expectedEtag, body, callback);
      }
    };
  }

  private void writeAfterLossOfHead() {
    writeSalvagedLog();
    listKeys("members/").forEach(key -> deleteKey("test", key));
    deleteKey("test", HEAD_KEY);
    appendValue("new");
  }

  private IncarnationId writeSalvagedLog() {
    try (BucketSession session = openSession("test")) {
      IncarnationId log =
          writeLog(session, LARGE_KEY, SALVAGED, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
      byte[] segment = session.readKey(Segment.getKey(log, 0)).orElseThrow().body();
      session.writeKey("losses/" + log + "/salvage-0-1", null, segment);
      return log;
    }
  }

  private void checkWriteIsKept() {
    assertThat(run("salvage").output()).startsWith("KEPT    board/large  " + SALVAGED);
  }
}
