package dev.tenure.core.object.turn;

import dev.tenure.api.Message;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.object.turn.SendOutcome.Erasure;
import dev.tenure.core.session.Session;
import dev.tenure.core.storage.state.ClientWindow;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import org.jspecify.annotations.Nullable;

/**
 * A {@code tenure.v1} Send (R16).
 *
 * <p>Invariant: a Send runs only if its number follows the client's last one, and its outcome is in
 * the same record as its writes. A resend therefore gets the same answer and position, and another
 * payload under a used number gets neither. The outcome includes a change of the sender's
 * connection, which the gateway may not have received, for {@link Resumption}.
 */
public record SendWork(Session session, ClientFrame.Send send) implements Work {
  private static final Refusal ERASED_REFUSAL =
      Refusal.of(
          new HostError(
              "reply_erased",
              Outcome.REFUSED,
              "the message was rejected, and a purge has erased the reason",
              0));

  @Override
  public void run(ObjectRuntime runtime) {
    HostedConnection connection = runtime.findOpenConnection(session);
    if (connection == null) {
      DeferredAdmission.holdIfPending(runtime, session, this);
      return;
    }
    Principal principal = session.getPrincipal();
    ClientWindow window = runtime.getState().getClient(principal.name(), session.getClientId());
    long lastNumber =
        window == null ? findLastNumberWithoutWindow(runtime) : window.getLastNumber();
    long answeredNumber = Math.max(lastNumber, send.confirmedThrough());
    if (send.isShared() && window != null && send.number() <= getDroppedThrough(window)) {
      reportDroppedOutcome(runtime);
    } else if (send.number() <= answeredNumber) {
      repeatOutcome(runtime, connection, window == null ? null : window.getOutcome(send.number()));
    } else if (send.number() - answeredNumber > 1) {
      long expectedNumber = answeredNumber + 1;
      runtime.emit(_ -> session.reportGap(expectedNumber));
    } else if (window != null && isFull(runtime, window, principal)) {
      // The Retry follows every earlier answer, so the resend confirms them.
      runtime.emit(_ -> session.requestResend(send.number()));
    } else if (window == null && runtime.refusesNewClients(principal)) {
      connection.fail(runtime.createFullStateRefusal());
    } else {
      runHandler(runtime, connection, principal, window);
    }
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    SocketWork.failConnection(runtime, session, refusal.withUnknownOutcome().forClose());
  }

  @Override
  public int getSenderFingerprint() {
    return 31 * SocketWork.hashClient(session) + getFingerprint();
  }

  @Override
  public byte[] getPayload() {
    return send.payload();
  }

  /** Any record may have expired the window since the socket's age of resends was checked. */
  private long findLastNumberWithoutWindow(ObjectRuntime runtime) {
    String principalName = session.getPrincipal().name();
    return Math.max(
        session.getLastNumberAtOpen(),
        runtime.getAppliedBeforeDeletion().getLastNumber(principalName, session.getClientId()));
  }

  /** A principal that may add no client has one unconfirmed Send for each of its clients. */
  private boolean isFull(ObjectRuntime runtime, ClientWindow window, Principal principal) {
    return window.isFull(send.confirmedThrough())
        || (send.confirmedThrough() < window.getLastNumber()
            && !runtime.getHostTableLimit().admitsPrincipal(principal.name()));
  }

  /** A shared client id keeps its confirmed outcomes for as long as they have room. */
  private long computeReleasedThrough(
      ObjectRuntime runtime, @Nullable ClientWindow window, Principal principal) {
    return send.isShared()
            && window != null
            && !window.isFull(0)
            && runtime.getHostTableLimit().admitsGrowthWithoutWrite()
            && runtime.getHostTableLimit().admitsPrincipal(principal.name())
        ? Math.min(send.confirmedThrough(), getDroppedThrough(window))
        : send.confirmedThrough();
  }

  private static long getDroppedThrough(ClientWindow window) {
    return window.getLastNumber() - window.getOutcomeCount();
  }

  /** Another client has received the answer, so this one may continue with the later writes. */
  private void reportDroppedOutcome(ObjectRuntime runtime) {
    var frame =
        new ServerFrame.Reject(
            send.number(),
            Position.START,
            ErrorCode.DEDUPLICATION_EXPIRED.getCode(),
            "another client received the answer to this write, which is no longer stored");
    runtime.emit(new Effect.Frame(session, frame, 0));
  }

