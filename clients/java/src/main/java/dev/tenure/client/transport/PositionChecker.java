package dev.tenure.client.transport;

import dev.tenure.api.Position;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the object whether one position is in its history, on a standby socket that is never
 * activated. It retries until it has an answer or a final refusal, or is cancelled.
 *
 * <p>Thread: the event loop.
 */
final class PositionChecker implements FrameSocket.Listener {
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final EventLoop eventLoop;
  private final TransportOptions options;
  private final Connector connector;
  private final Position position;
  private final Consumer<@Nullable HostError> onChecked;
  private final RefusalPolicy refusalPolicy = new RefusalPolicy();
  private boolean hasToken;
  private @Nullable FrameSocket standby;
  private @Nullable Future<?> nextAttempt;

  /** {@code onChecked} gets null if {@code position} is in the history. */
  PositionChecker(
      EventLoop eventLoop,
      TransportOptions options,
      Connector connector,
      Position position,
      Consumer<@Nullable HostError> onChecked) {
    this.eventLoop = eventLoop;
    this.options = options;
    this.connector = connector;
    this.position = position;
    this.onChecked = onChecked;
    // Only a connection that has been attached checks positions.
    refusalPolicy.recordWelcome();
  }

  void startAttempt() {
    standby = connector.openSocketBesidePrimary(this);
    if (standby == null) {
      scheduleAttempt();
    }
  }

  void cancel() {
    if (standby != null) {
      standby.close();
      standby = null;
    }
    if (nextAttempt != null) {
      nextAttempt.cancel(false);
    }
  }

  @Override
  public boolean isAwaitingAnswer(FrameSocket socket) {
    return true;
  }

  @Override
  public void onOpened(FrameSocket socket) {
    String clientId = options.environment().createClientId();
    String token = options.tokenSupplier().get();
    hasToken = !token.isEmpty();
    socket.sendHello(new ClientFrame.Hello(clientId, token, position, 0, 0, List.of(), "", true));
  }

  @Override
  public void onFrame(FrameSocket socket, ServerFrame frame) {
    if (frame instanceof ServerFrame.Ready(boolean isDiverged)) {
      String message = "position %s is not in the object's history".formatted(position);
      finishCheck(isDiverged ? HostError.of(ErrorCode.HISTORY_DIVERGED, message) : null);
    } else if (frame instanceof ServerFrame.Close(HostError error) && !error.isRetryable()) {
      long nowMillis = TimeUnit.NANOSECONDS.toMillis(options.environment().getMonotonicNanos());
      if (refusalPolicy.recordRefusal(error, hasToken, false, 1, nowMillis)) {
        scheduleAttempt();
      } else {
        finishCheck(error);
      }
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    scheduleAttempt();
  }

  @Override
  public void onWritable() {}

  @Override
  public void onSuspicionChanged(FrameSocket socket) {}

  @Override
  public void onLost(FrameSocket socket, String reason, int httpStatus) {
    scheduleAttempt();
  }

  private void finishCheck(@Nullable HostError error) {
    cancel();
    onChecked.accept(error);
  }

  private void scheduleAttempt() {
    cancel();
    nextAttempt = eventLoop.schedule(this::startAttempt, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }
}
