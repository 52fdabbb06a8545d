package dev.tenure.core.object.turn;

import dev.tenure.api.Message;
import dev.tenure.api.Request;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The events of a socket that are not logged for deduplication. */
public final class SocketWork {

  private SocketWork() {}

  /** Removes a connection. If the socket has attached again, the application is not told. */
  public record Close(Session session, SessionEnd cause) implements Work {
    @Override
    public ShortagePolicy getShortagePolicy() {
      return ShortagePolicy.FAIL;
    }

    @Override
    public void run(ObjectRuntime runtime) {
      HostedConnection.Admission admission = runtime.getConnections().findAdmission(session);
      if (admission != null && admission.hasHeldInput() && cause == SessionEnd.CLOSED) {
        // The messages that precede an orderly close still run if the socket is admitted.
        admission.holdInput(runtime, this);
      } else {
        runBefore(runtime, null);
      }
    }

    /**
     * {@code next} is a step of its own, because onClose may discard the instance or delete the
     * object.
     */
    void runBefore(ObjectRuntime runtime, @Nullable Work next) {
      HostedConnection connection = removeConnection(runtime);
      if (connection != null && cause != SessionEnd.DETACHED) {
        runtime.execute(new CloseHandler(connection, cause, next));
      } else if (next != null) {
        runtime.getOutput().setFollowUp(next);
      }
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      removeConnection(runtime);
    }

    @Override
    public int getSenderFingerprint() {
      return hashClient(session);
    }

    @Nullable HostedConnection removeConnection(ObjectRuntime runtime) {
      HostedConnection.Admission admission = runtime.getConnections().findAdmission(session);
      if (admission != null) {
        admission.discardConnection(runtime);
        return null;
      }
      HostedConnection connection = runtime.getConnections().remove(session);
      if (connection != null) {
        connection.markRemoved();
        runtime.getOutput().countConnectionEvent();
        boolean hasLeft = connection.getState().presence() != null;
        if (!session.isPlain()) {
          long sequence = runtime.getState().getPosition().sequence();
          if (cause == SessionEnd.LINK_LOST || cause == SessionEnd.DETACHED) {
            runtime.getFences().recordDetachment(sequence);
          } else if (cause == SessionEnd.FAILED || connection.hasMoved()) {
            runtime.getFences().recordEnd(connection.getId(), sequence);
          }
        }
        if (cause == SessionEnd.DETACHED) {
          runtime.emit(ActorHandle::scheduleConnectionScan);
        }
        runtime.emit(new Removed(session, hasLeft, runtime.getFences().getDetachments()));
      }
      return connection;
    }
  }

  /** Calls {@code onClose}, which unlike the removal can run again after a memory shortage. */
  record CloseHandler(HostedConnection connection, SessionEnd cause, @Nullable Work next)
      implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      HandlerTransaction transaction = runtime.begin(connection.getPrincipal(), false);
      var _ = runtime.invoke("onClose", object -> object.onClose(connection));
      if (connection.getMark().isStored(runtime.getState())) {
        transaction.applyUnchecked(connection.getMark().createRemoval());
      }
      transaction.commit();
      queueNext(runtime);
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      queueNext(runtime);
    }

    private void queueNext(ObjectRuntime runtime) {
      if (next != null) {
        runtime.getOutput().setFollowUp(next);
      }
    }
  }

  private record Removed(Session session, boolean hasLeft, Detachments detachments)
      implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.getConnections().remove(session, detachments);
    }

    @Override
    public void release(ActorHandle actor) {
      if (hasLeft) {
        actor.getSessions().announcePresence(session, null);
      }
    }
  }

  public record Query(Session session, ClientFrame.Query query) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      HostedConnection connection = runtime.findOpenConnection(session);
      // The Close of an ended session waits behind its queries, whose answers nobody would get.
      if (connection == null || session.isEnded()) {
        DeferredAdmission.holdIfPending(runtime, session, this);
        return;
      }
      HandlerTransaction transaction = runtime.begin(session.getPrincipal(), true);
      Refusal refusal =
          runtime.invoke(
              "onQuery",
              object -> {
                byte[] reply =
                    object.onQuery(connection, runtime.getMemory().copyInput(query.payload()));
                transaction.markHandlerReturned();
                Bytes.checkSize("the reply", reply.length, Limits.MAX_VALUE_BYTES + 1024);
                transaction.reserveOutput(reply.length);
                byte[] copy = reply.clone();
                var answer = new ServerFrame.Answer(query.id(), runtime.getPosition(), copy);
                transaction.addOutput(new Effect.Frame(session, answer, copy.length), copy.length);
              });
      transaction.commit();
      if (refusal != null) {
        refuse(runtime, refusal);
      }
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      var frame = new ServerFrame.QueryError(query.id(), refusal.error());
      runtime.emit(new Effect.Frame(session, frame, 0));
    }

    @Override
    public int getSenderFingerprint() {
      return 31 * hashClient(session) + getFingerprint();
    }

    @Override
    public byte[] getPayload() {
      return query.payload();
    }
  }

  /** A plain socket has no frame for an error, so a handler that throws closes it. */
  public record Plain(Session session, PlainMessage message) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      HostedConnection connection = runtime.findOpenConnection(session);
      if (connection == null) {
        DeferredAdmission.holdIfPending(runtime, session, this);
        return;
      }
      Refusal refusal =
          runtime.invokeAndCommit(
              "onMessage",
              session.getPrincipal(),
              false,
              object -> {
                byte[] payload = runtime.getMemory().copyInput(message.payload());
                object.onMessage(
                    connection, new PlainIncoming(connection, payload, message.isText()));
              });
      if (refusal == null) {
        runtime.emit(_ -> session.acknowledgePlainMessage());
      } else {
        connection.fail(refusal);
      }
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      failConnection(runtime, session, refusal);
    }

    @Override
    public int getSenderFingerprint() {
      return 31 * hashClient(session) + getFingerprint();
    }

    @Override
    public byte[] getPayload() {
      return message.payload();
    }
  }

  /** Returns a hash of {@code session} that is the same when its client connects again. */
  static int hashClient(Session session) {
    Request request = session.createRequest();
    return Objects.hash(session.getPrincipal().name(), request.path(), request.query());
  }

  static void failConnection(ObjectRuntime runtime, Session session, Refusal refusal) {
    HostedConnection connection = runtime.findOpenConnection(session);
    HostedConnection.Admission admission = runtime.getConnections().findAdmission(session);
    if (connection != null) {
      connection.fail(refusal);
    } else if (admission != null) {
      admission.refuse(runtime, refusal);
    }
  }

  private record PlainIncoming(HostedConnection connection, byte[] payload, boolean isText)
      implements Message {
    @Override
    public void reply(byte[] reply) {
      connection.sendMessage(reply, isText);
    }
  }
}