  private void runHandler(
      ObjectRuntime runtime,
      HostedConnection connection,
      Principal principal,
      @Nullable ClientWindow window) {
    long releasedThrough = computeReleasedThrough(runtime, window, principal);
    // A principal that is not admitted has confirmed the whole window, which this outcome replaces.
    long maxOutcomeBytes =
        window == null || runtime.getHostTableLimit().admitsOutcomeGrowth(principal.name())
            ? Long.MAX_VALUE
            : window.getOutcomeBytes();
    long maxBytesWithoutWrite =
        Math.min(maxOutcomeBytes, getMaxBytesWithoutWrite(runtime, window, releasedThrough));
    var message = new Incoming();
    HandlerTransaction transaction = runtime.begin(principal, false);
    connection.setChangeLogged(true);
    Refusal refusal =
        runtime.invoke(
            "onMessage",
            object -> {
              message.payload = runtime.getMemory().copyInput(send.payload());
              object.onMessage(connection, message);
              runtime.getMemory().checkStoredReply(message.reply.length);
              if (maxBytesWithoutWrite != Long.MAX_VALUE
                  && encodeOutcome(connection, message, null).length
                      > (transaction.hasSideEffects() ? maxOutcomeBytes : maxBytesWithoutWrite)) {
                message.isOutcomeTooLarge = true;
                throw runtime.createFullStateException();
              }
            });
    connection.setChangeLogged(false);
    byte[] outcome = encodeOutcome(connection, message, refusal);
    if (refusal != null && (message.isOutcomeTooLarge || outcome.length > maxBytesWithoutWrite)) {
      transaction.commit();
      runtime.commitEmptyRecord();
      connection.fail(runtime.createFullStateRefusal());
      return;
    }
    transaction.applyUnchecked(
        new Operation.ClientMessage(
            session.getClientId(), send.number(), releasedThrough, outcome));
    runtime.getOutput().addBytes(outcome.length);
    transaction.commit();
    answer(runtime, runtime.getPosition(), message.reply, refusal);
  }

  /** Returns the size up to which the outcome of a message that changes nothing is stored. */
  private static long getMaxBytesWithoutWrite(
      ObjectRuntime runtime, @Nullable ClientWindow window, long releasedThrough) {
    HostTableLimit limit = runtime.getHostTableLimit();
    if (window == null ? limit.admitsEntryWithoutWrite() : limit.admitsGrowthWithoutWrite()) {
      return Long.MAX_VALUE;
    }
    return window != null && releasedThrough >= window.getLastNumber()
        ? window.getOutcomeBytes()
        : 0;
  }

  private byte[] encodeOutcome(
      HostedConnection connection, Incoming message, @Nullable Refusal refusal) {
    return SendOutcome.encode(send.payload(), connection, message.reply, refusal);
  }

  /** Every client library answers this code by taking a new client id. */
  private void failUnverifiedResend(HostedConnection connection, String cause) {
    String message = "message %d of this clientId %s".formatted(send.number(), cause);
    connection.fail(Refusal.of(ErrorCode.DEDUPLICATION_EXPIRED, message));
  }

  private void repeatOutcome(
      ObjectRuntime runtime, HostedConnection connection, @Nullable StoredOutcome outcome) {
    if (outcome == null) {
      failUnverifiedResend(connection, "was answered earlier, and its outcome is no longer stored");
      return;
    }
    SendOutcome stored = SendOutcome.decode(outcome);
    if (!stored.matchesPayload(send.payload())) {
      failUnverifiedResend(connection, "had another payload: two clients use the same clientId");
    } else if (stored.erasure() == Erasure.NONE) {
      answer(runtime, outcome.position(), stored.reply(), stored.refusal());
    } else if (stored.erasure() == Erasure.REFUSAL) {
      answer(runtime, outcome.position(), Bytes.EMPTY, ERASED_REFUSAL);
    } else if (stored.erasure() != Erasure.ALL && session.acceptsErasedReplies()) {
      var frame = new ServerFrame.Confirm(send.number(), outcome.position(), Bytes.EMPTY, true);
      runtime.emit(new Effect.Frame(session, frame, 0));
    } else {
      failUnverifiedResend(connection, "was answered earlier, and a purge has erased its answer");
    }
  }

  private void answer(
      ObjectRuntime runtime, Position position, byte[] reply, @Nullable Refusal refusal) {
    ServerFrame frame =
        refusal == null
            ? new ServerFrame.Confirm(send.number(), position, reply)
            : new ServerFrame.Reject(
                send.number(), position, refusal.error().code(), refusal.error().message());
    runtime.getOutput().addBytes(reply.length);
    runtime.emit(new Effect.Frame(session, frame, reply.length));
  }

  private static final class Incoming implements Message {
    private byte[] payload = Bytes.EMPTY;
    private byte[] reply = Bytes.EMPTY;
    private boolean isOutcomeTooLarge;

    @Override
    public byte[] payload() {
      return payload;
    }

    @Override
    public boolean isText() {
      return false;
    }

    @Override
    public void reply(byte[] bytes) {
      reply = Bytes.copyWithin("the reply", bytes, Limits.MAX_REPLY_BYTES);
    }
  }
}
