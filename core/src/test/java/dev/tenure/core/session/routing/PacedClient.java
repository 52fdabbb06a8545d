package dev.tenure.core.session.routing;

import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;

/** Writes in an open loop, resends after a Retry, and sheds the writes that it may not send. */
final class PacedClient {
  private static final byte[] PAYLOAD = new byte[100];

  final FakeClient socket;
  long windowSize = Limits.MAX_UNCONFIRMED_SENDS;
  long shedCount;
  long measuredCount;
  Duration maxLatency = Duration.ZERO;

  private final FakeFleet fleet;
  private final long intervalNanos;
  private final boolean obeysWindow;
  private final ArrayDeque<Long> unconfirmedNanos = new ArrayDeque<>();
  private int handledFrameCount;
  private long confirmedThrough;
  private long sentThrough;
  private long resumeNanos;

  PacedClient(FakeNode gateway, int writesPerSecond, boolean obeysWindow) {
    this(
        gateway.fleet,
        FakeClient.openFramed(gateway, "client-" + writesPerSecond),
        writesPerSecond,
        obeysWindow);
  }

  PacedClient(FakeFleet fleet, FakeClient socket, int writesPerSecond, boolean obeysWindow) {
    this.fleet = fleet;
    this.intervalNanos = 1_000_000_000 / writesPerSecond;
    this.obeysWindow = obeysWindow;
    this.socket = socket;
    fleet.defer(this::runStep);
  }

  void resetMeasurement() {
    measuredCount = 0;
    maxLatency = Duration.ZERO;
  }

  private void runStep() {
    fleet.schedule(intervalNanos, this::runStep);
    long nowNanos = fleet.getMonotonicNanos();
    while (handledFrameCount < socket.frames.size()) {
      handleFrame(socket.frames.get(handledFrameCount++), nowNanos);
    }
    boolean isPaused = nowNanos < resumeNanos;
    if (isPaused || unconfirmedNanos.size() >= windowSize) {
      shedCount++;
    } else {
      unconfirmedNanos.add(nowNanos);
    }
    while (!isPaused
        && socket.isReading
        && sentThrough < confirmedThrough + unconfirmedNanos.size()) {
      socket.session.handleFrame(new ClientFrame.Send(++sentThrough, confirmedThrough, PAYLOAD));
    }
  }

  private void handleFrame(ServerFrame frame, long nowNanos) {
    switch (frame) {
      case ServerFrame.Confirm confirm when confirm.number() > confirmedThrough -> {
        confirmedThrough++;
        measuredCount++;
        Duration latency = Duration.ofNanos(nowNanos - unconfirmedNanos.remove());
        maxLatency = latency.compareTo(maxLatency) > 0 ? latency : maxLatency;
      }
      case ServerFrame.Retry retry -> {
        sentThrough = retry.fromNumber() - 1;
        resumeNanos = nowNanos + Duration.ofMillis(retry.retryAfterMillis()).toNanos();
      }
      case ServerFrame.Window(long size, long _) when obeysWindow -> windowSize = size;
      default -> {}
    }
  }
}
