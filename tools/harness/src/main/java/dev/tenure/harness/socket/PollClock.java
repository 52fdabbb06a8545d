package dev.tenure.harness.socket;

/**
 * Bounds how long input has waited for a thread that polls its sockets.
 *
 * <p>Invariant: input that a poll reports first has arrived since the start of the previous poll.
 *
 * <p>Thread: the polling thread.
 */
public final class PollClock {
  private long pollStartNanos = System.nanoTime();
  private long previousPollStartNanos = pollStartNanos;
  private long readArrivalNanos = pollStartNanos;

  /** Precedes each poll. The poll itself may read the sockets that it reports. */
  public void beginPoll(long nowNanos) {
    previousPollStartNanos = pollStartNanos;
    pollStartNanos = nowNanos;
    readArrivalNanos = previousPollStartNanos;
  }

  public long getPollStartNanos() {
    return pollStartNanos;
  }

  /** Returns the earliest time at which the input that is being read can have arrived. */
  public long getReadArrivalNanos() {
    return readArrivalNanos;
  }

  /** Returns the same for the input that the latest poll reports. */
  long getPolledArrivalNanos() {
    return previousPollStartNanos;
  }

  void beginRead(long earliestArrivalNanos) {
    readArrivalNanos = earliestArrivalNanos;
  }
}
