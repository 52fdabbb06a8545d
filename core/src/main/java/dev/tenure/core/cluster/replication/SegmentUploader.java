package dev.tenure.core.cluster.replication;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.SlicedVisit;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Ships an owner's log to the bucket, and tracks which segments the floor has passed.
 *
 * <p>Invariants: one upload is in flight, and a slot's content is fixed before its first attempt
 * (R1). A segment is deleted only below a floor that a lease write has published (R9). Thread: the
 * log's loop.
 */
final class SegmentUploader {
  interface Listener {
    void handleUploaded();

    /** A recoverer holds the next slot. */
    void handleFenced();
  }

  interface EntrySource {
    /** Reads at least one entry from {@code fromOffset} on, unless the log ends first. */
    void readEntries(long fromOffset, int maxWeight, Consumer<EntryRun> callback);
  }

  /** Everything that needs a pass over the entries, which is made off the loop. */
  private record EncodedSegment(LogPoint end, long weight, byte[] body) {
    static EncodedSegment encode(Segment segment) {
      long weight = segment.run().entries().stream().mapToLong(LogEntry::getWeight).sum();
      return new EncodedSegment(segment.getEndPoint(), weight, segment.encode());
    }
  }

  private record UploadedSegment(LogPoint end, long weight, long createdNanos) {}

  private final ClusterContext context;
  private final IncarnationId incarnation;
  private final EntryWindow entries;
  private final EntrySource source;
  private final Listener listener;
  private final Reservation segmentMemory;
  private final BacklogPacer pacer;
  private final ArrayDeque<UploadedSegment> aboveFloor = new ArrayDeque<>();
  private final ArrayDeque<UploadedSegment> aboveTarget = new ArrayDeque<>();
  private LogPoint uploaded = LogPoint.START;
  private LogPoint floor = LogPoint.START;
  private long deletedSlots;
  private long checkpointTarget;
  private long appendedWeight;
  private long uploadedWeight;
  private long floorWeight;
  private long targetWeight;
  private long lastUploadStartNanos;
  private long uploadedThroughMillis;
  private long uploadingThroughMillis;
  private Cancellable upload = Cancellable.NONE;
  private boolean uploading;
  private boolean stopped;

  SegmentUploader(ClusterContext context, LogCopy copy, EntrySource source, Listener listener) {
    this.context = context;
    this.incarnation = copy.getIncarnation();
    this.entries = copy.getEntries();
    this.source = source;
    this.listener = listener;
    this.segmentMemory = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
    this.pacer =
        new BacklogPacer(context.config().maxSegmentBytes(), context.getSegmentLimitBytes());
    this.lastUploadStartNanos = context.getNowNanos();
    this.uploadedThroughMillis = context.scheduler().getWallMillis();
    this.uploadingThroughMillis = uploadedThroughMillis;
  }

  LogPoint getUploaded() {
    return uploaded;
  }

  /** Returns a wall time such that every entry that was appended before it is in a segment. */
  long getUploadedThroughMillis() {
    if (uploaded.offset() == entries.getEndOffset()) {
      uploadedThroughMillis = context.scheduler().getWallMillis();
      uploadingThroughMillis = uploadedThroughMillis;
    }
    return uploadedThroughMillis;
  }

  long getAppendedBytes() {
    return appendedWeight;
  }

  long getFloorBytes() {
    return floorWeight;
  }

  long getUploadedBytes() {
    return uploadedWeight;
  }

  long getUnuploadedBytes() {
    return appendedWeight - uploadedWeight;
  }

  /** Whether it ships what an outage has left. */
  boolean hasBacklog() {
    return pacer.hasBacklog();
  }

  boolean isUploadSlowerThan(long nanos) {
    return uploading && context.getNowNanos() - lastUploadStartNanos > nanos;
  }

  void recordAppend(int weight) {
    appendedWeight += weight;
  }

