package dev.tenure.core.session.routing;

import dev.tenure.core.session.admission.AdmissionController;
import java.time.Duration;

/**
 * The timeouts and bounds of routing.
 *
 * @param publicUrl where clients reach this node, announced in Welcome; may be empty
 * @param requestTimeout the deadline of an HTTP request or a call, including all of its attempts
 * @param tickInterval the unit of every link timer, see {@link OwnerMonitor}
 * @param maxBacklogBytes the output that may wait for one slow reader before it is dropped
 * @param linkWindowBytes the unacknowledged bytes in flight in one direction of a link
 * @param queueDelayTarget the standing delay above which a source's window shrinks
 */
public record RoutingConfig(
    String publicUrl,
    Duration requestTimeout,
    Duration tickInterval,
    int maxBacklogBytes,
    int linkWindowBytes,
    Duration queueDelayTarget) {

  public static RoutingConfig createDefault() {
    return new RoutingConfig(
        "",
        Duration.ofSeconds(30),
        Duration.ofMillis(100),
        16 << 20,
        4 << 20,
        AdmissionController.DEFAULT_TARGET);
  }

  public RoutingConfig withPublicUrl(String url) {
    return new RoutingConfig(
        url, requestTimeout, tickInterval, maxBacklogBytes, linkWindowBytes, queueDelayTarget);
  }

  public RoutingConfig withQueueDelayTarget(Duration delayTarget) {
    return new RoutingConfig(
        publicUrl, requestTimeout, tickInterval, maxBacklogBytes, linkWindowBytes, delayTarget);
  }
}
