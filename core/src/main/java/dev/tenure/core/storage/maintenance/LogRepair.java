package dev.tenure.core.storage.maintenance;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a log at its first damaged or missing segment, as a declared loss (R10). The writes of the
 * later segments are salvaged, and a disk that returns brings the others (R11). It needs format 5,
 * and can be repeated.
 *
 * <p>Invariant: the lease gets the lower end only after the salvage and the loss record are stored,
 * because the drain then deletes the segments. Thread: the event loop.
 */
public final class LogRepair {
  /** Fewer consecutive reads of a damaged segment may be errors in transit. */
  private static final int MIN_DAMAGED_READ_COUNT = 3;

  private static final int MAX_CONCURRENT_OBJECTS = 16;
  private static final long BATCH_BYTES = 32 << 20;

  public sealed interface Outcome {}

  /** The log has no damage that blocks its recovery. */
  public record Intact() implements Outcome {}

  public record Refused(String reason) implements Outcome {}

  /** The entries from {@code start} on cannot join a history. */
  public record Damage(StoredLease stored, LogPoint start, String reason) implements Outcome {}

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final HistoryStore store;
  private final IncarnationId incarnation;

  private final Map<ObjectKey, List<byte[]>> batch = new LinkedHashMap<>();
  private final Set<String> salvagedRanges = new LinkedHashSet<>();
  private long batchBytes;
  private long firstFenceSlot = Long.MAX_VALUE;
  private LogPoint scanned = new LogPoint(0, 0);

  public LogRepair(BucketClient bucket, HistoryStore store, IncarnationId incarnation) {
    this.bucket = bucket;
    this.scheduler = store.getScheduler();
    this.store = store;
    this.incarnation = incarnation;
  }

  /** Reports what {@link #declareLoss} would, and writes nothing. */
  public void findDamage(Consumer<Outcome> callback) {
    readLease(
        callback,
        stored -> {
          scanned = stored.lease().floor();
          switch (stored.lease().state()) {
            case ACTIVE ->
                callback.accept(
                    new Refused("its lease is active, so its node still has the writes"));
            case DRAINED -> callback.accept(new Intact());
            case REVOKED, CLOSED -> scanSegments(stored, 1, callback);
          }
        });
  }

  /**
   * Reports the damage at which the log now ends. The wake-up entries follow the new end, so that
   * the objects do not wait for them, and a repetition writes them again.
   */
  public void declareLoss(Consumer<Outcome> callback) {
    endLogAtDamage(
        outcome ->
            readLease(
                callback,
                stored -> {
                  Lease.Closure closure = stored.lease().closure();
                  if (closure != null && closure.verdict() == Verdict.POSSIBLE_LOSS) {
                    new WakeUpRestorer(bucket, store, incarnation)
                        .restoreEntries(() -> callback.accept(outcome));
                  } else {
                    callback.accept(outcome);
                  }
                }));
  }

  private void endLogAtDamage(Consumer<Outcome> callback) {
    findDamage(
        outcome -> {
          if (outcome instanceof Damage damage) {
            Lease lease = damage.stored.lease();
            // An owner whose copies are not sealed serves until its lease has expired (R3).
            scheduler.schedule(
                lease.isClosed() ? 0 : lease.getOwnerExpiryNanos(),
                () -> salvageSegments(damage, callback));
          } else {
            callback.accept(outcome);
          }
        });
  }

  private void readLease(Consumer<Outcome> onFailure, Consumer<StoredLease> next) {
    bucket.get(
        Lease.getKey(incarnation),
        found ->
            store.compute(
                () -> new StoredLease(Lease.decode(incarnation, found), found.orElseThrow().etag()),
                result -> {
                  switch (result) {
                    case Success<StoredLease>(StoredLease stored) -> next.accept(stored);
                    case HistoryResult.Failure<StoredLease> failure ->
                        onFailure.accept(new Refused(failure.message()));
                  }
                }));
  }

  private void scanSegments(StoredLease stored, int readCount, Consumer<Outcome> callback) {
    Lease lease = stored.lease();
    LogPoint start = scanned;
    long endOffset = lease.isClosed() ? lease.getClosure().endOffset() : lease.uploaded().offset();
    SegmentScan.start(
        bucket,
        scheduler,
        incarnation,
        start,
        segment -> {
          scanned = segment.getEndPoint();
          if (segment.kind() != Segment.Kind.DATA) {
            firstFenceSlot = Math.min(firstFenceSlot, segment.slot());
          }
          return true;
        },
        end -> {
          if (scanned.offset() >= endOffset
              && (lease.isClosed() || !(end instanceof SegmentScan.Damaged))) {
            callback.accept(new Intact());
          } else if (!scanned.equals(start) || readCount < MIN_DAMAGED_READ_COUNT) {
            scanSegments(stored, scanned.equals(start) ? readCount + 1 : 1, callback);
          } else {
            String reason =
                end instanceof SegmentScan.Damaged damaged
                    ? damaged.reason()
                    : Segment.getKey(incarnation, scanned.slot()) + " is missing";
            callback.accept(new Damage(stored, scanned, reason));
          }
        });
  }