  /**
   * Starts an upload if one is {@code urgent}, the interval has passed or a quarter of a full
   * segment waits. A recovery has to upload what waits before any object is claimed.
   */
  void uploadIfDue(boolean urgent) {
    if (uploading || stopped || uploaded.offset() == entries.getEndOffset()) {
      return;
    }
    long nowNanos = context.getNowNanos();
    if (urgent
        || pacer.hasBacklog()
        || getUnuploadedBytes() >= context.config().maxSegmentBytes() / 4
        || nowNanos - lastUploadStartNanos >= context.config().segmentInterval().toNanos()) {
      uploading = true;
      lastUploadStartNanos = nowNanos;
      source.readEntries(uploaded.offset(), pacer.getSegmentLimitBytes(), this::encodeSegment);
    }
  }

  private void encodeSegment(EntryRun run) {
    if (stopped) {
      return;
    }
    if (run.getEndOffset() == entries.getEndOffset()) {
      uploadingThroughMillis = context.scheduler().getWallMillis();
    }
    long maxWeight =
        Math.max(
            run.entries().getFirst().getWeight(),
            Math.min(getUnuploadedBytes(), pacer.getSegmentLimitBytes()));
    segmentMemory.resizeTo(Segment.ENCODING_COPY_COUNT * maxWeight);
    var segment = new Segment(incarnation, uploaded.slot(), Segment.Kind.DATA, run);
    context.scheduler().runInBackground(() -> EncodedSegment.encode(segment), this::createSegment);
  }

  /** Returns the end of the segments that are too old, or that make the log exceed a size. */
  long updateCheckpointTarget(long maxBytes) {
    long oldestNanos = context.getNowNanos() - context.config().targetLogAge().toNanos();
    while (!aboveTarget.isEmpty()
        && (appendedWeight - targetWeight > maxBytes
            || aboveTarget.getFirst().createdNanos() - oldestNanos < 0)) {
      UploadedSegment segment = aboveTarget.remove();
      targetWeight += segment.weight();
      checkpointTarget = segment.end().offset();
    }
    return checkpointTarget;
  }

  /** Returns the last segment boundary at or below {@code checkpointedEnd}. */
  LogPoint updateFloor(long checkpointedEnd) {
    while (!aboveFloor.isEmpty() && aboveFloor.getFirst().end().offset() <= checkpointedEnd) {
      floorWeight += aboveFloor.getFirst().weight();
      floor = aboveFloor.remove().end();
    }
    return floor;
  }

  void deleteSegmentsBelow(LogPoint publishedFloor) {
    SlicedVisit.forEach(
        context.scheduler(),
        LongStream.range(deletedSlots, publishedFloor.slot()).boxed().toList(),
        slot -> context.cleanupBucket().delete(Segment.getKey(incarnation, slot), () -> {}));
    deletedSlots = Math.max(deletedSlots, publishedFloor.slot());
  }

  void stop() {
    stopped = true;
    upload.cancel();
    segmentMemory.release();
  }

  private void createSegment(EncodedSegment encoded) {
    if (stopped) {
      return;
    }
    segmentMemory.resizeTo(MemoryBudget.getArrayBytes(encoded.body().length));
    BucketClient bucket = context.segmentBucket();
    long startNanos = context.getNowNanos();
    long initialRetryCount = bucket.getRetryCount();
    long initialWeight = appendedWeight;
    upload =
        new ConditionalWriter(bucket)
            .write(
                Segment.getKey(incarnation, uploaded.slot()),
                null,
                encoded.body(),
                outcome -> {
                  switch (outcome) {
                    case ConditionalWriter.Applied _ ->
                        completeUpload(
                            encoded,
                            new BacklogPacer.Upload(
                                context.getNowNanos() - startNanos,
                                bucket.getRetryCount() > initialRetryCount,
                                appendedWeight - initialWeight));
                    case ConditionalWriter.Superseded _ -> listener.handleFenced();
                  }
                });
  }

  private void completeUpload(EncodedSegment encoded, BacklogPacer.Upload completed) {
    uploading = false;
    segmentMemory.release();
    uploaded = encoded.end();
    uploadedThroughMillis = uploadingThroughMillis;
    var record = new UploadedSegment(uploaded, encoded.weight(), lastUploadStartNanos);
    uploadedWeight += record.weight();
    pacer.recordUpload(
        completed, context.segmentBucket().getBaseWriteNanos(), getUnuploadedBytes());
    aboveFloor.add(record);
    aboveTarget.add(record);
    listener.handleUploaded();
  }
}
