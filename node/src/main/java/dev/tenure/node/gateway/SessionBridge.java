package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.ClientSession;
import dev.tenure.core.session.routing.ClientSocket;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins a WebSocket to its session on the same loop.
 *
 * <p>Invariants: a socket forwards a bounded number of messages in one iteration, so a client that
 * sends millions of tiny ones takes turns with the others. The session is never called from inside
 * one of its own calls.
 *
 * <p>Thread: the object's shard.
 */
final class SessionBridge implements ClientSocket {
  private static final int MESSAGES_PER_QUOTA = 512;

  private final CoreLoop loop;
  private final GatewayShard shard;
  private final Runnable onCapacity;
  private final WebSocketWriter writer;
  private @Nullable ClientSession session;
  private int remainingQuota = MESSAGES_PER_QUOTA;
  private boolean isSessionWindowFull;

  /** {@code onCapacity} runs when {@link #hasCapacity} may have become true. */
  SessionBridge(ClientConnection connection, GatewayShard shard, Runnable onCapacity) {
    this.onCapacity = onCapacity;
    loop = shard.loop;
    this.shard = shard;
    writer =
        new WebSocketWriter(
            connection, shard, () -> callSession((target, _) -> target.handleWritable(), this));
  }

  @Override
  public WebSocketWriter getOutput() {
    return writer;
  }

  void openSession(SessionRequest request) {
    loop.runGuarded(() -> session = shard.getRouter().openSession(request, this));
  }

  void forwardFrame(ClientFrame frame) {
    callSession(ClientSession::handleFrame, frame);
    countMessage();
  }

  void forwardPlainMessage(PlainMessage message) {
    callSession(ClientSession::handlePlainMessage, message);
    countMessage();
  }

  boolean hasCapacity() {
    return remainingQuota > 0 && !isSessionWindowFull;
  }

  boolean isSessionWindowFull() {
    return isSessionWindowFull;
  }

  void countMessage() {
    if (--remainingQuota == 0) {
      loop.deferFlush(
          () -> {
            remainingQuota = MESSAGES_PER_QUOTA;
            onCapacity.run();
          });
    }
  }

  /** Counts as a message, because an access rule that does not block has run on this loop. */
  void forwardPrincipal(Principal principal) {
    callSession(ClientSession::refreshPrincipal, principal);
    countMessage();
  }

  void failSession(HostError error) {
    loop.defer(() -> callSession(ClientSession::fail, error));
  }

  void reportClosed() {
    loop.defer(() -> callSession((target, _) -> target.handleClosed(), this));
  }

  /** An exception from the core stops the node. The pipeline would only close this socket. */
  private <T> void callSession(BiConsumer<ClientSession, T> method, T argument) {
    try {
      if (session != null) {
        method.accept(session, argument);
      }
    } catch (Throwable e) {
      loop.fail(e);
    }
  }

  @Override
  public void setReading(boolean isReading) {
    isSessionWindowFull = !isReading;
    loop.defer(onCapacity);
  }

  @Override
  public void close(int statusCode, String reason) {
    writer.close(statusCode, reason);
  }
}
