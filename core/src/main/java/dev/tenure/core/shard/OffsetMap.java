package dev.tenure.core.shard;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Translates between one shard's offsets and the log's. It keeps one pair for each span of batches,
 * so a translation is rounded: the floor and the uploaded end down, which is safe, and the
 * checkpoint target up, so that reaching it moves the floor.
 */
final class OffsetMap {
  private static final long SPAN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The first batch of a span, in both numberings. */
  private record Span(long shardOffset, long logOffset) {}

  private final ArrayDeque<Span> aboveFloor = new ArrayDeque<>();
  private final ArrayDeque<Span> aboveTarget = new ArrayDeque<>();
  private final ArrayDeque<Span> aboveUploaded = new ArrayDeque<>();
  private Span floorSpan = new Span(0, 0);
  private long shardFloor;
  private long shardEnd;
  private long shardUploadedEnd;
  private long spanStartNanos;

  /** Records that the shard's next batch has {@code logOffset}. */
  void addBatch(long logOffset, long nowNanos) {
    if (shardEnd == shardFloor || nowNanos - spanStartNanos >= SPAN_NANOS) {
      spanStartNanos = nowNanos;
      var span = new Span(shardEnd, logOffset);
      aboveFloor.add(span);
      aboveTarget.add(span);
      aboveUploaded.add(span);
    }
    shardEnd++;
  }

  void advanceShardFloor(long shardOffset) {
    shardFloor = Math.clamp(shardOffset, shardFloor, shardEnd);
  }

  /** Returns a log offset below which the shard needs no record, or the maximum long. */
  long getLogFloor() {
    while (!aboveFloor.isEmpty() && aboveFloor.element().shardOffset() <= shardFloor) {
      floorSpan = aboveFloor.remove();
    }
    return shardFloor == shardEnd ? Long.MAX_VALUE : floorSpan.logOffset();
  }

  /** Returns a shard offset below which all batches are below {@code logUploadedEnd}. */
  long getShardUploadedEnd(long logUploadedEnd) {
    while (!aboveUploaded.isEmpty() && aboveUploaded.element().logOffset() < logUploadedEnd) {
      shardUploadedEnd = aboveUploaded.remove().shardOffset() + 1;
    }
    return shardUploadedEnd;
  }

  /** Returns a shard offset above all batches below {@code logTarget}, which never decreases. */
  long getShardTarget(long logTarget) {
    while (!aboveTarget.isEmpty() && aboveTarget.element().logOffset() < logTarget) {
      aboveTarget.remove();
    }
    return aboveTarget.isEmpty() ? shardEnd : aboveTarget.element().shardOffset();
  }
}
