package dev.tenure.core.session.output;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One frame in a {@link Feed}.
 *
 * <p>Thread: the feed's shard.
 */
final class FeedEntry {
  /** The weight of this entry and of all earlier ones. It orders the entries. */
  final long endOffset;

  final long excludedId;
  long sampleStartNanos = DelaySampler.NOT_SAMPLED;

  /** Null once every reader has passed it, or a later ephemeral frame has replaced it. */
  @Nullable EncodedFrame frame;

  @Nullable FeedEntry previous;
  @Nullable FeedEntry next;

  /** The readers for which this is the last entry that they have read. */
  int readerCount;

  /** The result for the latest reader's prefixes, which most other readers have too. */
  private @Nullable List<String> filteredPrefixes;

  private @Nullable EncodedFrame filtered;

  FeedEntry(long endOffset, @Nullable EncodedFrame frame, long excludedId) {
    this.endOffset = endOffset;
    this.frame = frame;
    this.excludedId = excludedId;
  }

  /** Returns the work of the next {@link #selectFrame}, as a number of copied bytes. */
  long estimateFilterCost(List<String> prefixes) {
    return frame == null
            || frame.getType() != ServerFrameCodec.CHANGE
            || prefixes.equals(filteredPrefixes)
        ? 0
        : ChangeFilter.estimateCost(frame, prefixes);
  }

  /** Returns what a {@code tenure.v1} socket with {@code prefixes} gets of this entry. */
  @Nullable EncodedFrame selectFrame(List<String> prefixes) {
    if (frame == null || frame.getType() != ServerFrameCodec.CHANGE) {
      return frame == null || frame.isPlain() ? null : frame;
    }
    if (prefixes.isEmpty()) {
      return null;
    }
    if (!prefixes.equals(filteredPrefixes)) {
      filteredPrefixes = prefixes;
      filtered = ChangeFilter.restrictChange(frame, prefixes);
    }
    return filtered;
  }

  /** Returns what a plain socket gets of this entry: a plain message, or a broadcast's payload. */
  @Nullable EncodedFrame selectPlainMessage(boolean getsEphemerals) {
    if (frame == null || (frame.isPlain() && !frame.isEphemeral())) {
      return frame;
    }
    if (frame.isPlain() ? !getsEphemerals : frame.getType() != ServerFrameCodec.MESSAGE) {
      return null;
    }
    if (filtered == null) {
      filtered = frame.extractPlainMessage();
    }
    return filtered;
  }

  void clearFrame() {
    frame = null;
    filtered = null;
  }
}
