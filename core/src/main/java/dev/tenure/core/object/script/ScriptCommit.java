package dev.tenure.core.object.script;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Response;
import dev.tenure.core.session.LargeMessage;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One transaction that an instance has already applied to its copy of the state. It is immutable.
 *
 * @param eventId the event that it starts or finishes, or {@link #NO_EVENT}
 * @param principal whose event has started the code, if the commit has no event
 * @param result that of the event, unless a request or an alarm continues
 * @param releaseSequence what to report once it has passed the output gate, or 0
 * @param isBusy whether the instance holds timers, I/O or sockets that would end with it
 * @param autoResponseMillis when the runtime has answered the event's message itself, or 0
 * @param failureCount how many handlers have thrown, other than the one of {@code result}
 */
public record ScriptCommit(
    long eventId,
    Principal principal,
    List<Consumer<Target>> operations,
    @Nullable Result result,
    long releaseSequence,
    boolean isBusy,
    long autoResponseMillis,
    int failureCount,
    long byteCount) {
  public static final long NO_EVENT = 0;

  /** Counts the handlers that have thrown. As in Java, a refusal is no failure. */
  public int countFailures() {
    RefusedException refusal = result == null ? null : result.refusal();
    boolean hasFailed =
        refusal != null && refusal.getCode().equals(ErrorCode.HANDLER_FAILED.getCode());
    return failureCount + (hasFailed ? 1 : 0);
  }

  /** Returns a request's failure as its client gets it. An exception's message may hold secrets. */
  public static HostError createRequestError(String thrownCode, String thrownMessage) {
    ErrorCode code = ErrorCode.findByCode(thrownCode).orElse(ErrorCode.HANDLER_FAILED);
    String message =
        code == ErrorCode.HANDLER_FAILED ? "the handler threw; see the node's log" : thrownMessage;
    // A handler that throws keeps its earlier writes, whatever code its exception has.
    return HostError.of(code, message).withOutcome(Outcome.UNKNOWN);
  }

  /** What operations act on, inside their transaction. */
  public interface Target {
    ObjectContext getContext();

    /** Returns null if the connection is closed. */
    @Nullable Connection findConnection(long connectionId);

    /** Sends one copy of {@code message} to those connections that are open. */
    void sendMessage(long[] connectionIds, PlainMessage message);

    /** Sends to all plain connections but {@code excludedId}, through the object's feed. */
    void publishPlainMessage(PlainMessage message, long excludedId);

    /** Makes the host relay the plain connection's messages that start with a nonempty prefix. */
    void setEphemeralPrefix(long connectionId, String prefix);

    /** Sends to the connections with {@code tag}, or to all, except {@code excluded}. */
    void broadcast(byte[] payload, @Nullable String tag, @Nullable Connection excluded);

    /** Does nothing if the plain connection is closed. */
    void sendLargeMessage(long connectionId, LargeMessage message);

    /** Replaces bytes inside the existing value of {@code key}. */
    void overwriteValue(String key, long offset, byte[] bytes);
  }

  /**
   * The end of an event.
   *
   * @param response what a request gets, whether it has failed or not
   * @param responseStream takes the place of the response's body
   * @param refusal why a handler that is one transaction has rolled back
   */
  public record Result(
      @Nullable Response response,
      @Nullable BodyStream responseStream,
      byte[] reply,
      @Nullable RefusedException refusal) {
    public Result(@Nullable Response response, byte[] reply, @Nullable RefusedException refusal) {
      this(response, null, reply, refusal);
    }
  }
}
