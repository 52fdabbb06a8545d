package dev.tenure.node.gateway;

import dev.tenure.node.loop.ThreadClass;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the kernel's buffers of the client connections within the memory that the process leaves.
 * Clients fill them without a call of the node, so they are measured instead of reserved. Beyond
 * the limit, the connections that have transferred nothing for the longest time are reset, and
 * those whose client reads come last. See journal/decisions/memory-by-construction.md.
 *
 * <p>Thread: one of its own. Any thread adds connections.
 */
final class SocketBufferGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SocketBufferGuard.class);

  /** A link of 10 Gbit/s fills 60 MiB in this time. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Far from the limit, a pause lasts this many times as long as the measurement before it. */
  private static final int RELAXED_PAUSE_FACTOR = 20;

  /** Sockets that hold no more, such as those with a few strokes in flight, are reset last. */
  private static final int SMALL_BUFFER_BYTES = 16 << 10;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** SO_MEMINFO of SOL_SOCKET, with the fields of sock_diag(7). */
  private static final RawUnixChannelOption MEMORY_INFO =
      new RawUnixChannelOption("SO_MEMINFO", 1, 55, 9 * Integer.BYTES);

  private static final int RECEIVED_BYTES_OFFSET = 0;
  private static final int QUEUED_BYTES_OFFSET = 5 * Integer.BYTES;

  /** A client that reads steadily opens its window at least this often. */
  private static final long MAX_READER_IDLE_MILLIS = 3_000;

  static final Comparator<Usage> RESET_ORDER =
      Comparator.comparing((Usage usage) -> usage.byteCount() <= SMALL_BUFFER_BYTES)
          .thenComparing(Usage::isBeingRead)
          .thenComparingLong(usage -> -usage.idleMillis());

  /** {@code isOutput} is false if most of the bytes are input, which has not been admitted yet. */
  record Usage(Channel socket, long byteCount, boolean isOutput, long idleMillis) {
    boolean isBeingRead() {
      return isOutput && idleMillis < MAX_READER_IDLE_MILLIS;
    }
  }

  private final Set<Channel> sockets = ConcurrentHashMap.newKeySet();
  private final LongSupplier machineBytes;
  private final LongSupplier limitBytes;
  private final Consumer<Channel> reset;
  private long nextWarningNanos = System.nanoTime();
  private volatile boolean isClosed;

  /**
   * Creates a guard that does nothing before {@link #start}.
   *
   * @param machineBytes a cheap upper bound, below which no socket is measured
   * @param reset closes a connection and discards its buffers
   */
  SocketBufferGuard(LongSupplier machineBytes, LongSupplier limitBytes, Consumer<Channel> reset) {
    this.machineBytes = machineBytes;
    this.limitBytes = limitBytes;
    this.reset = reset;
  }

  void start() {
    // It must not wait for a core behind the threads that fill the buffers.
    ThreadClass.LATENCY_CRITICAL.createThread("socket-buffers", this::run).start();
  }

  void addSocket(Channel socket) {
    if (socket instanceof EpollSocketChannel) {
      sockets.add(socket);
      var _ = socket.closeFuture().addListener(_ -> sockets.remove(socket));
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void run() {
    while (!isClosed) {
      long startNanos = System.nanoTime();
      boolean isNearLimit = enforceLimit();
      long relaxedNanos = RELAXED_PAUSE_FACTOR * (System.nanoTime() - startNanos);
      LockSupport.parkNanos(
          isNearLimit
              ? INTERVAL_NANOS
              : Math.clamp(relaxedNanos, INTERVAL_NANOS, 5 * INTERVAL_NANOS));
    }
  }

  /** Returns whether the buffers held more than a quarter of the limit. */
  boolean enforceLimit() {
    long upperBoundBytes = sockets.isEmpty() ? 0 : machineBytes.getAsLong();
    long maxBytes = upperBoundBytes == 0 ? 0 : limitBytes.getAsLong();
    if (upperBoundBytes <= maxBytes) {
      return false;
    }
    var usages = new ArrayList<Usage>();
    for (Channel socket : sockets) {
      Usage usage = measureSocket((EpollSocketChannel) socket);
      if (usage != null) {
        usages.add(usage);
      }
    }
    long usedBytes = usages.stream().mapToLong(Usage::byteCount).sum();
    if (usedBytes > maxBytes) {
      logExcess(usedBytes, maxBytes);
      resetIdlest(usages, usedBytes - maxBytes);
    }
    return usedBytes > maxBytes / 4;
  }

  private void resetIdlest(List<Usage> usages, long excessBytes) {
    usages.sort(RESET_ORDER);
    long freedBytes = 0;
    for (int index = 0; index < usages.size() && freedBytes < excessBytes; index++) {
      Usage usage = usages.get(index);
      freedBytes += usage.byteCount();
      sockets.remove(usage.socket());
      reset.accept(usage.socket());
    }
  }

  /** Returns null if the buffers of {@code socket} are empty. */
  private static @Nullable Usage measureSocket(EpollSocketChannel socket) {
    try {
      ByteBuffer info = socket.config().getOption(MEMORY_INFO).order(ByteOrder.nativeOrder());
      long receivedBytes = info.getInt(RECEIVED_BYTES_OFFSET);
      long queuedBytes = info.getInt(QUEUED_BYTES_OFFSET);
      if (receivedBytes + queuedBytes == 0) {
        return null;
      }
      EpollTcpInfo tcp = socket.tcpInfo();
      boolean isOutput = queuedBytes > receivedBytes;
      return new Usage(
          socket,
          receivedBytes + queuedBytes,
          isOutput,
          isOutput ? tcp.lastDataSent() : tcp.lastDataRecv());
    } catch (ChannelException _) {
      // Its own thread has closed it meanwhile.
      return null;
    }
  }

  private void logExcess(long usedBytes, long maxBytes) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "The kernel's socket buffers exceed the node's spare memory, so it resets the connections"
              + " that have stalled longest: usedBytes={}, limitBytes={}",
          usedBytes,
          maxBytes);
    }
  }
}
