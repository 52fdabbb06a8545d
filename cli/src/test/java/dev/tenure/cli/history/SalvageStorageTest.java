package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.ImportedEpochs;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys under {@code salvage/} beside erasures and imports. */
class SalvageStorageTest extends BackupFixtureTest {
  private BucketSession cluster;

  @BeforeEach
  void openClusterSession() {
    cluster = openSession("test");
    createClusterIdentity("test");
  }

  @AfterEach
  void closeClusterSession() {
    cluster.close();
  }

  /** The keys sort as 1-10-11, 1-20-20 and 1-9-11. The discard replaces the last by the first. */
  @Test
  void readsTheWritesOfABlobThatIsSplitBetweenTwoPagesOfTheListing() {
    storeWrites(9, 10, 11, 20);
    var isDiscarded = new AtomicBoolean();
    Runnable discardWrite =
        () ->
            cluster.<List<Boolean>>read(
                callback ->
                    new SalvageStore(cluster.getStore())
                        .discardWrites(LARGE_KEY, List.of(new Position(1, 9)), callback));
    UnaryOperator<Bucket> limitPages =
        bucket ->
            new ForwardingBucket(bucket) {
              @Override
              public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
                if (!startAfter.isEmpty() && !isDiscarded.getAndSet(true)) {
                  discardWrite.run();
                }
                super.list(
                    prefix, startAfter, result -> callback.accept(truncatePage((Page) result)));
              }
            };

    try (BucketSession session = openSession("test").createView(limitPages)) {
      List<WriteRecord> writes =
          session.read(
              callback ->
                  new SalvageStore(session.getStore()).readObjectWrites(LARGE_KEY, callback));

      assertThat(writes).map(write -> write.position().sequence()).containsExactly(10L, 11L, 20L);
    }
  }

  @Test
  void erasesABlobThatADelayedRequestStoresAgain() {
    appendValue("first");
    storeWrites(2);
    String key = listKeys(SalvageBlob.PREFIX).findFirst().orElseThrow();
    byte[] body = cluster.readKey(key).orElseThrow().body();
    deleteObject(LARGE_KEY);
    cluster.<List<Boolean>>read(
        callback -> new SalvageStore(cluster.getStore()).eraseWrites(LARGE_KEY, callback));

    cluster.writeKey(key, null, body);
    checkSuccess(run("collect"));

    assertThat(listKeys(SalvageBlob.PREFIX)).as("the salvage after the deletion").isEmpty();
  }

  /** An import of format 4 stored the sequence of its export, and none of its epochs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsAWriteThatAnEarlierReleaseMayHaveImportedAsUnknown(boolean isHistoryCut)
      throws IOException {
    importWithoutEpochs();
    if (isHistoryCut) {
      checkSuccess(run("collect", "--retention", "1ms"));
      assertThat(cluster.readHead(LARGE_KEY).head().manifest().startsAtImport()).isFalse();
    }
    storeWrites(2, 3);

    Result result = run("salvage");

    assertThat(result.output().lines())
        .map(item -> item.split(" ", 2)[0])
        .containsExactly("UNKNOWN", "KEPT");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("does not say whether it has the UNKNOWN writes");
  }

  /** A recovery from an older backup leaves such a write, if the name was used again meanwhile. */
  @Test
  void keepsAWriteOfAnEpochAfterTheStartOfTheEpochTable() throws IOException {
    importWithoutEpochs();
    storeWritesOfEpoch(cluster.readHead(LARGE_KEY).head().epoch() + 2, 1);

    Result result = run("salvage");

    assertThat(result.output()).startsWith("KEPT");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void keepsAWriteOfAnEpochThatARecoveryHasReplacedAfterTheHistoryHasExpired() {
    appendValue("first");
    checkSuccess(runBackup());
    deleteKey("test", HistoryKeys.getHeadKey(LARGE_KEY));
    checkSuccess(runRestore("test", "board/large"));
    storeWritesOfEpoch(2, 1);
    for (int count = 0; count < HistoryConfig.createDefault().maxEpochCount(); count++) {
      Head head = cluster.readHead(LARGE_KEY).head();
      var position = new Position(head.epoch() + 1, head.getLastPosition().sequence() + 1);
      appendRecords(cluster, LARGE, List.of(new WriteRecord(position, 1, "user", 1, List.of())));
    }
    checkSuccess(run("collect", "--retention", "1d"));

    Result result = run("salvage");

    assertThat(result.output()).startsWith("KEPT");
    checkSuccess(result);
  }

  private void importWithoutEpochs() throws IOException {
    String line = "{\"position\":\"1.2\"," + createLine("large", "new").substring(1);
    checkSuccess(
        run("import", Files.writeString(directory.resolve("large.jsonl"), line).toString()));
    Head head = cluster.readHead(LARGE_KEY).head();
    var position = new Position(head.epoch() + 1, head.getLastPosition().sequence() + 1);
    List<Operation> removal = List.of(new Operation.SystemDelete(ImportedEpochs.KEY));
    appendRecords(cluster, LARGE, List.of(new WriteRecord(position, 1, "user", 1, removal)));
  }

  private static Bucket.Page truncatePage(Bucket.Page page) {
    return new Bucket.Page(page.entries().stream().limit(1).toList(), page.entries().size() > 1);
  }

  private void storeWrites(long... sequences) {
    storeWritesOfEpoch(1, sequences);
  }

  private void storeWritesOfEpoch(long epoch, long... sequences) {
    List<byte[]> records =
        LongStream.of(sequences)
            .mapToObj(
                sequence -> new WriteRecord(new Position(epoch, sequence), 1, "user", 1, List.of()))
            .map(WriteRecord::encode)
            .toList();
    cluster.runOperation(
        onStored ->
            new SalvageStore(cluster.getStore()).storeRecords(LARGE_KEY, records, onStored));
  }
}