  private void salvageSegments(Damage damage, Consumer<Outcome> callback) {
    String prefix = Segment.getPrefix(incarnation);
    bucket.listAll(
        prefix,
        entries -> {
          List<Long> slots =
              entries.stream()
                  .filter(entry -> Segment.parseIncarnation(entry.key()).isPresent())
                  .map(entry -> Long.parseLong(entry.key().substring(prefix.length())))
                  .filter(slot -> slot >= damage.start.slot())
                  .toList();
          long freeSlot =
              Math.max(
                  slots.isEmpty() ? damage.start.slot() : slots.getLast() + 1,
                  damage.stored.lease().uploaded().slot());
          Countdown.runAll(
              slots,
              1,
              this::readSegment,
              () -> storeBatch(() -> fenceLog(damage, freeSlot, callback)));
        });
  }

  private void readSegment(long slot, Runnable onDone) {
    readSegment(Segment.getKey(incarnation, slot), 1, onDone);
  }

  private void readSegment(String key, int readCount, Runnable onDone) {
    bucket.get(
        key,
        found ->
            store.compute(
                () -> Segment.decode(key, found.map(Bucket.Found::body).orElse(new byte[0])),
                result -> {
                  if (result instanceof Success<Segment>(Segment segment)) {
                    addSegment(segment, onDone);
                  } else if (readCount < MIN_DAMAGED_READ_COUNT) {
                    readSegment(key, readCount + 1, onDone);
                  } else {
                    onDone.run();
                  }
                }));
  }

  private void addSegment(Segment segment, Runnable onDone) {
    scanned = segment.getEndPoint();
    var index = new RecordIndex(segment.run().entries());
    for (ObjectKey key : index.getWrittenKeys()) {
      batch.computeIfAbsent(key, _ -> new ArrayList<>()).addAll(index.getRecords(key));
    }
    if (!segment.run().entries().isEmpty()) {
      salvagedRanges.add(LossRecord.describeRange(segment.run().startOffset(), scanned.offset()));
    }
    batchBytes += segment.run().getEncodedSize();
    if (batchBytes < BATCH_BYTES) {
      onDone.run();
    } else {
      storeBatch(onDone);
    }
  }

  private void storeBatch(Runnable onStored) {
    var recordsByObject = new LinkedHashMap<>(batch);
    batch.clear();
    batchBytes = 0;
    Countdown.runAll(
        recordsByObject.entrySet(),
        MAX_CONCURRENT_OBJECTS,
        (entry, onDone) -> storeLostRecords(entry.getKey(), entry.getValue(), onDone),
        onStored);
  }

  private void storeLostRecords(ObjectKey key, List<byte[]> records, Runnable onStored) {
    store.readHead(
        key,
        result -> {
          Head head =
              result instanceof Success<StoredHead>(StoredHead stored)
                  ? stored.head()
                  : Head.ABSENT;
          var history = new History(key, head.manifest());
          records.removeIf(record -> history.isKnownToContain(WriteRecord.peekPosition(record)));
          new SalvageStore(store).storeRecords(key, records, onStored);
        });
  }

  /** A recoverer that adopts the fence must keep the later segments, so it has their end. */
  private void fenceLog(Damage damage, long freeSlot, Consumer<Outcome> callback) {
    Lease.Closure closure = damage.stored.lease().closure();
    if (closure != null) {
      closeLease(damage, closure.fenceSlot(), closure.finalSlot(), callback);
      return;
    }
    var fence =
        new Segment(
            incarnation,
            freeSlot,
            Segment.Kind.FINAL_POSSIBLE_LOSS,
            new EntryRun(scanned.offset(), List.of()));
    // The damaged segment may be a fence too, whose key the drain must keep (R9).
    writeOrRestart(
        Segment.getKey(incarnation, freeSlot),
        null,
        fence.encode(),
        callback,
        () ->
            closeLease(damage, Math.min(firstFenceSlot, damage.start.slot()), freeSlot, callback));
  }

  private void closeLease(
      Damage damage, long fenceSlot, long finalSlot, Consumer<Outcome> callback) {
    Lease lease = damage.stored.lease();
    long endOffset = damage.start.offset();
    var closure = new Lease.Closure(fenceSlot, finalSlot, endOffset, Verdict.POSSIBLE_LOSS);
    var loss =
        new LossRecord(
            incarnation,
            lease.owner().name(),
            scheduler.getWallMillis(),
            Verdict.POSSIBLE_LOSS,
            endOffset,
            lease.ensemble().stream().map(copy -> copy.peer().diskId()).toList(),
            List.copyOf(salvagedRanges));
    Runnable writeLease =
        () ->
            writeOrRestart(
                Lease.getKey(incarnation),
                damage.stored.etag(),
                lease
                    .transitionTo(
                        Lease.State.CLOSED, RandomIds.createId(store.getRandom()), closure)
                    .encode(),
                callback,
                () -> callback.accept(damage));
    // A drain that has ended meanwhile has deleted the segments, which is no loss.
    readLease(
        callback,
        current -> {
          if (current.equals(damage.stored)) {
            loss.store(bucket, writeLease);
          } else {
            endLogAtDamage(callback);
          }
        });
  }

  private void writeOrRestart(
      String key,
      @Nullable String etag,
      byte[] body,
      Consumer<Outcome> callback,
      Runnable onWritten) {
    new ConditionalWriter(bucket)
        .write(
            key,
            etag,
            body,
            outcome -> {
              if (outcome instanceof ConditionalWriter.Applied) {
                onWritten.run();
              } else {
                endLogAtDamage(callback);
              }
            });
  }
}
