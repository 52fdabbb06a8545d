package dev.tenure.node.gateway;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.ObjectHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one thread, which is an HTTP thread or a shard, and their timeouts.
 *
 * <p>Thread: that thread, except for {@link #shutDown}.
 */
final class IoWorker {

  private static final long SWEEP_INTERVAL_MILLIS = 500;
  private static final int CONNECTIONS_PER_SLICE = 256;
  private static final long SHUTDOWN_STEP_MILLIS = 10;
  private static final int SHUTDOWN_STEP_COUNT = 100;
  private static final int MIN_SHUTDOWN_BATCH = 4;

  private final GatewayContext context;
  final EventLoop executor;

  /** With open addressing, so that a copy reads one array. */
  private final Set<ClientConnection> connections = new ObjectHashSet<>();

  private @Nullable CompletableFuture<Boolean> shutdown;
  private boolean isSweepScheduled;

  private long publishedOutputBytes;

  IoWorker(GatewayContext context, EventLoop executor) {
    this.context = context;

    this.executor = executor;
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);

    scheduleSweep();
    if (shutdown != null) {
      executor.execute(connection::shutDown);
    }
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
    if (shutdown != null && connections.isEmpty()) {
      shutdown.complete(true);
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      var _ = executor.schedule(this::sweep, SWEEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Applies every connection's timeouts, which is cheaper than a timer for each message. */
  private void sweep() {
    sweepSlice(connections.toArray(ClientConnection[]::new), 0, 0);
  }

  private void sweepSlice(ClientConnection[] swept, int startIndex, long earlierOutputBytes) {
    boolean isOutputOverLimit = context.memory.isOutputCongested();
    int endIndex = Math.min(swept.length, startIndex + CONNECTIONS_PER_SLICE);
    long sliceOutputBytes = 0;
    for (int index = startIndex; index < endIndex; index++) {
      // One that has left may belong to another thread.
      if (connections.contains(swept[index])) {
        swept[index].checkTimeouts(SWEEP_INTERVAL_MILLIS, isOutputOverLimit);
        sliceOutputBytes += swept[index].getUnwrittenBytes();
      }
    }
    long outputBytes = earlierOutputBytes + sliceOutputBytes;
    if (endIndex < swept.length) {
      // A timer, unlike a task, runs only after the thread has polled its sockets again.
      var _ =
          executor.schedule(
              () -> sweepSlice(swept, endIndex, outputBytes), 1, TimeUnit.NANOSECONDS);
      return;
    }
    isSweepScheduled = false;
    if (!connections.isEmpty() || outputBytes > 0) {
      scheduleSweep();
    }
    context.unwrittenOutputBytes.addAndGet(outputBytes - publishedOutputBytes);
    publishedOutputBytes = outputBytes;
  }

  /** Asks every connection to finish. The result completes when none is left. */
  CompletableFuture<Boolean> shutDown() {
    var result = new CompletableFuture<Boolean>();
    executor.execute(
        () -> {
          shutdown = result;
          shutDownGradually(
              List.copyOf(connections),
              Math.max(MIN_SHUTDOWN_BATCH, Math.ceilDiv(connections.size(), SHUTDOWN_STEP_COUNT)));
          if (connections.isEmpty()) {
            result.complete(true);
          }
        });
    return result;
  }

  /** Spreads the reconnects, which would otherwise stall the other nodes, over up to 1 s. */
  private void shutDownGradually(List<ClientConnection> remaining, int batchSize) {
    remaining.stream()
        .limit(batchSize)
        .filter(connections::contains)
        .forEach(ClientConnection::shutDown);
    if (remaining.size() > batchSize) {
      var _ =
          executor.schedule(
              () -> shutDownGradually(remaining.subList(batchSize, remaining.size()), batchSize),
              SHUTDOWN_STEP_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
