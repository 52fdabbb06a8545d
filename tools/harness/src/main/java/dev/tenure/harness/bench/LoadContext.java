package dev.tenure.harness.bench;

import dev.tenure.client.transport.Link;
import dev.tenure.client.transport.NodeOrder;
import dev.tenure.client.transport.TransportOptions;
import dev.tenure.harness.socket.DirectSockets;
import dev.tenure.harness.socket.EntryLinks;
import dev.tenure.harness.socket.PollClock;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The state that all sockets of one generator thread share: event loop, random source, measurement
 * window and statistics.
 *
 * <p>Thread: that generator thread.
 */
final class LoadContext {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private static final int MAX_SOCKETS_PER_STEP = 16;
  private static final int SOCKETS_PER_WRITE = 2;

  /** While sockets are ready, the others are polled this often. */
  private static final long BUSY_POLL_NANOS = 200_000;

  /** The scheduled time of a write that prepares a board, and is never measured. */
  static final long UNSCHEDULED = Long.MIN_VALUE;

  final ManualIoEventLoop eventLoop;
  final LoadStatistics statistics = new LoadStatistics();
  final Set<Participant> openParticipants = new LinkedHashSet<>();
  final Supplier<List<URI>> nodeUrls;
  final SplittableRandom random;
  final LoadOptions options;

  /** Unanswered writes of this thread. */
  int pendingWriteCount;

  /** Scheduled writes since the event loop last ran. */
  int unservedWriteCount;

  /** Rises with every answer, so that a wait can tell slow progress from none. */
  long progressCount;

  String lastDisconnectReason = "none";

  private final PollClock pollClock = new PollClock();
  private final @Nullable DirectSockets directSockets;
  private final Link.Factory linkFactory;
  private final Histogram confirmLatencies = statistics.getHistogram(LoadStatistics.CONFIRM);
  private final Histogram seenLatencies = statistics.getHistogram(LoadStatistics.SEEN);
  private final Histogram epochChangeLatencies =
      statistics.getHistogram(LoadStatistics.EPOCH_CHANGE);
  private final Histogram sendLags = statistics.getHistogram(LoadStatistics.SEND_LAG);
  private final Histogram readLags = statistics.getHistogram(LoadStatistics.READ_LAG);
  private final Histogram seenReadLags = statistics.getHistogram(LoadStatistics.SEEN_READ_LAG);

  // Not from the seed: a second run on the same boards must not repeat the ids of the first.
  private long nextShapeId = ThreadLocalRandom.current().nextLong(ShapePayloads.ID_LIMIT / 2);
  private long measurementStartNanos = Long.MAX_VALUE;
  private long measurementEndNanos = Long.MAX_VALUE;

