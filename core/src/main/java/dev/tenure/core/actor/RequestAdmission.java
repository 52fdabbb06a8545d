package dev.tenure.core.actor;

import dev.tenure.core.model.AdmissionWindow;

/**
 * Refuses an object's HTTP requests while a queue stands in its mailbox or at its output gate. It
 * times a marker instead of a request, so a response that the application defers is no delay.
 *
 * <p>Thread: the loop, except for {@link #run}.
 */
final class RequestAdmission implements Work {
  /** A refusal is an error to an HTTP client, so this many requests are always admitted. */
  static final int INCREMENT = 64;

  private final Actor actor;
  private final AdmissionWindow window;

  RequestAdmission(Actor actor) {
    this.actor = actor;
    window =
        new AdmissionWindow(
            actor.getHost().getConfig().queueDelayTarget(), INCREMENT, getNowNanos());
  }

  /** {@code outstandingCount} includes the new request. */
  boolean tryAdmit(int outstandingCount) {
    if (window.needsSample(outstandingCount)
        && window.tryStartSample(getNowNanos(), outstandingCount)) {
      actor.enqueue(this);
    }
    return !window.isLimiting() || outstandingCount <= window.getSize();
  }

  @Override
  public void run(ObjectRuntime runtime) {
    runtime.emit(_ -> window.finishSample(getNowNanos(), actor.getHost().getMemberCount()));
  }

  @Override
  public boolean runsHandler() {
    return false;
  }

  private long getNowNanos() {
    return actor.getHost().getScheduler().getMonotonicNanos();
  }
}
