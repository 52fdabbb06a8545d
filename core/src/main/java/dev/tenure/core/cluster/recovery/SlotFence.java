package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.TaskLimiter;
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
 * <p>A log from a larger heap can exceed this node's limit for a log. Such fences run one at a
 * time, and hold one segment at a time. Thread: the log's loop.
 */
final class SlotFence implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotFence.class);
  private static final long NO_UPLOAD = -1;

  private final ClusterContext context;
  private final IncarnationId incarnation;
  private final EntryWindow entries;
  private final Verdict verdict;
  private final Consumer<Lease.Closure> onFenced;
  private final boolean isOversized;
  private final TaskLimiter limiter;
  private Runnable permitRelease = () -> {};
  private boolean isCancelled;
  private LogPoint next;
  private long fenceSlot = Long.MAX_VALUE;
  private Cancellable upload = Cancellable.NONE;
  private Cancellable scan = Cancellable.NONE;
  private @Nullable String damage;

  /** The slot whose segment is being encoded or uploaded. */
  private long uploadSlot = NO_UPLOAD;

  /** Every slot below {@code uploaded} holds, or held, a segment of the owner. */
  SlotFence(
      ClusterContext context,
      IncarnationId incarnation,
      LogPoint uploaded,
      EntryWindow entries,
      Verdict verdict,
      TaskLimiter oversizedLimiter,
      Consumer<Lease.Closure> onFenced) {
    this.context = context;
    this.incarnation = incarnation;
    this.next = uploaded;
    this.entries = entries;
    this.verdict = verdict;
    this.onFenced = onFenced;
    this.isOversized = entries.getWeight() > context.config().maxLogBytes();
    this.limiter = isOversized ? oversizedLimiter : new TaskLimiter(1);
  }

  /**
   * Tries the next slot and reads the slots at the same time. A busy owner has often filled that
   * slot without reporting it, which the read shows two large transfers sooner than a rejected
   * upload.
   */
  void start() {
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
    isCancelled = true;
    stopTransfers();
    releasePermit();
  }

  /** Returns the error of the damaged segment that the fence waits for, or null. */
  @Nullable String getDamage() {
    return damage;
  }

  private void runWithPermit(Runnable step) {
    limiter.submit(
        onEnded -> {
          if (isCancelled) {
            onEnded.run();
          } else {
            permitRelease = onEnded;
            step.run();
          }
        });
  }

  private void releasePermit() {
    Runnable release = permitRelease;
    permitRelease = () -> {};
    release.run();
  }

  private void stopTransfers() {
    stopUpload();
    scan.cancel();
  }

  private void createSegment() {
    EntryRun run = entries.getRun(next.offset(), context.config().maxSegmentBytes());
    boolean isLast = entries.findGap(run.getEndOffset()) == run.getEndOffset();
    Segment.Kind kind = isLast ? Segment.Kind.getFinalKind(verdict) : Segment.Kind.RECOVERED;
    var segment = new Segment(incarnation, next.slot(), kind, run);
    uploadSlot = segment.slot();
    context.scheduler().runUrgently(segment::encode, body -> uploadSegment(segment, body));
  }

  private void uploadSegment(Segment segment, byte[] body) {
    if (uploadSlot != segment.slot()) {
      return;
    }
    upload =
        new ConditionalWriter(context.recoveryBucket())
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
  }

  private void scanSlots() {
    scan =
        new SegmentScan(
                context.recoveryBucket(),
                context.scheduler(),
                incarnation,
                next,
                isOversized ? 1 : SegmentScan.MAX_WINDOW,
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
      case SegmentScan.FreeSlot _ -> createSegment();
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
    if (repaired.isEmpty()) {
      scan =
          context
              .scheduler()
              .schedule(
                  context.config().getRevocationNanos(), () -> runWithPermit(this::scanSlots));
      releasePermit();
    } else if (passSegment(repaired.get())) {
      scanSlots();
    }
  }

  /** Moves past a segment that is in the bucket, and returns whether the log continues. */
  private boolean passSegment(Segment segment) {
    next = segment.getEndPoint();
    damage = null;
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
    releasePermit();
    onFenced.accept(new Lease.Closure(fenceSlot, segment.slot(), next.offset(), stored));
    return false;
  }
}
