package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.SubscriptionTicket;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.state.ClientWindow;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a socket its connection: a new one, one that an earlier activation saved, or one that moves
 * from another socket of its client. See journal/decisions/one-connection-per-client.md.
 *
 * <p>Invariant: a client's earlier connection has ended, with its {@code onClose}, before {@code
 * onOpen} runs for the next. Only a new socket displaces another. One that resumes may have been
 * abandoned long ago; if it was not, its client connects again.
 *
 * @param previousClientId an earlier id of the same client, or empty
 * @param movedConnectionId the connection that the client asks to continue, or 0
 * @param resendAgeMillis the age of the oldest Send that an earlier attachment may have applied
 */
public record OpenWork(
    Session session,
    @Nullable SavedConnection savedState,
    String previousClientId,
    long movedConnectionId,
    long resendAgeMillis)
    implements Work {
  @Override
  public ShortagePolicy getShortagePolicy() {
    return ShortagePolicy.FAIL;
  }

  @Override
  public void run(ObjectRuntime runtime) {
    HostedConnection earlier = findEarlierConnection(runtime);
    Resumption resumption = Resumption.resolve(runtime, session, savedState, resendAgeMillis > 0);
    ClientWindow window =
        session.isPlain()
            ? null
            : runtime.getState().getClient(session.getPrincipal().name(), session.getClientId());
    if (window != null) {
      session.setLastNumberAtOpen(window.getLastNumber());
    } else if (savedState != null) {
      session.setLastNumberAtOpen(savedState.lastNumberAtOpen());
    }
    long nowMillis = runtime.getOutput().getTimeMillis();
    boolean isResendUndecidable =
        window == null
            && (resendAgeMillis > Deduplication.MAX_SAFE_RESEND_AGE_MILLIS
                || (resendAgeMillis > 0
                    && runtime
                        .getAppliedBeforeDeletion()
                        .mayOmitWork(nowMillis - resendAgeMillis, nowMillis)));
    Refusal refusal = findRefusal(earlier, resumption, isResendUndecidable);
    var mark = new ConnectionMarks.Mark(session.getId(), session.isPlain());
    if (refusal != null) {
      refuse(runtime, refusal);
    } else if (earlier == null && resumption.saved() == null && mark.isStored(runtime.getState())) {
      // An earlier onOpen for this socket has committed, and its result was lost.
      LostConnections.reportLoss(runtime, mark);
      runtime.getOutput().setFollowUp(this);
    } else if (earlier == null) {
      openConnection(runtime, resumption.saved());
    } else if (canMove(earlier)) {
      moveConnection(runtime, earlier);
    } else {
      Session retired = earlier.getSession();
      runtime.emit(_ -> retired.retire());

      new SocketWork.Close(retired, SessionEnd.FAILED).runBefore(runtime, this);
    }
  }

  @Override
  public int getSenderFingerprint() {
    return SocketWork.hashClient(session);
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    boolean mayHaveApplied = savedState != null || resendAgeMillis > 0;
    HostError error = (mayHaveApplied ? refusal.withUnknownOutcome() : refusal).forClose().error();
    runtime.emit(_ -> session.fail(error));
    if (refusal.isDeliberate()) {
      // The application's refusal revokes access, even if the client may retry.
      runtime.emit(_ -> session.forgetSubscriptions());
    }
  }

  private @Nullable HostedConnection findEarlierConnection(ObjectRuntime runtime) {
    if (session.isPlain()) {
      return null;
    }
    String principalName = session.getPrincipal().name();
    ConnectionTable connections = runtime.getConnections();
    HostedConnection previous = connections.findByClient(principalName, previousClientId);
    return previous != null
        ? previous
        : connections.findByClient(principalName, session.getClientId());
  }

  private @Nullable Refusal findRefusal(
      @Nullable HostedConnection earlier, Resumption resumption, boolean isResendUndecidable) {
    if (isResendUndecidable) {
      String message = "the unconfirmed messages are too old to be deduplicated";
      return Refusal.of(ErrorCode.DEDUPLICATION_EXPIRED, message);
    }
    if (movedConnectionId != 0 && (earlier == null || !canMove(earlier))) {
      // It may be resuming after a change of owner. The client keeps its other socket.
      String message = "this client has no connection %d to move".formatted(movedConnectionId);
      return Refusal.of(ErrorCode.UNAVAILABLE, message);
    }
    if (earlier != null && resumption.saved() != null) {
      return Refusal.of(Session.REPLACED);
    }
    if (resumption.isFenced()) {
      String message = "the object addressed this connection while it was detached; connect again";
      return Refusal.of(ErrorCode.UNAVAILABLE, message);
    }
    return null;
  }

  /** {@code onOpen} has decided on the connection's request, so a move may not change that. */
  private boolean canMove(HostedConnection earlier) {
    Request request = session.createRequest();
    return earlier.getId() == movedConnectionId
        && earlier.isOpen()
        && earlier.getSession().getClientId().equals(session.getClientId())
        && earlier.getRequest().path().equals(request.path())
        && earlier.getRequest().query().equals(request.query());
  }

  private void openConnection(ObjectRuntime runtime, @Nullable SavedConnection saved) {
    if (saved == null) {
      session.setConnection(session.getId(), null, runtime.getEpoch());
    } else {
      session.setConnection(
          saved.connectionId(), savedState == null ? null : savedState.openOrder(), 0);
    }
    var connection = new HostedConnection(runtime, session, ConnectionState.INITIAL);
    runtime.getConnections().add(connection);
    runtime.getOutput().countConnectionEvent();
    HandlerTransaction transaction = runtime.begin(session.getPrincipal(), false);
    connection.restoreState(transaction, saved == null ? ConnectionState.INITIAL : saved.state());
    runtime.getFences().fenceEndedIfNearlyFull();
    if (!previousClientId.isEmpty()) {
      runtime.getFences().recordReplacedClient(session, previousClientId);
    }
    if (Resumption.hasChangeOfOtherConnection(runtime, session, connection.getId())) {
      // This connection's Sends will drop the outcome from which the other one would resume.
      runtime.getFences().recordReplacedClient(session, session.getClientId());
    }
    if (saved == null) {
      SubscriptionTicket ticket = session.getTicket();
      // The session table knows more about the connections of this epoch than a ticket does.
      if (ticket != null
          && ticket.position().epoch() < runtime.getEpoch()
          && !runtime.getFences().hasChangeAfter(ticket.connectionId(), ticket.position())) {
        runtime.emit(_ -> session.markTicketUnfenced());
      }
      runDecision(runtime, transaction, connection, "onOpen", object -> object.onOpen(connection));
      return;
    }
    runtime.emit(_ -> session.continueSubscriptions(saved));
    Refusal refusal =
        runtime.invoke(
            "onResume",
            object -> {
              object.onResume(connection);
              connection.fenceResumedState(saved.state());
            });
    applyDecision(runtime, transaction, connection, refusal);
  }

  /** Runs a {@code handler} that admits {@code connection}, refuses it, or defers its admission. */
  void runDecision(
      ObjectRuntime runtime,
      HandlerTransaction transaction,
      HostedConnection connection,
      String handlerName,
      Consumer<DurableObject> handler) {
    transaction.setOpeningConnection(connection);
    Refusal refusal =
        runtime.invoke(
            handlerName,
            object -> {
              handler.accept(object);
              if (transaction.getAdmissionResult() != null) {
                connection.checkNothingSent();
              }
            });
    applyDecision(runtime, transaction, connection, refusal);
  }

  private void applyDecision(
      ObjectRuntime runtime,
      HandlerTransaction transaction,
      HostedConnection connection,
      @Nullable Refusal refusal) {
    HostedConnection.Admission admission = connection.getAdmission();
    if (refusal != null) {
      if (admission != null) {
        admission.discardConnection(runtime);
      }
      runtime.getConnections().remove(session);
      connection.markRemoved();
      refuse(runtime, refusal);
      return;
    }
    if (transaction.getAdmissionResult() instanceof PendingResult<?> result) {
      admission = admission == null ? DeferredAdmission.start(runtime, this) : admission;
      connection.awaitAdmission(admission);
      result.bindAdmission(admission);
    } else if (admission == null || !connection.isClosed()) {
      if (!connection.isClosed()) {
        Position position = runtime.getPosition();
        runtime.emit(_ -> session.accept(position));
      }
      connection.completeAdmission(transaction);
      if (runtime.getDefinition().options().tracksConnections()
          && !connection.getMark().isStored(runtime.getState())) {
        transaction.applyUnchecked(connection.getMark().createAddition());
      }
    }
    transaction.commit();
  }

  /** Runs no handler: the application keeps its {@code Connection}. */
  private void moveConnection(ObjectRuntime runtime, HostedConnection connection) {
    Session retired = connection.getSession();
    session.setConnection(connection.getId(), retired.getOpenOrder(), 0);
    HandlerTransaction transaction = runtime.begin(session.getPrincipal(), true);
    runtime.getConnections().remove(retired);
    connection.moveTo(session, transaction);
    runtime.getConnections().add(connection);
    runtime.getOutput().countConnectionEvent();
    runtime.emit(
        new Moved(retired, session, runtime.getPosition(), runtime.getFences().getDetachments()));
    transaction.commit();
  }

  /** All earlier output goes to {@code retired}, and all later output to {@code successor}. */
  private record Moved(
      Session retired, Session successor, Position position, Detachments detachments)
      implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.getConnections().remove(retired, detachments);
    }

    @Override
    public void release(ActorHandle actor) {
      retired.retire();
      successor.inheritConnection(retired);
      successor.accept(position);
    }
  }
}
