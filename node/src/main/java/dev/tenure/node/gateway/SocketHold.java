package dev.tenure.node.gateway;

import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the client of one {@code tenure.v1} socket waiting at a starting node, from its Hello to
 * its object's first frame.
 *
 * <p>It answers Pings only with a periodic Pong of id 0. After one, the libraries open no second
 * socket for 5 s and send one Ping, whereas real Pongs draw three Pings a second and a second
 * socket after 2.5 s. A late real Pong would raise their estimate of the round trip, and so delay
 * their detection of the next failure. A client without a {@code socketId} is no library, so its
 * Pings wait, as they do while a Hello is authorized.
 *
 * <p>Thread: the shard.
 */
final class SocketHold {
  static final long PONG_INTERVAL_MILLIS = 1500;

  private final WebSocketWriter writer;
  private final boolean isLibrary;
  private ClientFrame.@Nullable Hello waitingHello;
  private boolean hasWaitingCalls;

  /** {@code isServing} is whether the node opens the session at once. */
  SocketHold(WebSocketWriter writer, ClientFrame.Hello hello, boolean isServing) {
    this.writer = writer;
    waitingHello = isServing ? null : hello;
    isLibrary = hello.socketId() != 0;
  }

  boolean isEnded() {
    return waitingHello == null && !absorbsPings();
  }

  boolean absorbsPings() {
    return isLibrary && !writer.hasAnswered();
  }

  /** Returns the Hello that waits for the node's first incarnation, or null. */
  ClientFrame.@Nullable Hello takeHello() {
    ClientFrame.Hello hello = waitingHello;
    waitingHello = null;
    return hello;
  }

  boolean hasWaitingHello() {
    return waitingHello != null;
  }

  void recordPing(ClientFrame.Ping ping) {
    // Any other message ends the effect of a Pong.
    if (writer.pollQueuedWindow()) {
      sendPong();
    }
    hasWaitingCalls |= ping.hasWaitingCalls();
  }

  boolean hasWaitingCalls() {
    return hasWaitingCalls;
  }

  void sendPong() {
    writer.sendFrameWithoutSession(new ServerFrame.Pong(0));
  }
}
