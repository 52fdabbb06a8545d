package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves this disk's entries beyond the end of a closed log, if they may have been acknowledged
 * (R11). Every step can be repeated, and the copies stay on disk until all are done. Entries that
 * exceed the heap are salvaged in several batches.
 */
final class Salvage {
  private static final Logger LOGGER = LoggerFactory.getLogger(Salvage.class);

  private static final int MAX_CONCURRENT_OBJECTS = 16;

  /** A batch is held as entries, and as the records of each object. */
  private static final int BATCH_COPY_COUNT = 2;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Lease lease;
  private final LogConsumer consumer;
  private final List<EntryRun> runs = new ArrayList<>();
  private final Reservation memory;
  private final Runnable onDone;

  private Salvage(RecoveryContext context, Lease lease, LogConsumer consumer, Runnable onDone) {
    this.context = context;
    this.cluster = context.cluster();
    this.lease = lease;
    this.consumer = consumer;
    this.memory = context.buffers().createReservation();
    this.onDone = onDone;
  }

  /** Runs {@code onDone} when the copies of {@code closed} hold nothing that must be kept. */
  static void start(RecoveryContext context, Lease closed, LogConsumer consumer, Runnable onDone) {
    long endOffset = closed.getClosure().endOffset();
    boolean provesLoss =
        context.copies().getCopies(closed.incarnation()).stream()
            .anyMatch(copy -> copy.getCommitMark() > endOffset);
    if (provesLoss || closed.getClosure().verdict() == Verdict.POSSIBLE_LOSS) {
      new Salvage(context, closed, consumer, onDone).readBatch(endOffset, provesLoss);
    } else {
      onDone.run();
    }
  }

  /** A disk that cannot be read is tried again, because it may hold the only copy. */
  private void readBatch(long fromOffset, boolean provesLoss) {
    long weight = runs.stream().mapToLong(EntryRun::getWeight).sum();
    memory.resizeTo(BATCH_COPY_COUNT * weight);
    if (weight > cluster.config().heapLogBytes()) {
      recordLoss();
      return;
    }
    context
        .copies()
        .getReader()
        .readRun(
            context.copies().getCopies(lease.incarnation()),
            fromOffset,
            cluster.getSegmentLimitBytes(),
            run -> {
              if (run.isEmpty()) {
                cluster
                    .scheduler()
                    .schedule(
                        cluster.config().getRevocationNanos(),
                        () -> readBatch(fromOffset, provesLoss));
              } else if (!run.get().entries().isEmpty()) {
                runs.add(run.get());
                cluster.scheduler().defer(() -> readBatch(run.get().getEndOffset(), provesLoss));
              } else if (provesLoss || !runs.isEmpty()) {
                recordLoss();
              } else {
                onDone.run();
              }
            });
  }

  private void startNextBatch() {
    memory.release();
    if (runs.isEmpty()) {
      onDone.run();
    } else {
      new Salvage(context, lease, consumer, onDone).readBatch(runs.getLast().getEndOffset(), false);
    }
  }

  /** The loss is recorded first, because the records may have to wait for a format. */
  private void recordLoss() {
    Supplier<RecordIndex> indexRecords =
        () -> new RecordIndex(runs.stream().flatMap(run -> run.entries().stream()).toList());
    storeLossRecord(
        List.of(), () -> cluster.scheduler().runInBackground(indexRecords, this::storeRecords));
  }

  private void storeRecords(RecordIndex index) {
    Countdown.<ObjectKey>runAll(
        index.getWrittenKeys(),
        MAX_CONCURRENT_OBJECTS,
        (key, onStored) -> consumer.storeSalvage(key, index.getRecords(key), onStored),
        () -> {
          List<String> ranges =
              runs.stream()
                  .map(run -> LossRecord.describeRange(run.startOffset(), run.getEndOffset()))
                  .toList();
          LOGGER.error("salvaged writes beyond the end of log {}: {}", lease.incarnation(), ranges);
          cluster.events().recordEvent("salvage_uploaded");
          storeLossRecord(ranges, () -> deliverRecords(index));
        });
  }

  private void storeLossRecord(List<String> ranges, Runnable onStored) {
    LossRecord.create(lease, lease.getClosure(), cluster, List.of(), ranges)
        .store(cluster.recoveryBucket(), onStored);
  }

  private void deliverRecords(RecordIndex index) {
    Countdown.<ObjectKey>runAll(
        index.getWrittenKeys(),
        (key, onDelivered) -> consumer.deliverSalvage(key, index.getRecords(key), onDelivered),
        this::startNextBatch);
  }
}
