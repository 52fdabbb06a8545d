package dev.tenure.node.gateway;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One I/O thread: its connections, their timeouts, and its two channels to the core loop.
 *
 * <p>Invariant: input that the core loop has not taken yet is bounded, because connections stop
 * reading until the loop has caught up.
 *
 * <p>Thread: the I/O thread, except for {@link #fromCore} and {@link #shutDown}.
 */
final class IoWorker {
  private static final Logger LOG = LoggerFactory.getLogger(IoWorker.class);
  private static final long SWEEP_INTERVAL_MILLIS = 500;
  private static final long SHUTDOWN_STEP_MILLIS = 30;
  private static final int SHUTDOWN_STEP_COUNT = 100;
  private static final int MIN_SHUTDOWN_BATCH = 4;
  private static final long MAX_QUEUED_INPUT_BYTES = 8 << 20;

  /** The core loop is asked for a progress report after this much input. */
  private static final long REPORT_INTERVAL_BYTES = MAX_QUEUED_INPUT_BYTES / 8;

  final BatchChannel toCore;
  final BatchChannel fromCore;
  final FlushScheduler flushes;

  private final GatewayContext context;
  private final EventExecutor executor;
  private final Set<ClientConnection> connections = new HashSet<>();
  private final List<ClientConnection> throttled = new ArrayList<>();
  private @Nullable CompletableFuture<Boolean> shutdown;
  private boolean isSweepScheduled;
  private long queuedInputBytes;
  private long unreportedInputBytes;
  private long publishedOutputBytes;

  IoWorker(GatewayContext context, EventExecutor executor) {
    this.context = context;
    this.executor = executor;
    toCore = new BatchChannel(executor, context.loop, context.loop::fail);
    fromCore = new BatchChannel(context.loop::deferFlush, executor, this::closeConnections);
    flushes = new FlushScheduler(executor);
  }

  /** It is not known whose output the failed call held, and no client may miss a frame silently. */
  private void closeConnections(Throwable cause) {
    LOG.error("Closing {} client connections after an unexpected error", connections.size(), cause);
    List.copyOf(connections).forEach(ClientConnection::close);
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);
    context.connectionCount.incrementAndGet();
    scheduleSweep();
    if (shutdown != null) {
      executor.execute(connection::shutDown);
    }
  }

  void removeConnection(ClientConnection connection) {
    if (connections.remove(connection)) {
      context.connectionCount.decrementAndGet();
    }
    if (shutdown != null && connections.isEmpty()) {
      shutdown.complete(true);
    }
  }

  /** Accounts for input that {@code source} has read, most of which goes to the core loop. */
  void countInput(ClientConnection source, int byteCount) {
    queuedInputBytes += byteCount;
    unreportedInputBytes += byteCount;
    if (unreportedInputBytes >= REPORT_INTERVAL_BYTES) {
      long takenBytes = unreportedInputBytes;
      unreportedInputBytes = 0;
      toCore.add(() -> fromCore.add(() -> handleInputTaken(takenBytes)));
    }
    if (queuedInputBytes > MAX_QUEUED_INPUT_BYTES) {
      source.setPaused(ClientConnection.PauseReason.CORE_LOOP_BEHIND, true);
      throttled.add(source);
    }
  }

  private void handleInputTaken(long byteCount) {
    queuedInputBytes -= byteCount;
    if (queuedInputBytes <= MAX_QUEUED_INPUT_BYTES / 2) {
      List<ClientConnection> resumed = List.copyOf(throttled);
      throttled.clear();
      for (ClientConnection connection : resumed) {
        connection.setPaused(ClientConnection.PauseReason.CORE_LOOP_BEHIND, false);
      }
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
    isSweepScheduled = false;
    if (!connections.isEmpty()) {
      scheduleSweep();
    }
    boolean isOutputOverLimit = context.unwrittenOutputBytes.get() > context.maxBufferedBytes;
    long outputBytes = 0;
    for (ClientConnection connection : connections.toArray(ClientConnection[]::new)) {
      connection.checkTimeouts(SWEEP_INTERVAL_MILLIS, isOutputOverLimit);
      outputBytes += connection.getUnwrittenBytes();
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

  /** Spreads the reconnects, which would otherwise stall the other nodes, over up to 3 s. */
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
