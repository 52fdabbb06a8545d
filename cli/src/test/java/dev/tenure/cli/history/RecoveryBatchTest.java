package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.backup.RecoveryRunner;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.Operation;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One command recovers several objects, and fails for one of them. */
class RecoveryBatchTest extends MessageFixtureTest {
  private static final ObjectId FAILING = new ObjectId("board", "failing");
  private static final ObjectKey FAILING_KEY = ObjectKey.of(FAILING);

  @BeforeEach
  void createObjects() {
    createClusterWithFormat(3);
    enableFormat5();
    appendValue("first");
    appendRecord(FAILING, 1, new Operation.Put("large", new byte[100_000]));
  }

  @Test
  void uploadsNothingIfAnotherObjectExists() {
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);

    checkFailure(runRestore("test", "board/large", "board/failing"), "exists in the cluster");

    assertThat(listKeys(HistoryKeys.getBlobPrefix(LARGE_KEY))).isEmpty();
  }

  @Test
  void uploadsNothingIfAnotherObjectHasARecordOfAHigherFormat() {
    appendRecord(FAILING, 1, new Operation.EraseReplies(1));
    checkSuccess(runBackup());
    createClusterIdentity("other", 4);

    checkFailure(runRestore("other", "board/large", "board/failing"), "'tenure enable-format 5'");

    assertThat(listKeys("other", HistoryKeys.BLOB_PREFIX)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAnAlarmOrAnOutboxOnlyAfterEveryHeadIsWritten(boolean hasAlarm) {
    if (hasAlarm) {
      appendRecord(LARGE, 1, new Operation.SetAlarm("alarm", 1, new byte[0]));
    } else {
      sendMessage(LARGE, FAILING, 1);
    }

    assertThat(recoverWithHeadConflict()).containsExactly("board/failing");
    assertThat(listKeys(WakeUpEntry.PREFIX)).isEmpty();
    assertThat(run("status").output()).contains("'tenure restore-backup' of");

    checkSuccess(runRestore("test", "board/large", "board/failing"));
    assertThat(listKeys(WakeUpEntry.PREFIX)).hasSize(1);
  }

  private List<String> recoverWithHeadConflict() {
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);
    deleteObject(FAILING_KEY);
    try (BucketSession backup = openSession("backup");
        BucketSession target = openSession("test").createView(this::interceptHeadWrite)) {
      return RecoveryRunner.recoverObjects(backup, target, List.of(LARGE, FAILING));
    }
  }

  private Bucket interceptHeadWrite(Bucket bucket) {
    return new ForwardingBucket(bucket) {
      @Override
      public void putConditionally(
          String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
        if (key.equals(HistoryKeys.getHeadKey(FAILING_KEY))) {
          deleteObject(FAILING_KEY);
        }
        super.putConditionally(key, expectedEtag, body, callback);
      }
    };
  }
}
