package dev.tenure.core.object.turn;

import dev.tenure.api.Alarm;
import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Restore;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.session.LargeMessage;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The handlers of an object whose code runs in a {@link ScriptHost}. Work that reaches a handler is
 * suspended, and its event goes to the instance. With the instance's commit the same work runs
 * again, and the handler applies that commit. Deduplication, admission and limits are therefore
 * those of every other object.
 *
 * <p>Thread: a turn.
 */
public final class ScriptObject implements DurableObject, ScriptCommit.Target {
  private final HandlerContext context;
  private final ObjectRuntime runtime;
  private WeakReference<EncodedFrame> lastLargeFrame = new WeakReference<>(null);
  private @Nullable ScriptCommit nextCommit;
  private @Nullable HandlerTransaction commitTransaction;

  /** The factory of a type that is a script. {@code hosts} maps a shard's index to its host. */
  public record Factory(IntFunction<ScriptHost> hosts)
      implements Function<ObjectContext, DurableObject>, InstanceHolder.SuspendingFactory {
    @Override
    public DurableObject apply(ObjectContext context) {
      return new ScriptObject((HandlerContext) context);
    }
  }

  /** What became of a commit that was offered to a handler. */
  enum Application {
    APPLIED,
    ROLLED_BACK,
    NO_HANDLER_RAN
  }

