package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.DrainControl;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.membership.OwnershipPermit;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a log from CLOSED to DRAINED, and then removes it from the bucket. The member key goes
 * last, so that another node repeats the work if this one dies.
 *
 * <p>Invariant: the key of a recoverer's segment is never deleted (R9). Thread: the log's loop.
 */
final class LogDrain implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDrain.class);
  private static final int MAX_CONCURRENT_DELETES = 8;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final TailService tails;
  private final LogConsumer consumer;
  private final Runnable onDone;
  private final DrainControl control = new DrainControl();
  private StoredLease closed;
  private Lease lease;
  private boolean isLoadingIndex;
  private boolean isLeaseWritten;
  private long stepCount;
  private long lastStepNanos;

  LogDrain(
      RecoveryContext context,
      StoredLease closed,
      TailService tails,
      LogConsumer consumer,
      Runnable onDone) {
    this.context = context;
    this.cluster = context.cluster();
    this.closed = closed;
    this.lease = closed.lease();
    this.tails = tails;
    this.consumer = consumer;
    this.onDone = unlessCancelled(onDone);
    this.lastStepNanos = cluster.getNowNanos();
  }

  void start() {
    if (lease.state() == Lease.State.DRAINED) {
      isLeaseWritten = true;
      deleteSegments();
    } else {
      isLeaseWritten = false;
      cluster.events().recordEvent("drain_started");
      drainObjects(_ -> true, Long.MIN_VALUE, this::markDrained);
    }
  }

  /** Starts no further object or deletion, and drops the callback. */
  @Override
  public void cancel() {
    control.cancel();
  }

  /** Whether the objects are done, and the write of DRAINED has been sent or is not needed. */
  boolean isLeaseWritten() {
    return isLeaseWritten;
  }

  /**
   * Whether it has recently taken a step. Congestion extends that timeout, but does not suspend it,
   * because the node's failing requests can be what counts as congestion.
   */
  boolean isAdvancing() {
    long nowNanos = cluster.getNowNanos();
    long count =
        control.getStepCount() + (isLoadingIndex ? context.buffers().getScannedSegmentCount() : 0);
    if (count != stepCount) {
      stepCount = count;
      lastStepNanos = nowNanos;
    }
    long timeoutNanos =
        cluster.cleanupBucket().isCongested()
            ? 2 * cluster.config().getRevocationNanos()
            : 2 * cluster.config().getRenewalIntervalNanos();
    return !context.isInOutage()
        && !context.damagedLogs().isDamaged(lease.incarnation())
        && nowNanos - lastStepNanos < timeoutNanos;
  }

  private Runnable unlessCancelled(Runnable step) {
    return () -> {
      if (!control.isCancelled()) {
        step.run();
      }
    };
  }

  /** Drains the objects that none of {@code openHeirs} may run, and leaves the lease CLOSED. */
  void drainBeside(List<IncarnationId> openHeirs) {
    Predicate<ObjectKey> isSelected =
        key -> {
          HeirLog heirLog = lease.getSuccession().findHeirLog(key, 0);
          return heirLog == null || !openHeirs.contains(heirLog.incarnation());
        };
    drainObjects(isSelected, Long.MIN_VALUE, onDone);
  }

  /** Drains the objects from {@code firstHash} on, one loaded part of the log at a time. */
  private void drainObjects(Predicate<ObjectKey> isSelected, long firstHash, Runnable onDrained) {
    isLoadingIndex = true;
    tails.loadIndex(
        lease,
        firstHash,
        loaded -> {
          long lastHash = loaded.lastHash();
          isLoadingIndex = false;
          Runnable next =
              unlessCancelled(
                  lastHash == Long.MAX_VALUE
                      ? onDrained
                      : () -> drainObjects(isSelected, lastHash + 1, onDrained));
          cluster
              .scheduler()
              .runInBackground(
                  () -> {
                    Map<ObjectKey, List<Position>> positions = loaded.index().getEpochEnds();
                    positions.putAll(loaded.oversizedEpochEnds());
                    return positions.entrySet().stream()
                        .filter(
                            entry -> !entry.getKey().isStopKey() && isSelected.test(entry.getKey()))
                        .map(
                            entry -> new LogConsumer.LoggedObject(entry.getKey(), entry.getValue()))
                        .filter(
                            object ->
                                object.key().high() >= firstHash && object.key().high() <= lastHash)
                        .toList();
                  },
                  objects -> {
                    if (objects.isEmpty()) {
                      next.run();
                    } else {
                      consumer.drainObjects(lease.incarnation(), objects, control, next);
                    }
                  });
        });
  }

  private void markDrained() {
    isLeaseWritten = true;
    Lease drained =
        lease.transitionTo(Lease.State.DRAINED, cluster.localPeer().processId(), lease.closure());
    context
        .leases()
        .write(
            closed,
            drained,
            current -> {
              if (current.lease().equals(drained)) {
                cluster.events().recordEvent("log_drained");
                context.announceLease(current);
              }
              // The lease is still CLOSED if an operator has lowered its end.
              closed = current;
              lease = current.lease();
              unlessCancelled(this::start).run();
            });
  }

  private void deleteSegments() {
    Lease.Closure closure = lease.getClosure();
    String fenceKey = Segment.getKey(lease.incarnation(), closure.fenceSlot());
    cluster
        .cleanupBucket()
        .listAll(
            Segment.getPrefix(lease.incarnation()),
            listed ->
                Countdown.runAll(
                    listed.stream()
                        .map(Bucket.Entry::key)
                        .filter(key -> key.compareTo(fenceKey) < 0)
                        .toList(),
                    MAX_CONCURRENT_DELETES,
                    this::deleteSegment,
                    () -> emptyFences(closure)));
  }

  private void deleteSegment(String key, Runnable onDeleted) {
    control.recordStep();
    unlessCancelled(() -> cluster.cleanupBucket().delete(key, onDeleted)).run();
  }

  private void emptyFences(Lease.Closure closure) {
    Countdown.runAll(
        LongStream.rangeClosed(closure.fenceSlot(), closure.finalSlot()).boxed().toList(),
        MAX_CONCURRENT_DELETES,
        this::readFence,
        this::deleteMemberKey);
  }

  /**
   * A revoked node may be about to rejoin. Until then, only its key tells a starting process that
   * the fleet has a second zone (R1). A later drain deletes it.
   */
  private void deleteMemberKey() {
    Observation known = context.leases().find(lease.incarnation());
    if (known != null
        && cluster.getNowNanos() - known.revocationSeenNanos()
            < cluster.config().getRevocationNanos()
        && !lease.owner().equals(cluster.localPeer())
        && context.membership().isSecondZone(lease.owner().zone())) {
      onDone.run();
    } else {
      cluster
          .cleanupBucket()
          .delete(
              OwnershipPermit.getKey(lease.incarnation()),
              () -> cluster.cleanupBucket().delete(MemberKeys.getKey(lease.getMember()), onDone));
    }
  }

  private void readFence(long slot, Runnable onEmptied) {
    if (control.isCancelled()) {
      return;
    }
    control.recordStep();
    String key = Segment.getKey(lease.incarnation(), slot);
    context
        .buffers()
        .submitDrainRead(
            onRead ->
                cluster
                    .cleanupBucket()
                    .get(
                        key,
                        found -> {
                          if (found.isEmpty()) {
                            onRead.run();
                            onEmptied.run();
                          } else {
                            emptyFence(
                                slot,
                                found.get(),
                                onRead,
                                () -> deleteEarlierVersions(slot, onEmptied));
                          }
                        }));
  }

  /** In a versioned bucket, they still hold the entries of the emptied fence. */
  private void deleteEarlierVersions(long slot, Runnable onDone) {
    cluster
        .cleanupBucket()
        .deleteEarlierVersions(Segment.getKey(lease.incarnation(), slot), _ -> onDone.run());
  }

  /** {@code onDecoded} runs once {@code found} is no longer held. */
  private void emptyFence(long slot, Bucket.Found found, Runnable onDecoded, Runnable onEmptied) {
    String etag = found.etag();
    String key = Segment.getKey(lease.incarnation(), slot);
    cluster
        .scheduler()
        .runInBackground(
            () -> encodeEmptyFence(lease.incarnation(), lease.getClosure(), slot, found.body()),
            emptied -> {
              onDecoded.run();
              emptied.ifPresentOrElse(
                  body ->
                      new ConditionalWriter(cluster.cleanupBucket())
                          .write(
                              key,
                              etag,
                              body,
                              outcome -> handleFenceWrite(slot, outcome, onEmptied)),
                  onEmptied);
            });
  }

  /** The other writer may be a late {@link SegmentRepair}, which stores the entries again. */
  private void handleFenceWrite(long slot, ConditionalWriter.Outcome outcome, Runnable onEmptied) {
    switch (outcome) {
      case ConditionalWriter.Applied _ -> onEmptied.run();
      case ConditionalWriter.Superseded(Bucket.Found current) ->
          emptyFence(slot, current, () -> {}, onEmptied);
    }
  }

  /**
   * The result is empty if the segment stays as it is. A damaged segment gets the end offset of
   * {@code closure} in any slot: a late recoverer adopts only the end of the final segment.
   */
  static Optional<byte[]> encodeEmptyFence(
      IncarnationId incarnation, Lease.Closure closure, long slot, byte[] stored) {
    try {
      return Optional.of(Segment.decode(Segment.getKey(incarnation, slot), stored))
          .filter(segment -> !segment.run().entries().isEmpty())
          .map(segment -> segment.removeEntries().encode());
    } catch (MalformedDataException e) {
      LOGGER.warn("replacing a damaged fence of a drained log: {}", e.getMessage());
      Segment.Kind kind =
          slot == closure.finalSlot()
              ? Segment.Kind.getFinalKind(closure.verdict())
              : Segment.Kind.RECOVERED;
      var emptyRun = new EntryRun(closure.endOffset(), List.of());
      return Optional.of(new Segment(incarnation, slot, kind, emptyRun).encode());
    }
  }
}
