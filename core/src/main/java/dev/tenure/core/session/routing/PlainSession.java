package dev.tenure.core.session.routing;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.wire.ClientFrame;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket that carries the application's own messages. They have no deduplication, so each is
 * forwarded at most once, and the socket closes with 1012 when its owner changes.
 *
 * <p>Thread: the shard.
 */
final class PlainSession extends GatewaySession {
  private static final int MAX_UNACKNOWLEDGED_MESSAGES = 256;

  private final ChargedQueue<PlainMessage> unacknowledged = createInputQueue(PlainMessage::payload);
  private final Runnable removeFromMover;
  private long acknowledgedCount;

  /** Null until the client closes before its messages have been forwarded. */
  private @Nullable Cancellable closeTimer;

  PlainSession(
      RoutingContext context, LinkTable links, SessionRequest request, ClientSocket socket) {
    super(context, links, request, socket);
    removeFromMover = context.socketMover.addFixedSocket(objectId);
  }

  @Override
  public void handleFrame(ClientFrame frame) {
    throw new IllegalStateException("a plain WebSocket has no tenure.v1 frames");
  }

  @Override
  public void handlePlainMessage(PlainMessage message) {
    if (isFinished()) {
      return;
    }
    if (context.inputBudget.isOverLimit(message.payload())) {
      context.events.recordEvent("gateway_overloaded");
      fail(InputBudget.EXHAUSTED);
      return;
    }
    int heldCount = unacknowledged.size();
    countRequest(acknowledgedCount + heldCount + 1, heldCount + 1, heldCount);
    unacknowledged.addLast(message);
    SessionInput upstream = getUpstream();
    if (upstream != null) {
      upstream.handlePlainMessage(message);
    }
  }

  @Override
  void acknowledgePlainMessage() {
    if (!unacknowledged.isEmpty()) {
      window.handleAnswered(++acknowledgedCount);
      unacknowledged.removeFirst();
    }
  }

  @Override
  ClientFrame.@Nullable Hello createHello() {
    return null;
  }

  @Override
  void forwardHeldInput(SessionInput target) {
    unacknowledged.toList().forEach(target::handlePlainMessage);
    if (closeTimer != null) {
      end();
    }
  }

  /** What a client sent before its object was found is still delivered, within the timeout. */
  @Override
  public void handleClosed() {
    if (isFinished() || getUpstream() != null || unacknowledged.isEmpty()) {
      end();
    } else {
      closeTimer = context.scheduler.schedule(context.config.requestTimeout().toNanos(), this::end);
    }
  }

  @Override
  void handleOwnerChanged(boolean isFailover) {
    close(CloseCodes.SERVICE_RESTART, "the object's owner changed");
  }

  @Override
  void handleEnded() {
    removeFromMover.run();
    if (closeTimer != null) {
      closeTimer.cancel();
    }
    unacknowledged.close();
  }

  @Override
  boolean isInputWindowFull() {
    return unacknowledged.size() >= MAX_UNACKNOWLEDGED_MESSAGES
        || exceedsWindow(unacknowledged.size())
        || (!unacknowledged.isEmpty()
            && context.inputBudget.isUnderPressure(unacknowledged.getLast().payload()));
  }
}
