package dev.tenure.simulation.port;

import dev.tenure.core.port.Cancellable;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all parts of one simulation share: time, the seeded random source, counters and a trace. */
public final class World {
  /** The wall clock at virtual time 0. */
  public static final long START_WALL_MILLIS = 1_800_000_000_000L;

  private final EventQueue queue = new EventQueue();
  private final SplittableRandom random;
  private final @Nullable PrintStream traceOutput;
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private long digest;
  private @Nullable Long turnDispatchNanos;

  public World(long seed, @Nullable PrintStream traceOutput) {
    this.random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  public EventQueue getQueue() {
    return queue;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns when the loop released the running turn, or the current time outside a turn. */
  public long getDispatchNanos() {
    return turnDispatchNanos == null ? getNowNanos() : turnDispatchNanos;
  }

  void runTurn(long dispatchNanos, Runnable turn) {
    Long outerNanos = turnDispatchNanos;
    turnDispatchNanos = dispatchNanos;
    try {
      turn.run();
    } finally {
      turnDispatchNanos = outerNanos;
    }
  }

  public long getNowNanos() {
    return queue.getNowNanos();
  }

  public long getWallMillis() {
    return START_WALL_MILLIS + queue.getNowNanos() / 1_000_000;
  }

  public Cancellable schedule(long delayNanos, Runnable task) {
    return queue.schedule(delayNanos, task);
  }

  public boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws a duration whose logarithm is uniform, so that every order of magnitude occurs. */
  public long drawNanos(double minMillis, double maxMillis) {
    return (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void countEvent(Object source, String eventName) {
    eventCounts.merge(eventName, 1L, Long::sum);
    trace(source, () -> "event " + eventName);
  }

  public Map<String, Long> getEventCounts() {
    return Collections.unmodifiableMap(eventCounts);
  }

  /** Mixes the time and the bytes of a frame, a disk write or a bucket write into the digest. */
  public void addToDigest(byte[] bytes) {
    digest = (digest * 1_000_003 + getNowNanos()) * 31 + Arrays.hashCode(bytes);
  }

  /** Returns a hash of all I/O so far. Two runs of one seed have the same. */
  public long getDigest() {
    return digest;
  }

  /** Prints a line if tracing is on. {@code message} must not change the simulation. */
  public void trace(Object source, Supplier<String> message) {
    if (traceOutput != null) {
      traceOutput.printf(
          Locale.ROOT, "%11.6f %-10s %s%n", getNowNanos() / 1e9, source, message.get());
    }
  }
}
