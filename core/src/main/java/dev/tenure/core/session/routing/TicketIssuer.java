package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.session.InterruptedSubscriptions;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.session.SubscriptionTicket;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Issues and renews the {@link SubscriptionTicket} of one socket.
 *
 * <p>Thread: the shard.
 */
final class TicketIssuer {
  private static final long RENEWAL_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();

  private byte @Nullable [] issuedState;
  private @Nullable Instant issuedTokenExpiry;
  private long issuedMillis;

  /**
   * Returns a ticket if the last one is old, or is for another state or token. The socket must be
   * attached, and synced by that attachment.
   */
  ServerFrame.@Nullable SubscriptionTicket issueIfDue(
      RoutingContext context,
      ObjectId objectId,
      Principal principal,
      String clientId,
      byte[] savedState) {
    long nowMillis = context.scheduler.getWallMillis();
    Instant tokenExpiry = principal.expiresAt();
    if (Arrays.equals(savedState, issuedState)
        && Objects.equals(tokenExpiry, issuedTokenExpiry)
        && Math.abs(nowMillis - issuedMillis) < RENEWAL_INTERVAL_MILLIS) {
      return null;
    }
    issuedState = savedState;
    issuedTokenExpiry = tokenExpiry;
    issuedMillis = nowMillis;
    UUID processId = context.cluster.getLocalPeer().processId();
    PeerProfiles.Profile profile = context.cluster.getProfiles().findProfile(processId);
    SavedConnection saved = SavedConnection.decode(savedState);
    if (profile == null || saved.state().prefixes().isEmpty()) {
      return null;
    }
    Instant expiry = Instant.ofEpochMilli(nowMillis).plus(InterruptedSubscriptions.LIFETIME);
    if (tokenExpiry != null && tokenExpiry.isBefore(expiry)) {
      expiry = tokenExpiry;
    }
    var subject =
        new SubscriptionTicket.Subject(
            objectId, principal.name(), clientId, saved.state().prefixes());
    long expiresMillis = Math.max(0, expiry.toEpochMilli());
    return new ServerFrame.SubscriptionTicket(
        SubscriptionTicket.create(processId, profile.ticketKey(), subject, saved, expiresMillis)
            .encode());
  }
}
