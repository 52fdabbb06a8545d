package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Cancellable;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a log in the bucket: uploads the entries that follow its segments into the first free slots,
 * the last as a final segment (R9). If it meets another recoverer's final segment, it adopts that
 * one's end and verdict.
 *
 * <p>A backlog that exceeds the heap is uploaded in parts, before the verdict is known. Each step
 * that may hold more than a first page runs with the {@link TransferPermit}. Thread: the log's
 * loop.
 */
final class SlotFence implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotFence.class);
  private static final long NO_UPLOAD = -1;

  /** Leaves the next slots to a recoverer that has just filled some. */
  private static final int STANDBY_TIMEOUT_COUNT = 3;

  private sealed interface Goal {}

  /** To store the entries that are here, or to pass the segments that others have stored. */
  private record Part(Runnable onUploaded) implements Goal {}

  private record End(Verdict verdict) implements Goal {}

  private final ClusterContext context;
  private final IncarnationId incarnation;
  private final EntryWindow entries;
  private final Consumer<Lease.Closure> onFenced;
  private final Consumer<LogPoint> onPassed;
  private final RecoveryBuffers buffers;
  private final TransferPermit permit;
  private final Reservation segmentMemory;
  private Goal goal = new Part(() -> {});
  private boolean isOversized;
  private boolean needsPermit;
  private LogPoint next = LogPoint.START;
  private long scanStartSlot;
  private long goalStartSlot;
  private long repairWeight;
  private long fenceSlot = Long.MAX_VALUE;
  private Cancellable upload = Cancellable.NONE;
  private Cancellable scan = Cancellable.NONE;
  private @Nullable String damage;

  /** The slot whose segment is being encoded or uploaded. */
  private long uploadSlot = NO_UPLOAD;

  /** {@code onPassed} gets each point below which {@code entries} are no longer needed. */
  SlotFence(
      RecoveryContext recoveryContext,
      IncarnationId incarnation,
      EntryWindow entries,
      TransferPermit permit,
      Consumer<LogPoint> onPassed,
      Consumer<Lease.Closure> onFenced) {
    this.context = recoveryContext.cluster();
    this.buffers = recoveryContext.buffers();
    this.segmentMemory = buffers.createReservation();
    this.incarnation = incarnation;
    this.entries = entries;
    this.onFenced = onFenced;
    this.onPassed = onPassed;
    this.permit = permit;
  }

  /**
   * Advances the segments beyond {@code uploaded}, which has an entry, without a final one. Here
   * and below, every slot below that point was filled by the owner, or has been passed by this
   * fence.
   */
  void uploadPart(LogPoint uploaded, Runnable onUploaded) {
    isOversized = true;
    start(uploaded, new Part(onUploaded));
  }

  void endLog(LogPoint uploaded, Verdict verdict) {
    start(uploaded, new End(verdict));
  }

  /**
   * Tries the next slot and reads the slots at the same time. A busy owner has often filled that
   * slot without reporting it, which the read shows two large transfers sooner than a rejected
   * upload.
   */
  private void start(LogPoint uploaded, Goal newGoal) {
    next = next.max(uploaded);
    goal = newGoal;
    goalStartSlot = next.slot();
    onPassed.accept(next);
    isOversized |= entries.getWeight() > context.config().heapLogBytes();
    // Without a quorum, nothing bounds what the slots hold.
    needsPermit =
        isOversized
            || entries.getWeight() > buffers.getFirstPageBytes()
            || goal.equals(new End(Verdict.POSSIBLE_LOSS));
    runWithPermit(
        () -> {
          if (!isOversized) {
            createSegment();
          }
          scanSlots();
        });
  }

  @Override
  public void cancel() {
    stopTransfers();
    permit.release();
  }

  /** Returns the error of the damaged segment that the fence waits for, or null. */
  @Nullable String getDamage() {
    return damage;
  }

  private void runWithPermit(Runnable step) {
    if (needsPermit) {
      permit.acquire(step);
    } else {
      permit.release();
      step.run();
    }
  }

  private void stopTransfers() {
    stopUpload();
    scan.cancel();
  }

  private void createSegment() {
    EntryRun run = entries.getRun(next.offset(), context.getSegmentLimitBytes());
    boolean isLast = entries.findGap(run.getEndOffset()) == run.getEndOffset();
    if (goal instanceof Part part && run.entries().isEmpty()) {
      endPart(part);
      return;
    }

    Segment.Kind kind =
        isLast && goal instanceof End(Verdict verdict)
            ? Segment.Kind.getFinalKind(verdict)
            : Segment.Kind.RECOVERED;
    var segment = new Segment(incarnation, next.slot(), kind, run);
    uploadSlot = segment.slot();
    segmentMemory.resizeTo((long) Segment.ENCODING_COPY_COUNT * run.getWeight());
    context.scheduler().runUrgently(segment::encode, body -> uploadSegment(segment, body));
  }

  private void endPart(Part part) {
    permit.release();
    part.onUploaded().run();
  }

  /** All objects of the log wait for it, so it does not queue behind their prefetches. */
  private void uploadSegment(Segment segment, byte[] body) {
    if (uploadSlot != segment.slot()) {
      return;
    }
    segmentMemory.resizeTo(MemoryBudget.getArrayBytes(body.length));
    upload =
        ConditionalWriter.createForRecovery(
                context.recoveryBucket().withPriority(Priority.RESERVED))
            .write(
                Segment.getKey(incarnation, segment.slot()),
                null,
                body,
                outcome -> {
                  stopTransfers();
                  if (outcome instanceof ConditionalWriter.Superseded) {
                    context.events().recordEvent("recovery_slot_taken");
                    scanSlots();
                  } else if (passSegment(segment)) {
                    createSegment();
                  }
                });
  }

  private void stopUpload() {
    uploadSlot = NO_UPLOAD;
    upload.cancel();
    segmentMemory.release();
  }

  private void scanSlots() {
    scanStartSlot = next.slot();
    scan =
        buffers
            .createScan(
                incarnation,
                next,
                segment -> () -> handleScannedSegment(segment),
                this::handleScanEnd)
            .start();
  }

  private boolean handleScannedSegment(Segment segment) {
    if (uploadSlot != NO_UPLOAD) {
      context.events().recordEvent("recovery_slot_taken");
      stopUpload();
    }
    if (segment.kind().isFinal()) {
      context.events().recordEvent("final_segment_adopted");
    }
    return passSegment(segment);
  }

  private void handleScanEnd(SegmentScan.End end) {
    if (uploadSlot != NO_UPLOAD) {
      return;
    }
    switch (end) {
      case SegmentScan.FreeSlot _
          when goal instanceof Part && next.slot() > Math.max(scanStartSlot, fenceSlot) ->
          scanAgainAfter(STANDBY_TIMEOUT_COUNT * context.config().suspicionTimeout().toNanos());
      case SegmentScan.FreeSlot _ -> createSegment();
      // A repair needs the entries of that segment, which the next part has.
      case SegmentScan.Damaged _ when goal instanceof Part part && next.slot() > goalStartSlot ->
          endPart(part);
      case SegmentScan.Damaged(String reason) -> {
        LOGGER.error("recovery waits for a damaged segment: {}", reason);
        context.events().recordEvent("segment_damaged");
        damage = reason;
        // The limit of this node's segments depends on its heap, so it may be below the writer's.
        EntryRun available = entries.getRun(next.offset(), Integer.MAX_VALUE);
        scan =
            SegmentRepair.start(
                context, incarnation, next.slot(), available, this::handleRepairEnd);
      }
      case SegmentScan.Stopped _ -> {}
    }
  }

  private void handleRepairEnd(Optional<Segment> repaired) {
    long weight = entries.getWeight();
    if (repaired.isEmpty()
        && goal instanceof Part part
        && weight != repairWeight
        && weight < ClusterConfig.MAX_SEGMENT_BYTES) {
      // The writer's segments may be larger than this node's, so more entries may help.
      repairWeight = weight;
      endPart(part);
    } else if (repaired.isEmpty()) {
      scanAgainAfter(context.config().getRevocationNanos());
    } else if (passSegment(repaired.get())) {
      scanSlots();
    }
  }

  private void scanAgainAfter(long delayNanos) {
    scan = context.scheduler().schedule(delayNanos, () -> runWithPermit(this::scanSlots));
    permit.release();
  }

  /** Moves past a segment that is in the bucket, and returns whether the log continues. */
  private boolean passSegment(Segment segment) {
    next = segment.getEndPoint();
    damage = null;
    onPassed.accept(next);
    if (segment.kind() != Segment.Kind.DATA) {
      fenceSlot = Math.min(fenceSlot, segment.slot());
    }
    if (segment.kind() == Segment.Kind.RECOVERED) {
      context.events().recordEvent("recovery_in_several_segments");
    }
    if (!segment.kind().isFinal()) {
      return true;
    }
    Verdict stored =
        segment.kind() == Segment.Kind.FINAL_COMPLETE ? Verdict.COMPLETE : Verdict.POSSIBLE_LOSS;
    permit.release();
    onFenced.accept(new Lease.Closure(fenceSlot, segment.slot(), next.offset(), stored));
    return false;
  }
}
