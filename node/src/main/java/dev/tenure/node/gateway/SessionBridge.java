package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.routing.ClientSession;
import dev.tenure.core.routing.ClientSocket;
import dev.tenure.core.routing.EncodedFrame;
import dev.tenure.core.routing.Router;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins a WebSocket on an I/O thread to its session on the core loop. Calls in each direction keep
 * their order.
 *
 * <p>Invariant: a socket has a bounded number of messages on their way to the loop, so a client
 * that sends millions of tiny ones takes turns with the others.
 *
 * <p>Thread: the {@link ClientSocket} methods and {@link #session} belong to the core loop, and the
 * rest to the I/O thread.
 */
final class SessionBridge implements ClientSocket {
  private static final int MAX_MESSAGES_IN_TRANSIT = 2048;
  private static final int MESSAGES_PER_RECEIPT = MAX_MESSAGES_IN_TRANSIT / 4;

  private final ClientConnection connection;
  private final Runnable onCapacity;
  private final BatchChannel toCore;
  private final BatchChannel fromCore;
  private final WebSocketWriter writer;
  private final Consumer<EncodedFrame> frameWriter;
  private final Consumer<ClientFrame> frameHandler = this::handleFrame;
  private @Nullable ClientSession session;

  private int inTransitCount;
  private boolean isSessionWindowFull;

  /** {@code onCapacity} runs when {@link #hasCapacity} may have become true. */
  SessionBridge(ClientConnection connection, Runnable onCapacity) {
    this.onCapacity = onCapacity;
    this.connection = connection;
    toCore = connection.worker.toCore;
    fromCore = connection.worker.fromCore;
    writer = new WebSocketWriter(connection, this::reportWritten);
    frameWriter = writer::sendFrame;
  }

  WebSocketWriter getWriter() {
    return writer;
  }

  void openSession(Router.SessionRequest request) {
    toCore.add(() -> session = connection.context.getRouter().openSession(request, this));
  }

  void forwardFrame(ClientFrame frame) {
    toCore.add(frameHandler, frame);
    countMessage();
  }

  void forwardPlainMessage(PlainMessage message) {
    callSession(target -> target.handlePlainMessage(message));
    countMessage();
  }

  boolean hasCapacity() {
    return inTransitCount < MAX_MESSAGES_IN_TRANSIT && !isSessionWindowFull;
  }

  boolean isSessionWindowFull() {
    return isSessionWindowFull;
  }

  private void countMessage() {
    if (++inTransitCount % MESSAGES_PER_RECEIPT == 0) {
      toCore.add(() -> fromCore.add(this::handleReceipt));
    }
  }

  private void handleReceipt() {
    inTransitCount -= MESSAGES_PER_RECEIPT;
    onCapacity.run();
  }

  void forwardPrincipal(Principal principal) {
    callSession(target -> target.refreshPrincipal(principal));
  }

  void failSession(HostError error) {
    callSession(target -> target.fail(error));
  }

  void reportClosed() {
    callSession(ClientSession::handleClosed);
  }

  private void reportWritten(long byteCount) {
    callSession(target -> target.handleBytesWritten(byteCount));
  }

  private void callSession(Consumer<ClientSession> call) {
    toCore.add(
        () -> {
          if (session != null) {
            call.accept(session);
          }
        });
  }

  private void handleFrame(ClientFrame frame) {
    Objects.requireNonNull(session).handleFrame(frame);
  }

  @Override
  public void sendFrame(EncodedFrame frame) {
    fromCore.add(frameWriter, frame);
  }

  @Override
  public void sendPlainMessage(PlainMessage message) {
    fromCore.add(writer::sendPlainMessage, message);
  }

  @Override
  public void setReading(boolean isReading) {
    fromCore.add(
        () -> {
          isSessionWindowFull = !isReading;
          onCapacity.run();
        });
  }

  @Override
  public void runAfterOutput(Runnable task) {
    fromCore.add(() -> toCore.add(task));
  }

  @Override
  public void close(int statusCode, String reason) {
    fromCore.add(() -> writer.close(statusCode, reason));
  }
}
