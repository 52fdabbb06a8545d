package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.WriteRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A bucket and a backup that the release of format 4 wrote. A late disk brought two writes each of
 * {@code first}, {@code second}, {@code applied} and {@code recovered}, and a drain one of {@code
 * drained}. After the backup, {@code recovered} was deleted and recovered with its salvage.
 */
class SalvageMigrationTest extends BackupFixtureTest {
  private static final long FIRST_EPOCH = 1800000000318L;
  private static final ObjectKey FIRST_KEY = ObjectKey.of(new ObjectId("test", "first"));

  /** What that release's {@code salvage} printed. */
  private static final List<String> RELEASED_LISTING =
      List.of(
          "KEPT test/first 1800000000318.2",
          "KEPT test/first 1800000000318.3",
          "KEPT test/second 1800000000333.2",
          "KEPT test/second 1800000000333.3",
          "APPLIED test/applied 1800000000342.2",
          "APPLIED test/applied 1800000000342.3",
          "KEPT test/recovered 1800000000352.2",
          "KEPT test/recovered 1800000000352.3",
          "KEPT test/drained 1800000754439.1");

  private final Map<String, byte[]> segments = new TreeMap<>();

  @BeforeEach
  void uploadFixture() throws IOException {
    uploadArchive("salvage-format-4.zip");
    try (BucketSession session = openSession("test")) {
      listSegmentKeys()
          .forEach(key -> segments.put(key, session.readKey(key).orElseThrow().body()));
    }
  }

  @Test
  void listsTheSameWritesBeforeAndAfterARepeatedMigration() {
    String output = run("salvage", "test/recovered", "--json").output();
    assertThat(listWrites("test")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
    assertThat(listKeys(SalvageBlob.PREFIX)).as("the blobs before an erasure").isEmpty();

    migrateSegments();
    putSegmentsBack();
    assertThat(listWrites("test")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
    migrateSegments();

    assertThat(listSegmentKeys()).isEmpty();
    assertThat(listKeys("salvage-indexes/")).isEmpty();
    assertThat(listKeys(SalvageBlob.PREFIX)).hasSize(5);
    assertThat(listWrites("test")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
    assertThat(run("salvage", "test/recovered", "--json").output()).isEqualTo(output);
  }

  @Test
  void keepsADamagedSegmentAndErasesFromItOnceItIsPutBack()
      throws IOException, InterruptedException {
    for (String key : segments.keySet()) {
      putObject(key, new byte[16]);
    }
    deleteObject(FIRST_KEY);

    assertThatThrownBy(this::migrateSegments).hasMessageContaining("put the key back or delete it");

    assertThat(listSegmentKeys()).containsExactlyElementsOf(segments.keySet());
    checkFailure(run("salvage"), "put the key back or delete it");
    putSegmentsBack();
    migrateSegments();
    assertThat(listSegmentKeys()).isEmpty();
    assertThat(listKeys(SalvageBlob.PREFIX + FIRST_KEY)).isEmpty();
    assertThat(listWrites("test"))
        .containsExactlyInAnyOrderElementsOf(RELEASED_LISTING.subList(2, 9));
  }

  @Test
  void failsAnErasureOnlyIfTheIndexOfADamagedSegmentListsItsObject()
      throws IOException, InterruptedException {
    for (Map.Entry<String, byte[]> segment : segments.entrySet()) {
      byte[] body = segment.getValue().clone();
      body[body.length - 1] ^= 1;
      putObject(segment.getKey(), body);
    }
    deleteObject(FIRST_KEY);

    assertThatThrownBy(this::migrateSegments).hasMessageContaining("/salvage-2-6");
    eraseWrites(ObjectKey.of(new ObjectId("test", "unrelated")));
    try (BucketSession session = openSession("test")) {
      listKeys("salvage-indexes/").toList().forEach(session::deleteKey);
    }
    migrateSegments();

    assertThat(listSegmentKeys()).containsExactlyElementsOf(segments.keySet());
    checkFailure(run("salvage"), "put the key back or delete it");
    checkFailure(run("verify"), "put the key back or delete it");
  }

  @Test
  void discardsOneWriteAlsoIfItIsSalvagedAgain() {
    String position = FIRST_EPOCH + ".2";
    checkFailure(
        run("salvage", "test/first", "--discard", "--position", FIRST_EPOCH + ".9"),
        "has no salvaged write at");
    assertThat(run("salvage", "test/first", "--discard").errorOutput())
        .contains("needs --position");

    enableFormat5();
    Result result = run("salvage", "test/first", "--discard", "--position", position);

    checkSuccess(result);
    assertThat(result.output()).startsWith("DISCARDED test/first  " + position).hasLineCount(1);
    putSegmentsBack();
    migrateSegments();
    assertThat(listWrites("test"))
        .containsExactlyInAnyOrderElementsOf(RELEASED_LISTING.subList(1, 9));
    String prefix = SalvageBlob.PREFIX + FIRST_KEY + "/" + FIRST_EPOCH;
    assertThat(listKeys(prefix)).containsExactly(prefix + "-2-2.discarded", prefix + "-3-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheSalvageOfABackup(boolean isMigratedBeforeBackup) {
    if (isMigratedBeforeBackup) {
      migrateSegments();
      checkSuccess(runBackup());
    }
    deleteObject(FIRST_KEY);
    migrateSegments();
    assertThat(listKeys(SalvageBlob.PREFIX + FIRST_KEY)).isEmpty();

    checkSuccess(runRestore("test", "test/first"));
    checkSuccess(runRestore("restored"));

    migrateSegments();
    assertThat(listWrites("test")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
    assertThat(listWrites("restored")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
  }

  @Test
  void erasesALateWriteOfADeletedObjectAfterItsRecovery() {
    enableFormat5();
    deleteObject(FIRST_KEY);
    checkSuccess(runRestore("test", "test/first"));
    byte[] late = new WriteRecord(new Position(FIRST_EPOCH, 4), 1, "user", 1, List.of()).encode();

    try (BucketSession session = openSession("test")) {
      session.runOperation(
          onStored ->
              new SalvageStore(session.getStore())
                  .storeRecords(FIRST_KEY, List.of(late), onStored));
    }

    assertThat(listKeys(SalvageBlob.PREFIX + FIRST_KEY)).hasSize(1);
    assertThat(listWrites("test")).containsExactlyInAnyOrderElementsOf(RELEASED_LISTING);
  }

  /** Does what each deletion and purge of {@code first} does. */
  private void migrateSegments() {
    eraseWrites(FIRST_KEY);
  }

  private void eraseWrites(ObjectKey key) {
    enableFormat5();
    try (BucketSession session = openSession("test")) {
      session.<List<Boolean>>read(
          callback -> new SalvageStore(session.getStore()).eraseWrites(key, callback));
    }
  }

  private void putSegmentsBack() {
    try (BucketSession session = openSession("test")) {
      segments.keySet().forEach(session::deleteKey);
      segments.forEach((key, body) -> session.writeKey(key, null, body));
    }
  }

  private List<String> listSegmentKeys() {
    return listKeys(LossRecord.PREFIX).filter(key -> key.contains("/salvage-")).toList();
  }

  private List<String> listWrites(String bucketPrefix) {
    Result result = runOnPrefix(bucketPrefix, "salvage");
    checkSuccess(result);
    return result
        .output()
        .lines()
        .map(line -> String.join(" ", List.of(line.split(" +", 4)).subList(0, 3)))
        .toList();
  }
}
