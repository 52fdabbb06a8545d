package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one WebSocket authorized: it closes the socket when its principal expires, unless a Refresh
 * has replaced it. At most one check runs at a time, and only the latest Refresh waits for it.
 *
 * <p>Thread: the object's shard.
 */
final class SocketAuthorization {
  private static final Duration MAX_EXPIRY_DELAY = Duration.ofDays(36_500);

  private final ClientConnection connection;
  private final ObjectRequest request;
  private final Consumer<HostError> onFailure;
  private final Runnable onRefreshesChecked;
  private Principal currentPrincipal = Principal.ANONYMOUS;
  private @Nullable Future<?> expiryTimer;
  private @Nullable String waitingToken;
  private long lastRefreshNumber;
  private long reservedClaimBytes;
  private boolean isChecking;

  SocketAuthorization(
      ClientConnection connection,
      ObjectRequest request,
      Consumer<HostError> onFailure,
      Runnable onRefreshesChecked) {
    this.connection = connection;
    this.request = request;
    this.onFailure = onFailure;
    this.onRefreshesChecked = onRefreshesChecked;
  }

  boolean isChecking() {
    return isChecking;
  }

  void authorize(String token, Authorizer.Purpose purpose, Consumer<Principal> onAdmitted) {
    authorize(token, purpose, onAdmitted, onFailure);
  }

  void authorize(
      String token,
      Authorizer.Purpose purpose,
      Consumer<Principal> onAdmitted,
      Consumer<HostError> onRejected) {
    isChecking = true;
    connection.context.authorizer.authorize(
        request,
        token,
        purpose,
        connection.channel,
        result -> {
          isChecking = false;
          switch (result) {
            case Authorizer.Admitted(Principal principal) -> reserveClaims(principal, onAdmitted);
            case Authorizer.Rejected(HostError error) -> onRejected.accept(error);
          }
        });
  }

  /** A Refresh reserves again only once its claims have doubled. */
  private void reserveClaims(Principal principal, Consumer<Principal> onReserved) {
    long byteCount = HeadMemory.measureClaims(principal);
    if (byteCount > 2L * reservedClaimBytes) {
      try {
        HeadMemory.reserveUntilClosed(connection.context.memory, connection.channel, byteCount);
      } catch (RequestRejectedException e) {
        onFailure.accept(e.getError());
        return;
      }
      reservedClaimBytes = byteCount;
    }
    onReserved.accept(principal);
  }

  /** Ignores a Refresh that its own copy or a later one has overtaken on another socket. */
  void handleRefresh(ClientFrame.Refresh frame, Consumer<Principal> onRefreshed) {
    if (frame.number() == 0 || frame.number() > lastRefreshNumber) {
      lastRefreshNumber = Math.max(lastRefreshNumber, frame.number());
      refresh(frame.token(), onRefreshed);
    }
  }

  private void refresh(String token, Consumer<Principal> onRefreshed) {
    if (isChecking) {
      waitingToken = token;
      return;
    }
    Consumer<HostError> onRefused =
        error -> {
          // The owner continues the subscriptions of a closed socket until its principal expires.
          onRefreshed.accept(currentPrincipal.withExpiry(Instant.now()));
          onFailure.accept(error);
        };
    authorize(
        token,
        Authorizer.Purpose.REFRESH,
        principal -> {
          // The name scopes deduplication, so it cannot change under unconfirmed Sends.
          if (!principal.name().equals(currentPrincipal.name())) {
            onRefused.accept(
                HostError.of(
                    ErrorCode.PRINCIPAL_CHANGED, "the refreshed token names another principal"));
            return;
          }
          setPrincipal(principal);
          onRefreshed.accept(principal);
          String nextToken = waitingToken;
          waitingToken = null;
          if (nextToken != null) {
            refresh(nextToken, onRefreshed);
          } else {
            onRefreshesChecked.run();
          }
        },
        onRefused);
  }

  void setPrincipal(Principal principal) {
    currentPrincipal = principal;
    cancel();
    Instant expiresAt = principal.expiresAt();
    Instant now = Instant.now();
    if (expiresAt != null
        && expiresAt.isBefore(now.plus(MAX_EXPIRY_DELAY))
        && connection.channel.isActive()) {
      expiryTimer =
          connection
              .channel
              .eventLoop()
              .schedule(
                  () ->
                      onFailure.accept(
                          HostError.of(
                              ErrorCode.TOKEN_EXPIRED, "the token expired at " + expiresAt)),
                  Duration.between(now, expiresAt).toMillis(),
                  TimeUnit.MILLISECONDS);
    }
  }

  SessionRequest createSessionRequest(Principal principal, ClientFrame.@Nullable Hello hello) {
    return new SessionRequest(
        request.objectId(), request.objectKey(), principal, request.path(), request.query(), hello);
  }

  void cancel() {
    if (expiryTimer != null) {
      expiryTimer.cancel(false);
      expiryTimer = null;
    }
  }
}
