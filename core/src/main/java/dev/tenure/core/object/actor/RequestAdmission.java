package dev.tenure.core.object.actor;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.AdmissionWindow;
import dev.tenure.core.object.turn.HostWork;

/**
 * Refuses an object's HTTP requests while a queue stands in its mailbox or at its output gate. It
 * times markers instead of requests, so a response that the application defers is no delay.
 *
 * <p>Thread: the shard.
 */
final class RequestAdmission {
  /** A refusal is an error to an HTTP client, so this many requests are always admitted. */
  static final int INCREMENT = 64;

  private final Actor actor;
  private final Cluster cluster;
  private final AdmissionWindow window;

  RequestAdmission(Actor actor, Cluster cluster) {
    this.actor = actor;
    this.cluster = cluster;
    window = new AdmissionWindow(actor.getConfig().queueDelayTarget(), INCREMENT, getNowNanos());
  }

  /** {@code outstandingCount} includes the new request. */
  boolean tryAdmit(int outstandingCount) {
    AdmissionWindow.Sample sample =
        window.observeRequest(outstandingCount)
            ? window.startSampleIfDue(getNowNanos(), outstandingCount)
            : null;
    if (sample != null) {
      // A full mailbox drops the marker, and refuses the requests by itself.
      actor.offer(
          new HostWork.Marker(
              _ -> window.finishSample(sample, getNowNanos(), cluster.getMembers().size())));
    }
    return !window.isLimiting() || outstandingCount <= window.getSize();
  }

  private long getNowNanos() {
    return actor.getScheduler().getMonotonicNanos();
  }
}
