package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.FormatVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery or an import salvages every readable write that it replaces, or it fails. */
class ReplacedHistoryTest extends MessageFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);

  @BeforeEach
  void backUpFirstWrite() {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
    appendValue("first");
    checkSuccess(runBackup());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvagesEveryPieceOfARestore(boolean isHeadLost) {
    appendRestore(3);
    if (isHeadLost) {
      deleteKey("test", HEAD_KEY);
    }

    checkSuccess(runRestore("test", "board/large", "--replace"));

    assertThat(listSalvagedSequences()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void replacesAnObjectAfterARunThatLackedAnotherName() {
    String[] arguments = {"board/large", "board/missing", "--replace"};
    checkFailure(runRestore("test", arguments), "has no writes in any generation");
    appendValue("unwanted");

    checkFailure(runRestore("test", arguments), "has no writes in any generation");

    assertThat(readHistory("test", "board/large")).doesNotContain("unwanted");
  }

  @Test
  void reportsAnObjectThatHasChangedSinceAnInterruptedRunAndThenReplacesIt() {
    checkSuccess(runRestore("test", "board/large", "--replace"));
    reopenBatch();
    appendValue("unwanted");

    checkFailure(runRestore("test", "board/large", "--replace"), "an interrupted run");
    checkSuccess(runRestore("test", "board/large", "--replace"));

    assertThat(readHistory("test", "board/large")).doesNotContain("unwanted");
  }

  @Test
  void reportsAnObjectThatWasDeletedSinceAnInterruptedRunAndThenReplacesIt() {
    checkSuccess(runRestore("test", "board/large", "--replace"));
    reopenBatch();
    eraseObject(LARGE, "delete");
    appendValue("unwanted");

    checkFailure(runRestore("test", "board/large", "--replace"), "an interrupted run");
    checkSuccess(runRestore("test", "board/large", "--replace"));

    assertThat(readHistory("test", "board/large")).contains("first").doesNotContain("unwanted");
  }

  private void runConflictingReplacement() {
    appendValue("second");
    checkFailure(
        runWithPutHook(
            HEAD_KEY,
            () -> appendValue("third"),
            () -> runRestore("test", "board/large", "--replace")),
        "during this command");
  }

  @Test
  void listsTheSalvageOfAFailedReplacementAsAppliedAfterARetention() {
    checkSalvageIsApplied(0);
  }

  @Test
  @ExpectedFailure(message = "of the copy] Expecting actual: \"UNKNOWN")
  void listsThatSalvageAsAppliedAfterItsEpochHasLeftTheHead() {
    checkSalvageIsApplied(200);
  }

  private void checkSalvageIsApplied(int laterEpochCount) {
    runConflictingReplacement();
    for (int index = 0; index < laterEpochCount; index++) {
      appendRecord(LARGE, 1, WRITE);
    }

    checkSuccess(run("collect", "--retention", "1d"));

    assertThat(run("salvage").output()).as("the status of the copy").startsWith("APPLIED");
  }

  @Test
  void reportsALossOnlyAfterTheHeadIsReplaced() {
    runConflictingReplacement();

    assertThat(listKeys(LossReport.PREFIX)).isEmpty();
    checkSuccess(runRestore("test", "board/large", "--replace"));
    assertThat(run("losses").output()).contains("missing after 1.1 in board/large");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAfterALostChunkWithoutASnapshotUnlessTheBackupHasIt(boolean isBackedUp) {
    List<String> lostKeys = appendChunk("second");
    if (isBackedUp) {
      checkSuccess(runBackup());
    }
    appendValue("third");
    lostKeys.forEach(key -> deleteKey("test", key));

    if (isBackedUp) {
      checkSuccess(runRestore("test", "board/large", "--replace"));
    } else {
      checkFailure(runRestore("test", "board/large", "--replace"), "--accept-loss");
      checkSuccess(runRestore("test", "board/large", "--replace", "--accept-loss"));
    }

    assertThat(listSalvagedSequences()).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsALostChunkThatTheStateDoesNotNeedUnlessADeltaFollowsIt(boolean isDelta) {
    loseChunkBeforeSnapshot(isDelta);
    String entries = run("export", "board/large").parseJson().required("entries").toString();
    assertThat(runBackup().exitCode()).isEqualTo(1);

    checkFailure(run("repair", "board/large"), "has its latest state");

    if (isDelta) {
      checkFailure(run("repair", "board/large", "--accept-loss"), "tenure purge");
      eraseObject(LARGE, "purge");
    } else {
      checkSuccess(run("repair", "board/large", "--accept-loss"));
    }
    checkSuccess(runBackup());
    assertThat(run("export", "board/large").parseJson().required("entries")).hasToString(entries);
  }

  @Test
  void refusesToImportOverTheLostHeadOfAnEditedImport() throws IOException {
    String export = run("export").output();
    Path edited = Files.writeString(directory.resolve("edited"), export.replace("first", "edited"));
    checkSuccess(runOnPrefix("imported", "import", edited.toString()));
    deleteKey("imported", HEAD_KEY);
    Path original = Files.writeString(directory.resolve("original"), export);

    checkFailure(runOnPrefix("imported", "import", original.toString()), "has a later state");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToImportOverAnEditedImportWithoutHeadAndWitness(boolean hasLaterWrite)
      throws IOException {
    String export = run("export").output();
    deleteObject(LARGE_KEY);
    Path edited = Files.writeString(directory.resolve("edited"), export.replace("first", "edited"));
    checkSuccess(run("import", edited.toString()));
    if (hasLaterWrite) {
      appendValue("later");
    } else {
      updateHead(LARGE_KEY, this::addSnapshot);
    }
    deleteKey("test", HEAD_KEY);
    deleteKey("test", HeadWitness.PREFIX + LARGE_KEY);
    Path original = Files.writeString(directory.resolve("original"), export);

    checkFailure(run("import", original.toString()), "has a later state");

    checkSuccess(run("repair", "board/large", "--accept-loss"));
    assertThat(run("inspect", "board/large").output()).contains("edited");
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2", "false, 3", "true, 3"})
  void keepsTheSalvageOfALostHeadThatThePurgeOfAnotherClusterCovers(
      boolean usesImport, int lostPrefixCount) throws IOException {
    checkSuccess(runRestore("standby"));
    appendValue("second");
    checkSuccess(runRestore("test", "board/large", "--replace"));
    try (BucketSession standby = openSession("standby")) {
      var position = new Position(standby.readHead(LARGE_KEY).head().epoch() + 1, 2);
      Operation limit = PurgeMarks.createRequest(StateSnapshot.EMPTY, position).getFirst();
      appendRecords(
          standby, LARGE, List.of(new WriteRecord(position, 1, "user", 1, List.of(limit))));
    }
    String backupOption = "--backup-bucket=s3://tenure/standby-backup";
    checkSuccess(runOnPrefix("standby", "backup", backupOption));
    Path file =
        Files.writeString(directory.resolve("file"), runOnPrefix("standby", "export").output());
    // Without all three, the name has an intact, empty head.
    Stream.of(HEAD_KEY, HeadWitness.PREFIX, HistoryKeys.getBlobPrefix(LARGE_KEY))
        .limit(lostPrefixCount)
        .flatMap(this::listKeys)
        .forEach(key -> deleteKey("test", key));

    Result result =
        usesImport
            ? run("import", file.toString())
            : run("restore-backup", backupOption, "board/large");

    assertThat(listSalvagedSequences()).containsExactly(2L);
    checkFailure(result, "salvage cannot keep");
  }

  @Test
  void keepsTheSalvageOfAGenerationThatAResumedRunHasNotInstalled() {
    appendValue("second");
    checkSuccess(runOnPrefix("test", "backup", "--backup-bucket", "s3://tenure/newer"));
    checkSuccess(runRestore("test", "board/large", "--replace"));
    reopenBatch();

    Result result = run("restore-backup", "--backup-bucket", "s3://tenure/newer", "board/large");

    checkFailure(result, "an interrupted run");
    assertThat(listSalvagedSequences()).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesTheSourceOfAResumedRunWithAnExpiredHistory(boolean hasNewerGeneration) {
    appendValue("second");
    String newerOption = "--backup-bucket=s3://tenure/newer";
    checkSuccess(run("backup", newerOption));
    checkSuccess(runRestore("test", "board/large", "--replace"));
    reopenBatch();
    for (int index = 0; index < 140; index++) {
      appendRecord(LARGE, 1, WRITE);
    }
    eraseObject(LARGE, "purge");

    if (hasNewerGeneration) {
      checkFailure(run("restore-backup", newerOption, "board/large"), "an interrupted run");
    } else {
      checkSuccess(runRestore("test", "board/large"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesOneLossReportInAResumedReplacement(boolean isReportMissing) {
    appendValue("second");
    checkSuccess(runRestore("test", "board/large", "--replace"));
    reopenBatch();
    if (isReportMissing) {
      checkSuccess(run("losses", "--clear-reported"));
    }

    checkSuccess(runRestore("test", "board/large", "--replace"));

    assertThat(run("losses").output()).containsOnlyOnce("missing after 1.1 in board/large");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesTheLossReportOfASecondResumedReplacement(boolean hasNewBackup) {
    resumeReplacementWithoutReport();
    assertThat(listKeys(LossReport.PREFIX)).hasSize(1);
    if (hasNewBackup) {
      appendValue("backed up");
      checkSuccess(runBackup());
    }

    resumeReplacementWithoutReport();

    assertThat(listKeys(LossReport.PREFIX)).as("the reports of both losses").hasSize(2);
  }

  /** The first run seems to have ended between its head and its report. */
  private void resumeReplacementWithoutReport() {
    List<String> earlierKeys =
        Stream.concat(listKeys(LossReport.PREFIX), listKeys(BatchStore.PREFIX)).toList();
    Predicate<String> isNew = key -> !earlierKeys.contains(key);
    appendValue("replaced");
    checkSuccess(runRestore("test", "board/large", "--replace"));
    deleteKey("test", listKeys(LossReport.PREFIX).filter(isNew).findFirst().orElseThrow());
    reopenBatch(listKeys(BatchStore.PREFIX).filter(isNew).findFirst().orElseThrow());
    checkSuccess(runRestore("test", "board/large", "--replace"));
  }

  @Test
  void keepsTheReadablePinnedStatesBeforeAGapAndNamesTheOtherPins() {
    var pins =
        new TreeMap<>(
            Map.of("readable", Position.parse("1.1"), "unreadable", Position.parse("3.3")));
    appendValue("second");
    List<String> lostKeys = appendChunk("third");
    appendRecord(LARGE, 1, Pins.createOperation(pins));
    updateHead(LARGE_KEY, this::addSnapshot);
    lostKeys.forEach(key -> deleteKey("test", key));

    String[] inspection = {"inspect", "board/large", "--at", "1.1"};
    checkSuccess(run(inspection));

    Result result = run("repair", "board/large", "--accept-loss");

    checkSuccess(result);
    checkSuccess(run("collect"));
    assertThat(run(inspection).output()).contains("first").doesNotContain("second");
    assertThat(result.errorOutput()).contains("pins [unreadable]");
    checkSuccess(run("verify"));
    checkSuccess(runBackup());
  }

  @Test
  void recoversAnObjectWhoseDeletionEndsBeforeItsRelease() throws IOException {
    claimObject(LARGE, 2, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
    HttpServer admin =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    admin.createContext(
        "/",
        exchange -> {
          eraseObject(LARGE, "delete");
          exchange.sendResponseHeaders(404, -1);
          exchange.close();
        });
    admin.start();
    try {
      String url = "http://127.0.0.1:" + admin.getAddress().getPort();

      checkSuccess(runRestore("test", "board/large", "--replace", "--admin-url", url));
    } finally {
      admin.stop(0);
    }
  }

  /** Leaves what a run does that is interrupted after its heads. */
  private void reopenBatch() {
    reopenBatch(listKeys(BatchStore.PREFIX).findFirst().orElseThrow());
  }

  private void reopenBatch(String key) {
    try (BucketSession session = openSession("test")) {
      Bucket.Found stored = session.readKey(key).orElseThrow();
      var finished = Json.decode(key, stored.body(), BatchRecord.class);
      var committed =
          new BatchRecord(
              finished.id(),
              finished.command(),
              finished.startMillis(),
              BatchRecord.State.COMMITTED);
      session.writeKey(key, stored.etag(), Json.encode(committed));
    }
  }

  @Test
  void salvagesNoPieceOfAnUnfinishedRestore() {
    appendRestore(2);
    deleteKey("test", HEAD_KEY);

    checkSuccess(runRestore("test", "board/large"));

    assertThat(listSalvagedSequences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesIfOnlyASnapshotHasTheWriteOfALostChunk(boolean isDelta) {
    loseChunkBeforeSnapshot(isDelta);

    checkFailure(runRestore("test", "board/large", "--replace"), "--accept-loss");

    assertThat(run("inspect", "board/large").output()).contains("second");
  }

  /** Returns the keys of the new blobs. */
  private List<String> appendChunk(String key) {
    List<String> earlierKeys = listKeys("test", HistoryKeys.getBlobPrefix(LARGE_KEY));
    appendValue(key);
    var newKeys = new ArrayList<>(listKeys("test", HistoryKeys.getBlobPrefix(LARGE_KEY)));
    newKeys.removeAll(earlierKeys);
    return newKeys;
  }

  private void loseChunkBeforeSnapshot(boolean isDelta) {
    if (isDelta) {
      var ballast = new byte[3 << 20];
      new Random(1).nextBytes(ballast);
      appendRecord(LARGE, 1, new Operation.Put("ballast", ballast));
      updateHead(LARGE_KEY, this::addSnapshot);
      checkSuccess(runBackup());
    }
    List<String> lostKeys = appendChunk("second");
    appendValue("third");
    updateHead(LARGE_KEY, this::addSnapshot);
    lostKeys.forEach(key -> deleteKey("test", key));
    try (BucketSession session = openSession("test")) {
      assertThat(session.readHead(LARGE_KEY).head().manifest().snapshot().parent() != null)
          .isEqualTo(isDelta);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToReplaceAnImport(boolean isHeadLost) throws IOException {
    deleteObject(LARGE_KEY);
    var value = new StringBuilder();
    new Random(1).ints(100_000, 'a', 'z').forEach(value::appendCodePoint);
    String line = createLine("large", value.toString());
    checkSuccess(run("import", Files.writeString(directory.resolve("file"), line).toString()));
    if (isHeadLost) {
      deleteKey("test", HEAD_KEY);
    }

    checkFailure(runRestore("test", "board/large", "--replace"), "--accept-loss");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsOverALostHeadUnlessOnlyASnapshotHasALaterWrite(boolean isExportCurrent)
      throws IOException {
    String earlierExport = run("export").output();
    appendValue("second");
    eraseObject(LARGE, "purge");
    String export = isExportCurrent ? run("export").output() : earlierExport;
    deleteKey("test", HEAD_KEY);

    Result result = run("import", Files.writeString(directory.resolve("file"), export).toString());

    if (isExportCurrent) {
      checkSuccess(result);
    } else {
      checkFailure(result, "has a later state");
      checkSuccess(run("repair", "board/large", "--accept-loss"));
    }
    assertThat(run("inspect", "board/large").output()).contains("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsOverTheLostHeadOfAnImportUnlessThatIsLater(boolean isSameExport) throws IOException {
    Path earlier = Files.writeString(directory.resolve("earlier"), run("export").output());
    appendValue("second");
    Path later = Files.writeString(directory.resolve("later"), run("export").output());
    checkSuccess(runOnPrefix("imported", "import", later.toString()));
    deleteKey("imported", HEAD_KEY);

    Result result = runOnPrefix("imported", "import", (isSameExport ? later : earlier).toString());

    if (isSameExport) {
      checkSuccess(result);
    } else {
      checkFailure(result, "has a later state");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABackupWhoseErasureLimitCoversTheReplacedWrites(boolean areAlreadySalvaged) {
    writeToStandby(1);
    try (BucketSession standby = openSession("standby")) {
      var limit = ErasureLimit.ofDeletion(999_999);
      StoredHead stored = standby.readHead(LARGE_KEY);
      Head raised = stored.head().advance(stored.head().manifest(), 1).raiseErasureLimit(limit);
      standby.writeKey(HEAD_KEY, stored.etag(), raised.encode(LARGE_KEY, UUID.randomUUID()));
    }
    String backupOption = "--backup-bucket=s3://tenure/standby-backup";
    checkSuccess(runOnPrefix("standby", "backup", backupOption));
    appendValue("second");
    if (areAlreadySalvaged) {
      checkSuccess(runRestore("test", "board/large", "--replace"));
    }

    checkFailure(run("restore-backup", backupOption, "board/large", "--replace"), "--accept-loss");

    checkSuccess(run("restore-backup", backupOption, "board/large", "--replace", "--accept-loss"));
  }

  @Test
  void salvagesTheWritesThatTheExportOfAnotherClusterLacks() throws IOException {
    writeToStandby(1);
    String export = runOnPrefix("standby", "export").output();
    appendValue("second");
    storeCurrentWitness();
    deleteKey("test", HEAD_KEY);

    checkSuccess(run("import", Files.writeString(directory.resolve("file"), export).toString()));

    assertThat(listSalvagedSequences()).containsExactly(2L);
  }

  /** With 200 epochs, only the index of the backup shows where it has left this history. */
  @ParameterizedTest
  @CsvSource({"1, false", "200, false", "1, true"})
  void salvagesTheWritesThatTheBackupOfAnotherClusterLacks(
      int standbyEpochCount, boolean isHeadLost) {
    writeToStandby(standbyEpochCount);
    String backupOption = "--backup-bucket=s3://tenure/standby-backup";
    checkSuccess(runOnPrefix("standby", "backup", backupOption));
    appendValue("second");
    appendValue("third");
    if (isHeadLost) {
      storeCurrentWitness();
      deleteKey("test", HEAD_KEY);
    }
    copyStandbyBlobs();

    checkSuccess(run("restore-backup", "board/large", "--replace", backupOption));

    assertThat(listSalvagedSequences()).containsExactly(2L, 3L);
  }

  private void writeToStandby(int epochCount) {
    checkSuccess(runRestore("standby"));
    try (BucketSession standby = openSession("standby")) {
      for (int index = 0; index < epochCount; index++) {
        var position = new Position(1_000_000 + index, 2 + index);
        appendRecords(
            standby,
            LARGE,
            List.of(
                new WriteRecord(
                    position, 1, "user", 1, List.of(index == 0 ? createLargePut() : WRITE))));
      }
    }
  }

  /** Appends the first {@code pieceCount} of a restore's three pieces, each in its own chunk. */
  private void appendRestore(int pieceCount) {
    var batch = new OperationBatch(RestoreMarks.PRINCIPAL, List.of(createLargePut()));
    var pieces = RestoreMarks.markBatches(Collections.nCopies(3, batch).iterator(), 2);
    try (BucketSession session = openSession("test")) {
      for (int index = 0; index < pieceCount; index++) {
        var record =
            new WriteRecord(
                new Position(2, 2 + index), 1, batch.principal(), 1, pieces.next().operations());
        appendRecords(session, LARGE, List.of(record));
      }
    }
  }

  private static Operation createLargePut() {
    var value = new byte[100_000];
    new Random(1).nextBytes(value);
    return new Operation.Put("key", value);
  }

  /** Leaves what an interrupted recovery from the standby's backup does. */
  private void copyStandbyBlobs() {
    try (BucketSession standby = openSession("standby");
        BucketSession cluster = openSession("test")) {
      for (String key : standby.listKeys(HistoryKeys.getBlobPrefix(LARGE_KEY))) {
        if (cluster.readKey(key).isEmpty()) {
          cluster.writeKey(key, null, standby.readKey(key).orElseThrow().body());
        }
      }
    }
  }

  private Head addSnapshot(Head head) {
    try (BucketSession session = openSession("test")) {
      HistoryConfig config = HistoryConfig.createDefault();
      ObjectState state = session.readLatestState(new History(LARGE_KEY, head.manifest()));
      var writer = new BlobUploader(session.getStore(), config, LARGE_KEY, head.revision());
      Manifest manifest =
          session.await(
              callback ->
                  writer.appendRuns(
                      head.manifest(),
                      List.of(),
                      state.snapshot(),
                      config.inlineBytes(),
                      callback));
      return head.advance(manifest, 1);
    }
  }

  private List<Long> listSalvagedSequences() {
    try (BucketSession session = openSession("test")) {
      List<WriteRecord> records =
          session.read(
              callback ->
                  new SalvageStore(session.getStore()).readObjectWrites(LARGE_KEY, callback));
      return records.stream().map(record -> record.position().sequence()).toList();
    }
  }
}
