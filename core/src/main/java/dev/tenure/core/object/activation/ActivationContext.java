package dev.tenure.core.object.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.OwnerSearch;
import dev.tenure.core.port.ExpiringMap;
import java.time.Duration;

/**
 * What the activations of one incarnation share.
 *
 * @param incomingMoves the accepted offers of handovers
 */
public record ActivationContext<R extends ResidentObject>(
    Ownership<R> ownership,
    OwnerSearch ownerSearch,
    Inheritances inheritances,
    ExpiringMap<ObjectId, IncomingMove> incomingMoves) {
  /** An offer lasts this long after its sender's last call. */
  private static final Duration OFFER_LIFETIME = Duration.ofSeconds(20);

  public static <R extends ResidentObject> ActivationContext<R> create(Ownership<R> ownership) {
    HostContext<R> host = ownership.getHost();
    return new ActivationContext<>(
        ownership,
        new OwnerSearch(host),
        new Inheritances(host, ownership::isAccepting),
        new ExpiringMap<>(host.scheduler(), OFFER_LIFETIME, move -> move.getMemory().close()));
  }

  /** Whether the object's owner may have written a head that names this incarnation (R19). */
  boolean expectsTransfer(ObjectId objectId) {
    IncomingMove move = incomingMoves.get(objectId);
    return move != null && move.isPrepared();
  }
}
