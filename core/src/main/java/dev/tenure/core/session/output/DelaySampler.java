package dev.tenure.core.session.output;

import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.wire.ServerFrameCodec;

/**
 * Times a sample of a shard's Confirms and Changes until their sockets are written.
 *
 * <p>Thread: the sockets' shard.
 */
public final class DelaySampler {
  /** The start time of a frame that is not in the sample. It follows all others. */
  static final long NOT_SAMPLED = Long.MAX_VALUE;

  /** A prime, so that a periodic load is sampled in all of its phases. */
  static final int FRAMES_PER_SAMPLE = 61;

  private final Scheduler scheduler;
  private final EventRecorder events;
  private long confirmCount;
  private long changeCount;

  public DelaySampler(Scheduler scheduler, EventRecorder events) {
    this.scheduler = scheduler;
    this.events = events;
  }

  /** Returns the current time if {@code frame} is sampled. */
  long startSample(EncodedFrame frame) {
    boolean isSampled =
        switch (frame.getType()) {
          case ServerFrameCodec.CONFIRM -> confirmCount++ % FRAMES_PER_SAMPLE == 0;
          case ServerFrameCodec.CHANGE -> changeCount++ % FRAMES_PER_SAMPLE == 0;
          default -> false;
        };
    return isSampled ? scheduler.getMonotonicNanos() : NOT_SAMPLED;
  }

  void finishSample(boolean isConfirm, long startNanos) {
    if (startNanos != NOT_SAMPLED) {
      events.recordOutputDelay(isConfirm, scheduler.getMonotonicNanos() - startNanos);
    }
  }
}
