package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.routing.ClientSession;
import dev.tenure.core.routing.ClientSocket;
import dev.tenure.core.routing.EncodedFrame;
import dev.tenure.core.routing.Router;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.List;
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
 * <p>Thread: the {@link ClientSocket} methods {@link #session}, {@link #fromCore} and {@link
 * #heldCalls} belong to the core loop, and the rest to the I/O thread.
 */
final class SessionBridge implements ClientSocket {
  private static final int MAX_MESSAGES_IN_TRANSIT = 2048;
  private static final int MESSAGES_PER_RECEIPT = MAX_MESSAGES_IN_TRANSIT / 4;

  private final ClientConnection connection;
  private final Runnable onCapacity;
  private final WebSocketWriter writer;
  private final Consumer<EncodedFrame> frameWriter;
  private final Consumer<ClientFrame> frameHandler = this::handleFrame;
  private @Nullable ClientSession session;
  private BatchChannel fromCore;
  private @Nullable List<Runnable> heldCalls;

  private int inTransitCount;
  private boolean isSessionWindowFull;

  /** {@code onCapacity} runs when {@link #hasCapacity} may have become true. */
  SessionBridge(ClientConnection connection, Runnable onCapacity) {
    this.onCapacity = onCapacity;
    this.connection = connection;
    fromCore = connection.getWorker().fromCore;
    writer = new WebSocketWriter(connection, this::reportWritten);
    frameWriter = writer::sendFrame;
  }

  WebSocketWriter getWriter() {
    return writer;
  }

  void openSession(Router.SessionRequest request) {
    connection
        .getWorker()
        .toCore
        .add(() -> session = connection.context.getRouter().openSession(request, this));
  }

  void forwardFrame(ClientFrame frame) {
    connection.getWorker().toCore.add(frameHandler, frame);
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
      connection.getWorker().toCore.add(() -> callSocket(this::handleReceipt));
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

  /** Runs {@code onHeld} after the last call that the core loop has made on this thread. */
  void holdOutput(Runnable onHeld) {
    connection
        .getWorker()
        .toCore
        .add(
            () -> {
              fromCore.add(onHeld);
              heldCalls = new ArrayList<>();
            });
  }

  /** Delivers the held calls, and all later ones, to the connection's current worker. */
  void releaseOutput() {
    IoWorker worker = connection.getWorker();
    worker.toCore.add(
        () -> {
          fromCore = worker.fromCore;
          Objects.requireNonNull(heldCalls).forEach(fromCore::add);
          heldCalls = null;
        });
  }

  private void callSocket(Runnable call) {
    callSocket(Runnable::run, call);
  }

  private <T> void callSocket(Consumer<T> action, T argument) {
    if (heldCalls == null) {
      fromCore.add(action, argument);
    } else {
      heldCalls.add(() -> action.accept(argument));
    }
  }

  void reportClosed() {
    callSession(ClientSession::handleClosed);
  }

  private void reportWritten(long byteCount) {
    callSession(target -> target.handleBytesWritten(byteCount));
  }

  private void callSession(Consumer<ClientSession> call) {
    connection
        .getWorker()
        .toCore
        .add(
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
    callSocket(frameWriter, frame);
  }

  @Override
  public void sendPlainMessage(PlainMessage message) {
    callSocket(writer::sendPlainMessage, message);
  }

  @Override
  public void setReading(boolean isReading) {
    callSocket(
        () -> {
          isSessionWindowFull = !isReading;
          onCapacity.run();
        });
  }

  @Override
  public void close(int statusCode, String reason) {
    callSocket(() -> writer.close(statusCode, reason));
  }
}
