package dev.tenure.core.object.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.OwnerSearch;
import dev.tenure.core.object.directory.SchemaRefusals;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import java.time.Duration;

/**
 * What the activations of one incarnation share.
 *
 * @param incomingMoves the accepted offers of handovers
 * @param recentAnswers those that repeat: the error of a damaged history, or a handover's target
 */
public record ActivationContext<R extends ResidentObject>(
    Ownership<R> ownership,
    ActivationQueue queue,
    OwnerSearch ownerSearch,
    Inheritances inheritances,
    ExpiringMap<ObjectId, IncomingMove> incomingMoves,
    ExpiringMap<ObjectId, ObjectDirectory.Location<R>> recentAnswers,
    SchemaRefusals schemaRefusals) {
  /** An offer lasts this long after its sender's last call. */
  private static final Duration OFFER_LIFETIME = Duration.ofSeconds(20);

  /** Prefetched states that outlast their timeout may hold this share of the memory limit. */
  private static final int RETAINED_PREFETCH_DIVISOR = 32;

  public static <R extends ResidentObject> ActivationContext<R> create(Ownership<R> ownership) {
    HostContext<R> host = ownership.getHost();
    BucketClient bucket = host.node().objectBucket();
    var queue =
        new ActivationQueue(
            host.scheduler(),
            host.node().memory().getBudget(),
            host.cluster().getLocalPeer().getShardCount(),
            host.config().memoryLimitBytes() / RETAINED_PREFETCH_DIVISOR,
            bucket::isCongested);
    return new ActivationContext<>(
        ownership,
        queue,
        new OwnerSearch(host),
        new Inheritances(host, ownership::isAccepting),
        new ExpiringMap<>(host.scheduler(), OFFER_LIFETIME, move -> move.getMemory().close()),
        new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(1)),
        new SchemaRefusals(host.scheduler()));
  }

  /** See {@link Inheritances#finishInheritance}. */
  public void finishInheritance(IncarnationId log, Runnable onDone) {
    inheritances.finishInheritance(log, queue::hasBacklog, onDone);
  }

  /** Whether the object's owner may have written a head that names this incarnation (R19). */
  boolean expectsTransfer(ObjectId objectId) {
    IncomingMove move = incomingMoves.get(objectId);
    return move != null && move.isPrepared();
  }
}