  /** Sends {@code event} when the turn completes, so that an abandoned turn sends nothing. */
  record Dispatch(Work work, ScriptEvent event) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.dispatchScriptEvent(work, event);
    }

    @Override
    public void release(ActorHandle actor) {}
  }

  private ScriptObject(HandlerContext context) {
    this.context = context;
    this.runtime = context.getRuntime();
  }

  /** Runs {@code work}, whose first handler applies {@code commit}. */
  Application runWithCommit(ScriptCommit commit, Runnable work) {
    nextCommit = commit;
    try {
      work.run();
      if (commitTransaction == null) {
        return Application.NO_HANDLER_RAN;
      }
      return commitTransaction.wasReset() ? Application.ROLLED_BACK : Application.APPLIED;
    } finally {
      nextCommit = null;
      commitTransaction = null;
    }
  }

  /** Applies the operations of the offered commit to the current transaction. */
  ScriptCommit applyOperations() {
    ScriptCommit commit = Objects.requireNonNull(nextCommit);
    nextCommit = null;
    commitTransaction = runtime.getTransaction();
    commit.operations().forEach(operation -> operation.accept(this));
    return commit;
  }

  @Override
  public Response onRequest(Request request) {
    throw suspend(new ScriptEvent.Http(((HttpWork) getRunningWork()).http()));
  }

  @Override
  public void onOpen(Connection connection) {
    open((HostedConnection) connection, false);
  }

  @Override
  public void onResume(Connection connection) {
    open((HostedConnection) connection, true);
  }

  private void open(HostedConnection connection, boolean isResume) {
    if (nextCommit == null) {
      // The work adds it again when it runs with the commit.
      runtime.getConnections().remove(connection.getSession());
    }
    handle(() -> new ScriptEvent.Open(describe(connection), isResume));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    long id = connection.getId();
    byte[] reply =
        handle(
            () ->
                connection.isPlain()
                    ? new ScriptEvent.Plain(
                        id, new PlainMessage(message.payload(), message.isText()))
                    : new ScriptEvent.Send(id, connection.getPrincipal(), message.payload()));
    if (reply.length > 0) {
      message.reply(reply);
    }
  }

  @Override
  public byte[] onQuery(Connection connection, byte[] payload) {
    return handle(
        () -> new ScriptEvent.Query(connection.getId(), connection.getPrincipal(), payload));
  }

  @Override
  public void onClose(Connection connection) {
    handle(
        () -> {
          SessionEnd cause = ((SocketWork.CloseHandler) getRunningWork()).cause();
          return new ScriptEvent.Close(describe((HostedConnection) connection), cause);
        });
  }

  @Override
  public void onConnectionLost(long connectionId) {
    handle(() -> new ScriptEvent.ConnectionLost(connectionId));
  }

  @Override
  public void onRestore(Restore restore) {
    handle(() -> new ScriptEvent.Restored(restore));
  }

  @Override
  public void onAlarm(Alarm alarm) {
    throw new IllegalStateException("only a ScriptAlarmWork fires a script's alarm");
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    handle(() -> new ScriptEvent.Delivery(sender, payload));
  }

  @Override
  public ObjectContext getContext() {
    return context;
  }

  @Override
  public @Nullable Connection findConnection(long connectionId) {
    HostedConnection connection = runtime.getConnections().findById(connectionId);
    return connection == null || connection.isClosed() ? null : connection;
  }

  @Override
  public void sendMessage(long[] connectionIds, PlainMessage message) {
    int addedBytes = message.payload().length;
    Bytes.checkSize("the message", addedBytes, Limits.MAX_MESSAGE_BYTES);
    EncodedFrame frame = shareFrame(EncodedFrame.wrapPlain(message));
    for (long id : connectionIds) {
      if (findConnection(id) instanceof HostedConnection connection) {
        if (connection.isPlain()) {
          connection.sendPlainFrame(frame, addedBytes);
          addedBytes = 0;
        } else {
          connection.send(message.payload());
        }
      }
    }
  }

  @Override
  public void publishPlainMessage(PlainMessage message, long excludedId) {
    int byteCount = message.payload().length;
    Bytes.checkSize("the message", byteCount, Limits.MAX_MESSAGE_BYTES);
    EncodedFrame frame = shareFrame(EncodedFrame.wrapPlain(message));
    runtime
        .getTransaction()
        .addOutput(actor -> actor.getSessions().publishPlainFrame(frame, excludedId), byteCount);
  }

  @Override
  public void setEphemeralPrefix(long connectionId, String prefix) {
    Bytes.checkKey("the prefix", prefix);
    if (findConnection(connectionId) instanceof HostedConnection connection
        && connection.isPlain()) {
      connection.setEphemeralPrefix(Codec.STRING.encode(prefix));
    }
  }

  @Override
  public void broadcast(byte[] payload, @Nullable String tag, @Nullable Connection excluded) {
    if (tag != null && excluded instanceof HostedConnection hosted) {
      context.broadcastToTag(tag, hosted.getSession().getId(), payload);
    } else if (tag != null) {
      context.broadcastToTag(tag, payload);
    } else if (excluded != null) {
      context.broadcastExcept(excluded, payload);
    } else {
      context.broadcast(payload);
    }
  }

  @Override
  public void sendLargeMessage(long connectionId, LargeMessage message) {
    if (findConnection(connectionId) instanceof HostedConnection connection) {
      connection.sendLargeMessage(message);
    }
  }

  /** Newcomers often get the same large document, which then waits in memory only once. */
  private EncodedFrame shareFrame(EncodedFrame frame) {
    if (frame.getLength() < EncodedFrame.LARGE_BYTES) {
      return frame;
    }
    EncodedFrame last = lastLargeFrame.get();
    if (last != null
        && last.getType() == frame.getType()
        && Arrays.equals(last.getBuffer(), frame.getBuffer())) {
      return last;
    }
    lastLargeFrame = new WeakReference<>(frame);
    return frame;
  }

  @Override
  public void overwriteValue(String key, long offset, byte[] bytes) {
    int valueLength = runtime.getHandlerState().getValueLength(key);
    if (offset < 0 || offset > valueLength - bytes.length) {
      throw new IllegalArgumentException(
          "cannot overwrite %d bytes at offset %d of a value of length %d"
              .formatted(bytes.length, offset, valueLength));
    }
    runtime
        .getTransaction()
        .apply(
            new Operation.Overwrite(key, offset, bytes),
            Bytes.checkKey("the key", key) + (long) bytes.length);
  }

  /** Returns the reply of the offered commit, or suspends the work if there is none. */
  private byte[] handle(Supplier<ScriptEvent> event) {
    if (nextCommit == null) {
      throw suspend(event.get());
    }
    ScriptCommit.Result result = applyOperations().result();
    RefusedException exception = result == null ? null : result.refusal();
    if (exception != null) {
      // Only a deliberate refusal makes a sender drop its message. That of any other exception
      // may hold secrets.
      throw exception.getCode().equals(ErrorCode.HANDLER_FAILED.getCode())
          ? new HostRefusedException(
              ErrorCode.HANDLER_FAILED,
              "%s of %s threw; see the node's log"
                  .formatted(runtime.getHandlerName(), runtime.getObjectId()))
          : exception;
    }
    return result == null ? Bytes.EMPTY : result.reply();
  }

  private Work.Suspension suspend(ScriptEvent event) {
    runtime.emit(new Dispatch(getRunningWork(), event));
    return new Work.Suspension();
  }

  private Work getRunningWork() {
    return Objects.requireNonNull(runtime.getRunningWork());
  }

  private static ScriptEvent.Socket describe(HostedConnection connection) {
    return ScriptEvent.Socket.of(connection.getSession(), connection.getState());
  }
}
