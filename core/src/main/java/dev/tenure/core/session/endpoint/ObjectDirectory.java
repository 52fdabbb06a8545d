package dev.tenure.core.session.endpoint;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds an object's owner, and activates the object if this node should own it.
 *
 * <p>Thread: the event loop.
 */
public interface ObjectDirectory<R> {
  /** The delay of the {@code unavailable} that a lookup gets because of a bucket outage. */
  long OUTAGE_RETRY_MILLIS = 2000;

  /**
   * The delay of the {@code unavailable} that ends a wait for a lookup which continues. A request
   * that asks the same node again joins that lookup.
   */
  long PENDING_RETRY_MILLIS = 1;

  /** Returns the object's actor if it runs on this node and is not stopping. */
  @Nullable R findResident(ObjectId objectId);

  /**
   * Locates an object. Concurrent calls share one activation, and complete in call order. The
   * callback may run inside this call. It runs once, at the latest after the configured timeout;
   * the activation continues after a timeout or a cancellation.
   *
   * @return {@link Cancellable#NONE} if the callback has run
   */
  Cancellable locate(ObjectId objectId, Hints hints, Consumer<Location<R>> callback);

  /** Makes a running lookup of the object urgent. */
  void expedite(ObjectId objectId);

  /**
   * What the request has learned so far. Gateways send it along with a forwarded request.
   *
   * @param hopCount 0 at the gateway, which then learns the placement target without a bucket
   *     request; otherwise the number of {@link Remote} answers or cached owners followed so far
   * @param unreachable members that did not answer; none of them is chosen as a placement target
   * @param mayCreate false for work of the host, which must not bring a deleted object back
   * @param isNewSocket whether a socket has just arrived at this node, which then activates the
   *     object if it has room. It is not forwarded.
   * @param isUrgent false for a socket that has sent nothing which needs an answer
   * @param isResuming whether a socket has just arrived whose client has been connected before. It
   *     is not forwarded.
   * @param revokedTarget the member that the request was last sent to, if that is revoked now. It
   *     is forwarded among {@code unreachable}.
   */
  record Hints(
      int hopCount,
      List<IncarnationId> unreachable,
      boolean mayCreate,
      boolean isNewSocket,
      boolean isUrgent,
      boolean isResuming,
      @Nullable IncarnationId revokedTarget) {
    public static final Hints NONE = new Hints(0, List.of(), true);

    public Hints(int hopCount, List<IncarnationId> unreachable, boolean mayCreate) {
      this(hopCount, unreachable, mayCreate, false, true, false, null);
    }
  }

  sealed interface Location<R> {}

  record Local<R>(R resident) implements Location<R> {}

  /**
   * Ask {@code member}, which is never this node, with a hop count that is one higher.
   *
   * @param isOwner whether the head names it and its lease is active; it may then be one of the
   *     unreachable members. Otherwise it is the placement target.
   */
  record Remote<R>(Member member, boolean isOwner) implements Location<R> {}

  record Failed<R>(HostError error) implements Location<R> {
    public Failed(ErrorCode code, String message) {
      this(HostError.of(code, message));
    }
  }
}