  LoadContext(LoadOptions options, Supplier<List<URI>> nodeUrls, SplittableRandom random) {
    this.directSockets = options.usesDirectSockets ? new DirectSockets(pollClock) : null;
    Link.Factory socketFactory =
        directSockets != null
            ? directSockets
            : Link.createChannelFactory(options.createSslContext());
    this.linkFactory = options.usesPlainSockets ? new EntryLinks(socketFactory) : socketFactory;
    this.eventLoop =
        new ManualIoEventLoop(
            null,
            options.usesDirectSockets ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.options = options;
    this.nodeUrls = nodeUrls;
    this.random = random;
  }

  TransportOptions createTransportOptions(Board board) {
    return new TransportOptions(
        () -> listEntryUrls(board),
        () -> options.token,
        TransportOptions.DEFAULT_SILENCE_TIMEOUT,
        linkFactory,
        options.movesToOwner,
        options.entersAtRandom ? NodeOrder.RANDOM : NodeOrder.HASHED);
  }

  /** Relays do not forward, so all sockets of a board enter at the same one. */
  List<URI> listEntryUrls(Board board) {
    List<URI> urls = nodeUrls.get();
    return options.usesRelays
        ? List.of(urls.get(Math.floorMod(Digests.mix(board.getName().hashCode()), urls.size())))
        : urls;
  }

  /**
   * Runs tasks and serves sockets, and waits up to {@code waitNanos} if there is no work.
   *
   * @return whether some sockets that are known to be ready remain
   */
  boolean runEventLoop(long waitNanos) {
    // A thread that is behind must read as fast as it sends, or its sockets take nodes for silent.
    int socketCount = MAX_SOCKETS_PER_STEP + SOCKETS_PER_WRITE * unservedWriteCount;
    unservedWriteCount = 0;
    eventLoop.runNonBlockingTasks(0);
    long nowNanos = System.nanoTime();
    boolean isBusy = directSockets != null && directSockets.hasReadySockets();
    if (!isBusy || nowNanos - pollClock.getPollStartNanos() >= BUSY_POLL_NANOS) {
      pollClock.beginPoll(nowNanos);
      var _ = waitNanos > 0 && !isBusy ? eventLoop.run(waitNanos) : eventLoop.runNow();
    }
    return directSockets != null && directSockets.serveReadySockets(socketCount);
  }

  void scheduleTask(long delayMillis, Runnable task) {
    var _ = eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  long createShapeId() {
    return nextShapeId++;
  }

  /** Returns a value from a log-normal distribution, limited to the given range. */
  int drawLogNormal(double median, double sigma, int minimum, int maximum) {
    return Math.clamp((long) (median * Math.exp(sigma * random.nextGaussian())), minimum, maximum);
  }

  void setMeasurementWindow(long startNanos, long endNanos) {
    measurementStartNanos = startNanos;
    measurementEndNanos = endNanos;
  }

  /** Returns a negative number before the fault of {@code --fault-at}, and without one. */
  long getMicrosSinceFault(long nanos) {
    return options.faultOffset == null || measurementStartNanos == Long.MAX_VALUE
        ? -1
        : Math.floorDiv(nanos - measurementStartNanos - options.faultOffset.toNanos(), 1000);
  }

  /** Returns the multiple of {@code --rate} that applies at {@code nanos}. */
  int getRateFactor(long nanos) {
    return isMeasured(nanos) ? options.surge.getFactorAt(nanos - measurementStartNanos) : 1;
  }

  void recordSendLag(long scheduledNanos, long nowNanos) {
    if (isMeasured(scheduledNanos)) {
      recordLag(
          sendLags, statistics.maxSendLagMicrosBySecond, scheduledNanos, nowNanos - scheduledNanos);
    }
  }

  private void recordLag(
      Histogram lags, Map<Integer, Long> maxBySecond, long scheduledNanos, long lagNanos) {
    int second = (int) ((scheduledNanos - measurementStartNanos) / NANOS_PER_SECOND);
    lags.recordValue(toMicros(lagNanos));
    maxBySecond.merge(second, toMicros(lagNanos), Math::max);
  }

  /** Records a confirmation or a failure. A failure's latency counts, so it hides no stall. */
  void recordAnswer(
      long scheduledNanos, boolean confirmed, @Nullable Histogram ownerLatencies, Board board) {
    long nowNanos = System.nanoTime();
    statistics.increment(confirmed ? Counter.CONFIRMED_WRITES : Counter.FAILED_WRITES);
    if (confirmed && isMeasured(nowNanos)) {
      statistics.increment(Counter.MEASURED_WRITES);
    }
    if (isMeasured(scheduledNanos)) {
      long latencyMicros = toMicros(nowNanos - scheduledNanos);
      long offsetNanos = scheduledNanos - measurementStartNanos;
      confirmLatencies.recordValue(latencyMicros);
      // A closed loop waits inside its polls, which would count as lag.
      if (confirmed && !options.isClosedLoop()) {
        long lagNanos = nowNanos - Math.max(scheduledNanos, pollClock.getReadArrivalNanos());
        recordLag(readLags, statistics.maxReadLagMicrosBySecond, scheduledNanos, lagNanos);
      }
      if (ownerLatencies != null) {
        ownerLatencies.recordValue(latencyMicros);
      }
      if (options.faultOffset != null) {
        statistics
            .getHistogram(
                getMicrosSinceFault(nowNanos) < 0
                    ? LoadStatistics.BEFORE_FAULT
                    : LoadStatistics.AFTER_FAULT_PREFIX + board.failover.getOwner())
            .recordValue(latencyMicros);
      }
      statistics
          .getLatenciesOfSecond((int) (offsetNanos / NANOS_PER_SECOND))
          .recordValue(latencyMicros);
      if (latencyMicros > statistics.slowestWrite.latencyMicros()) {
        statistics.slowestWrite =
            new LoadStatistics.SlowestWrite(
                latencyMicros, offsetNanos / 1_000_000, board.getName());
      }
    }
  }

  void recordEpochChange(long scheduledNanos) {
    statistics.increment(Counter.EPOCH_CHANGES);
    if (isMeasured(scheduledNanos)) {
      epochChangeLatencies.recordValue(toMicros(System.nanoTime() - scheduledNanos));
    }
  }

  void recordSeen(long scheduledNanos) {
    if (isMeasured(scheduledNanos)) {
      long nowNanos = System.nanoTime();
      seenLatencies.recordValue(toMicros(nowNanos - scheduledNanos));
      if (!options.isClosedLoop()) {
        seenReadLags.recordValue(
            toMicros(nowNanos - Math.max(scheduledNanos, pollClock.getReadArrivalNanos())));
      }
    }
  }

  void recordLatency(String histogramName, long startNanos) {
    if (isMeasured(startNanos)) {
      statistics.getHistogram(histogramName).recordValue(toMicros(System.nanoTime() - startNanos));
    }
  }

  boolean isMeasured(long nanos) {
    return nanos >= measurementStartNanos && nanos < measurementEndNanos;
  }

  private static long toMicros(long nanos) {
    return Math.max(0, nanos / 1000);
  }
}
