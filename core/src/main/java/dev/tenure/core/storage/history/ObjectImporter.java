package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Creates objects directly in the bucket, each with one CAS of its head. It never changes an object
 * that has writes or an owner, so it may run beside a cluster, and may be repeated.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectImporter {
  public static final String PRINCIPAL = "tenure:import";

  /**
   * One object to create.
   *
   * @param exportedPosition the import continues its sequence in a higher epoch, so that it reuses
   *     no position that a client of the exported object holds (P3)
   * @param batches at least one
   * @param appliedWork what the deleted objects of the exported name had applied
   * @param firstSalvagedEpoch the first epoch whose salvaged writes stay available, or {@link
   *     Long#MAX_VALUE}
   */
  public record Source(
      ObjectId id,
      int schemaVersion,
      Position exportedPosition,
      List<OperationBatch> batches,
      AppliedWork appliedWork,
      ExportedEpochs epochs,
      long firstSalvagedEpoch) {
    public Source(
        ObjectId id,
        int schemaVersion,
        Position exportedPosition,
        List<OperationBatch> batches,
        AppliedWork appliedWork) {
      this(
          id,
          schemaVersion,
          exportedPosition,
          batches,
          appliedWork,
          ExportedEpochs.NONE,
          Long.MAX_VALUE);
    }

    /** Keeps the salvaged writes of {@code salvagedEpochs}, which ascend. */
    public Source withSalvage(List<Long> salvagedEpochs) {
      return withSalvageFrom(Math.min(firstSalvagedEpoch, salvagedEpochs.getFirst()));
    }

    /** Keeps the writes from {@code firstEpoch} on that are salvaged after the import. */
    public Source withSalvageFrom(long firstEpoch) {
      return new Source(
          id, schemaVersion, exportedPosition, batches, appliedWork, epochs, firstEpoch);
    }

    public long getByteCount() {
      return batches.stream().mapToLong(OperationBatch::estimateBytes).sum()
          + appliedWork.getHeapBytes();
    }
  }

  public enum Outcome {
    CREATED,
    /** The object's history starts with an import of the same content. */
    ALREADY_IMPORTED,
    /** The object has an owner or other writes, and was left alone. */
    CONFLICT
  }

  private final HistoryStore store;
  private final HistoryConfig config;
  private final ClusterIdentity cluster;

  /**
   * A new object costs one PUT if its head is not read first, and an existing one costs one GET if
   * it is. The last object predicts the next, which suits both a first run and a resumed one.
   */
  private boolean expectsExistingObject;

  public ObjectImporter(HistoryStore store, HistoryConfig config, ClusterIdentity cluster) {
    this.store = store;
    this.config = config;
    this.cluster = cluster;
  }

  /** Whether {@code head} has no writes, no owner and no declared loss. */
  private static boolean isReplaceable(Head head) {
    return head.getLastPosition().sequence() == 0
        && head.owner() == null
        && head.claim().losses().isEmpty();
  }

  public void importObject(Source source, Consumer<HistoryResult<Outcome>> callback) {
    ObjectKey key = ObjectKey.of(source.id());
    if (expectsExistingObject || source.getByteCount() > config.inlineBytes() / 2) {
      store.readHead(key, chain(callback, stored -> handleHead(source, key, stored, callback)));
    } else {
      createObject(source, key, StoredHead.ABSENT, callback);
    }
  }

  /**
   * Like {@link #importObject}, for a caller that has checked {@code stored}: it has no writes, and
   * any log that it names is drained.
   */
  public void replaceHead(
      Source source, StoredHead stored, Consumer<HistoryResult<Outcome>> callback) {
    createObject(source, ObjectKey.of(source.id()), stored, callback);
  }

  private void handleHead(
      Source source, ObjectKey key, StoredHead stored, Consumer<HistoryResult<Outcome>> callback) {
    Head head = stored.head();
    expectsExistingObject = stored.etag() != null;
    if (isReplaceable(head)) {
      createObject(source, key, stored, callback);
    } else if (head.getLastPosition().sequence() > 0) {
      compareFirstRecords(source, new History(key, head.manifest()), callback);
    } else {
      callback.accept(new Success<>(Outcome.CONFLICT));
    }
  }

  private void createObject(
      Source source, ObjectKey key, StoredHead stored, Consumer<HistoryResult<Outcome>> callback) {
    Position exported = source.exportedPosition();
    long nowMillis = store.getScheduler().getWallMillis();
    long lastEpoch =
        Math.max(
            Math.max(exported.epoch(), stored.head().epoch()),
            Math.max(cluster.firstEpoch(), nowMillis) - 1);
    Head head = createBase(source, stored.head(), lastEpoch);
    var first = new Position(lastEpoch + 1, exported.sequence() + 1);
    Consumer<HistoryStore.WriteResult> onResult =
        result -> {
          if (result instanceof HistoryStore.Replaced(HistoryResult<StoredHead> current)) {
            HistoryResult.<StoredHead, Outcome>chain(
                    callback, found -> handleHead(source, key, found, callback))
                .accept(current);
          } else {
            HeadWitness.of(((HistoryStore.Written) result).stored().head())
                .create(
                    store.getBucket(), key, () -> callback.accept(new Success<>(Outcome.CREATED)));
          }
        };
    Consumer<Manifest> writeHead =
        manifest -> {
          // The time exceeds the revisions of a head that the bucket has lost, without a listing,
          // so that a deletion erases the blobs of that head too (R18).
          Head next =
              head.advance(manifest, source.schemaVersion())
                  .advancePast(nowMillis)
                  .withNewEpoch(source.id(), null, first.epoch());
          store.writeHead(key, stored, next, onResult);
        };
    store
        .getScheduler()
        .runInBackground(
            () -> {
              var buffer = new RecordBuffer(head.manifest().getStart(), config.chunkBytes());
              createRecords(source, first, nowMillis)
                  .forEach(record -> buffer.add(record, record.encode()));
              return buffer.getRuns();
            },
            runs ->
                new ManifestWriter(store, config, key, head)
                    .append(runs, null, config.inlineBytes(), writeHead));
  }

  /**
   * Declares the epochs with salvaged writes as lost, because those of a deleted epoch are erased.
   */
  private Head createBase(Source source, Head existing, long lastEpoch) {
    Head base =
        existing
            .continueAfter(new Position(lastEpoch, source.exportedPosition().sequence()))
            .withAppliedWork(source.appliedWork());
    if (source.firstSalvagedEpoch() > lastEpoch) {
      return base;
    }
    Claim claim =
        existing
            .skipEpochsBelow(source.firstSalvagedEpoch())
            .forkInto(cluster.clusterId(), lastEpoch + 1)
            .withAppliedWork(base.claim().appliedWork())
            .claim();
    return new Head(base.revision(), base.id(), claim, base.schemaVersion(), base.manifest());
  }

  private void compareFirstRecords(
      Source source, History history, Consumer<HistoryResult<Outcome>> callback) {
    if (history.manifest().cut() != null && !history.manifest().startsAtImport()) {
      callback.accept(new Success<>(Outcome.CONFLICT));
      return;
    }
    long tableBytes =
        source.epochs().createBatch(StateSnapshot.EMPTY).stream()
            .mapToLong(OperationBatch::estimateBytes)
            .sum();
    long maxBytes = 3 * (source.getByteCount() + tableBytes) + 1024L * source.batches().size();
    new HistoryReader(store)
        .readRecords(
            history,
            history.manifest().getStart().sequence(),
            maxBytes,
            chain(callback, records -> store.compute(() -> compare(source, records), callback)));
  }

  private static Outcome compare(Source source, List<WriteRecord> stored) {
    List<WriteRecord> records =
        stored.stream()
            .map(
                record ->
                    record.withOperations(
                        record.operations().stream()
                            .filter(each -> !ExportedEpochs.isImportKey(each))
                            .toList()))
            .toList();
    WriteRecord first = records.getFirst();
    var batches = new ArrayList<>(source.batches());
    // The previous release imports the epoch table of an export as a record.
    for (int index = 0; index < records.size() && index <= batches.size(); index++) {
      List<Operation> operations = records.get(index).operations();
      if (operations.size() == 1 && ExportedEpochs.isTable(operations.getFirst())) {
        batches.add(index, new OperationBatch(PRINCIPAL, operations));
      }
    }
    List<WriteRecord> expected =
        HostWrites.createRecords(
            first.position(), first.timeMillis(), source.schemaVersion(), batches);
    long importedCount =
        records.stream()
            .takeWhile(record -> record.position().epoch() == first.position().epoch())
            .count();
    boolean isEqual =
        importedCount == expected.size()
            && IntStream.range(0, expected.size())
                .allMatch(
                    index ->
                        Arrays.equals(expected.get(index).encode(), records.get(index).encode()));
    return isEqual ? Outcome.ALREADY_IMPORTED : Outcome.CONFLICT;
  }

  private static List<WriteRecord> createRecords(Source source, Position first, long timeMillis) {
    return HostWrites.createRecords(
        first,
        timeMillis,
        source.schemaVersion(),
        source.epochs().addToImport(source.batches(), source.exportedPosition()));
  }
}
