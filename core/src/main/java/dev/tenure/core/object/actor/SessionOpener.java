package dev.tenure.core.object.actor;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.HostWork;
import dev.tenure.core.object.turn.OpenWork;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.Lineage;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Checks the positions that a client presents (R15), and then opens its session. For a standby
 * socket both wait for its Activate, so a hedge that the client discards has had no effect. Its
 * Ready only reports the outcome for its last position.
 *
 * <p>Thread: the shard.
 */
final class SessionOpener {
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(30);

  /** The time for a frame to reach a client, with one retransmission. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

  /** A hedge that a pause (R3) has caused arrives within the libraries' longest backoff of 5 s. */
  private static final Duration PAUSE_WINDOW = Duration.ofSeconds(10);

  /** Gateways hold new sockets during a pause, and learn of its end with a keepalive of 0.5 s. */
  private static final Duration HELD_SOCKET_DELAY = Duration.ofSeconds(1);

  private final Actor actor;
  private final Session session;
  private final OpenWork work;

  private SessionOpener(Actor actor, Session session, OpenWork work) {
    this.actor = actor;
    this.session = session;
    this.work = work;
  }

  static void open(Actor actor, Session session, SessionAttachment attachment) {
    SavedConnection savedState;
    try {
      byte[] encoded = attachment.savedState();
      savedState = encoded == null ? null : SavedConnection.decode(encoded);
    } catch (MalformedDataException e) {
      String message = "cannot resume the connection: " + e.getMessage();
      session.fail(HostError.of(ErrorCode.INTERNAL_ERROR, message));
      return;
    }
    ClientFrame.Hello hello = attachment.hello();
    if (hello == null) {
      var work = new OpenWork(session, savedState, "", SessionTable.NO_CONNECTION, 0);
      session.open(() -> actor.offer(work), List.of());
      return;
    }
    LongConsumer start =
        movedConnectionId -> {
          var work =
              new OpenWork(
                  session,
                  savedState,
                  hello.previousClientId(),
                  movedConnectionId,
                  hello.resendAgeMillis());
          new SessionOpener(actor, session, work).checkLastPosition(hello);
        };
    if (hello.isStandby()) {
      awaitActivation(actor, session, hello, start);
    } else {
      start.accept(SessionTable.NO_CONNECTION);
    }
  }

  /** Ready passes the gate, so that an owner that cannot commit attracts no client. */
  private static void awaitActivation(
      Actor actor, Session session, ClientFrame.Hello hello, LongConsumer start) {
    String message =
        "no Activate followed the standby Hello within %d s".formatted(STANDBY_TIMEOUT.toSeconds());
    Cancellable timeout =
        actor
            .getScheduler()
            .schedule(
                STANDBY_TIMEOUT.toNanos(),
                () -> session.fail(HostError.of(ErrorCode.REQUEST_TIMEOUT, message)));
    session.awaitActivation(
        movedConnectionId -> {
          timeout.cancel();
          if (!actor.isStopping()) {
            start.accept(movedConnectionId);
          }
        });
    findSurvivingPosition(
        actor,
        session,
        hello.lastPosition(),
        surviving -> {
          var ready = new ServerFrame.Ready(!surviving.equals(hello.lastPosition()));
          Runnable sendReady =
              () -> {
                if (session.isAwaitingActivation() && !session.isEnded() && !actor.isStopping()) {
                  actor.submitOutput(new Effect.Frame(session, ready, 0));
                }
              };
          if (hello.moveTicket() == 0 && hello.socketId() != 0) {
            admitHedge(actor, session, sendReady);
          } else {
            sendReady.run();
          }
        });
  }

  /** A pause of this node explains a hedge, so the first socket's gateway is not at fault then. */
  private static void admitHedge(Actor actor, Session hedge, Runnable sendReady) {
    if (hedge.isEnded() || actor.isStopping()) {
      return;
    }
    ReplicatedLog log = actor.getOwned().getLog();
    if (log.wasPausedWithin(HELD_SOCKET_DELAY.toNanos())) {
      actor
          .getScheduler()
          .schedule(HEDGE_DELAY.toNanos(), () -> admitHedge(actor, hedge, sendReady));
      return;
    }
    Session predecessor =
        actor.getSessions().findPredecessor(hedge, log.wasPausedWithin(PAUSE_WINDOW.toNanos()));
    if (predecessor == null) {
      sendReady.run();
    } else {
      probePredecessor(actor, predecessor, sendReady);
    }
  }

  /**
   * Keeps a hedge from replacing a socket that is merely slow. That socket first gets the answers
   * to its queued calls and a Pong, on which its client discards the hedge. {@code sendReady} runs
   * once those have had time to arrive, or when the socket's session ends.
   */
  private static void probePredecessor(Actor actor, Session predecessor, Runnable sendReady) {

    var isSent = new AtomicBoolean();
    Runnable sendOnce =
        () -> {
          if (!isSent.getAndSet(true)) {
            sendReady.run();
          }
        };
    predecessor.setEndListener(sendOnce);
    actor.enqueue(
        new HostWork.Marker(
            _ -> {
              predecessor.sendFrame(new ServerFrame.Pong(0), 0);
              actor.getScheduler().schedule(HEDGE_DELAY.toNanos(), sendOnce);
            }));
  }

  private void checkLastPosition(ClientFrame.Hello hello) {
    findSurvivingPosition(
        actor,
        session,
        hello.lastPosition(),
        surviving -> {
          if (surviving.equals(hello.lastPosition()) && wasSavedBeforeDeletion()) {
            var error =
                HostError.of(ErrorCode.OBJECT_DELETED, actor.getOwned().getId() + " was deleted");
            actor.submitOutput(_ -> session.fail(error));
          } else if (surviving.equals(hello.lastPosition())) {
            checkMirrors(hello.mirrors());
          } else {
            actor.handleDivergence(
                hello.lastPosition(), surviving, _ -> session.endAsDiverged(surviving));
          }
        });
  }

  /** A client that has seen no write has no position by which it would diverge. */
  private boolean wasSavedBeforeDeletion() {
    SavedConnection saved = work.savedState();
    return saved != null && saved.position().epoch() <= actor.getOwned().getClaim().baseEpoch();
  }

  /** A mirror that only the bucket could check gets the state, so that no outage delays it. */
  private void checkMirrors(List<ClientFrame.Mirror> mirrors) {
    Lineage lineage = actor.getOwned().getLineage();
    session.open(
        () -> actor.offer(work),
        mirrors.stream()
            .filter(mirror -> lineage.classifyPosition(mirror.position()) == Lineage.Status.PRESENT)
            .toList());
  }

  private static void findSurvivingPosition(
      Actor actor, Session session, Position position, Consumer<Position> callback) {
    if (position.sequence() == 0) {
      callback.accept(position);
      return;
    }
    actor
        .getOwned()
        .getHistoryReader()
        .findSurvivingPosition(
            position,
            result -> {
              if (actor.isStopping()) {
                return;
              }
              switch (result) {
                case HistoryResult.Success<Position>(Position surviving) ->
                    callback.accept(surviving);
                // A stale owner may miss a blob that its successor has deleted.
                case HistoryResult.Failure<Position> failure ->
                    actor.submitOutput(
                        _ -> session.fail(failure.toError().withOutcome(Outcome.UNKNOWN)));
              }
            });
  }
}
