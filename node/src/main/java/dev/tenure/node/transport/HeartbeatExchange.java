package dev.tenure.node.transport;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats to one peer over a connection of its own, and records the replies.
 *
 * <p>Thread: the heartbeat thread, so that a busy loop at either end is not taken for a failure.
 * {@link #start}, {@link #stop} and the getters are called on the loop.
 */
final class HeartbeatExchange {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A silent connection is replaced, because TCP would back off for longer than a partition. */
  private static final int MAX_UNANSWERED_COUNT = 20;

  /** A dying process may still accept a connection, so the first few retries have no delay. */
  private static final int IMMEDIATE_RETRY_COUNT = 3;

  private final Peer peer;
  private final EventLoop eventLoop;
  private final PeerConnector connector;
  private final Runnable onRefused;
  private volatile long lastReplyNanos = System.nanoTime();
  private final AtomicLong silentTickCount = new AtomicLong();
  private volatile long roundTripNanos;
  private volatile boolean replied;
  private volatile boolean refused;
  private volatile boolean unanswered;
  private volatile boolean isAuthorizationPending;
  private PeerConnector.Stage stage = PeerConnector.Stage.CONNECTING;
  private @Nullable Future<?> ticker;
  private @Nullable Channel channel;
  private boolean connecting;
  private boolean stopped;
  private int unansweredCount;
  private long firstUnansweredNanos;
  private int failureCount;

  HeartbeatExchange(Peer peer, EventLoop eventLoop, PeerConnector connector, Runnable onRefused) {
    this.peer = peer;
    this.eventLoop = eventLoop;
    this.connector = connector;
    this.onRefused = onRefused;
  }

  void start() {
    eventLoop.execute(
        () ->
            ticker =
                eventLoop.scheduleWithFixedDelay(
                    this::handleTick, 0, INTERVAL_NANOS, TimeUnit.NANOSECONDS));
  }

  void stop() {
    eventLoop.execute(
        () -> {
          stopped = true;
          if (ticker != null) {
            ticker.cancel(false);
          }
          if (channel != null) {
            PeerChannels.abortChannel(channel);
          }
        });
  }

  /** Counts only the intervals in which the heartbeat thread ran, and so could have had a reply. */
  long getSilenceNanos() {
    long replyNanos = lastReplyNanos;
    return Math.min(System.nanoTime() - replyNanos, (silentTickCount.get() + 1) * INTERVAL_NANOS);
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean hasReplied() {
    return replied;
  }

  boolean isRefused() {
    return refused;
  }

  boolean isUnanswered() {
    return unanswered;
  }

  boolean isAuthorizationPending() {
    return isAuthorizationPending;
  }

  private void handleTick() {
    silentTickCount.incrementAndGet();
    if (channel == null) {
      connect();
    } else if (unansweredCount++ >= MAX_UNANSWERED_COUNT) {
      PeerChannels.abortChannel(channel);
    } else {
      if (unansweredCount == 1) {
        firstUnansweredNanos = System.nanoTime();
      }
      var _ = channel.writeAndFlush(PeerChannels.EMPTY_FRAME);
    }
  }

  private void connect() {
    if (!connecting && !stopped && !eventLoop.isShuttingDown()) {
      connecting = true;
      stage = PeerConnector.Stage.CONNECTING;
      connector.connect(
          Address.LOG_LOOP_INDEX,
          Address.ofLog(peer),
          Purpose.HEARTBEAT,
          eventLoop,
          this::handleStage,
          this::handleConnectResult);
    }
  }

  private void handleStage(PeerConnector.Stage reached) {
    stage = reached;
    unanswered = reached == PeerConnector.Stage.AWAITING_PREAMBLE;
  }

  private void handleConnectResult(PeerConnector.Result result) {
    connecting = false;
    unanswered = false;
    isAuthorizationPending =
        result instanceof PeerConnector.Failed && stage == PeerConnector.Stage.AUTHORIZING;
    switch (result) {
      case PeerConnector.Connected(Channel connected) when stopped ->
          PeerChannels.abortChannel(connected);
      case PeerConnector.Connected(Channel connected) -> {
        channel = connected;
        refused = false;
        recordReply();
        PeerChannels.addFrameHandler(
            connected,
            (_, _) -> {
              failureCount = 0;
              if (unansweredCount > 0) {
                roundTripNanos = System.nanoTime() - firstUnansweredNanos;
              }
              recordReply();
            });
        var _ = connected.closeFuture().addListener(_ -> retryAfterFailure());
      }
      case PeerConnector.Failed failure -> {
        boolean wasRefused = refused;
        refused = failure.refused();
        if (failure.refused() && !wasRefused) {
          onRefused.run();
        }
        retryAfterFailure();
      }
    }
  }

  private void recordReply() {
    unansweredCount = 0;
    silentTickCount.set(0);
    lastReplyNanos = System.nanoTime();
    replied = true;
  }

  private void retryAfterFailure() {
    channel = null;
    if (failureCount < IMMEDIATE_RETRY_COUNT) {
      failureCount++;
      connect();
    }
  }
}
