package dev.tenure.harness.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * What one generator thread measured, or the sum of several. Histograms hold microseconds.
 *
 * <p>Thread: one at a time.
 */
public final class LoadStatistics {
  static final String CONFIRM = "confirm";
  static final String SEEN = "seen";
  static final String OPEN = "open";

  /** The latency of each writer's first write in a new epoch: the stall of a board that moved. */
  static final String EPOCH_CHANGE = "epochChange";

  /** From a visitor's connection attempt until it has the state. */
  static final String JOIN = "join";

  /** From the end of a participant's time offline until it has the missed changes. */
  static final String REJOIN = "rejoin";

  /** From the closing of a participant's socket until a new client has the state. */
  static final String RELOAD = "reload";

  /** The confirmations that arrived before the fault of {@code --fault-at}. */
  static final String BEFORE_FAULT = "beforeFault";

  /** The prefix of the histogram of the later ones, by their board's owner before the fault. */
  static final String AFTER_FAULT_PREFIX = "afterFault/";

  static final String SEND_LAG = "sendLag";

  /** An upper bound of the time from a confirmation's arrival until the generator has read it. */
  static final String READ_LAG = "readLag";

  /** The same for another participant's change. */
  static final String SEEN_READ_LAG = "seenReadLag";

  /** The prefix of the histogram of the boards that one node owned first. */
  static final String OWNER_PREFIX = "owner/";

  private static final int MAX_DESCRIPTIONS = 20;

  /** The measured write with the highest latency. */
  record SlowestWrite(long latencyMicros, long scheduledMillis, String board) {}

  final Map<Counter, long[]> counters = new EnumMap<>(Counter.class);
  final Map<String, Histogram> histograms = new TreeMap<>();

  /** By the second of the measurement in which the write was scheduled. */
  final List<Histogram> latenciesBySecond = new ArrayList<>();

  final Map<Integer, Long> maxSendLagMicrosBySecond = new TreeMap<>();
  final Map<Integer, Long> maxReadLagMicrosBySecond = new TreeMap<>();
  final List<String> violationDescriptions = new ArrayList<>();
  final List<BoardFailover> failovers = new ArrayList<>();
  SlowestWrite slowestWrite = new SlowestWrite(0, 0, "");

  LoadStatistics() {
    for (Counter counter : Counter.values()) {
      counters.put(counter, new long[1]);
    }
  }

  /**
   * Returns the confirmation latencies of all boards whose first owner is not in {@code
   * ownerNames}.
   */
  public Histogram getLatenciesWithoutOwners(List<String> ownerNames) {
    return sumHistograms(OWNER_PREFIX, owner -> !ownerNames.contains(owner));
  }

  public Histogram getLatenciesBeforeFault() {
    return getHistogram(BEFORE_FAULT);
  }

  /** Returns the latencies of the boards whose owner before the fault matches {@code isOwner}. */
  public Histogram getLatenciesAfterFault(Predicate<String> isOwner) {
    return sumHistograms(AFTER_FAULT_PREFIX, isOwner);
  }

  public List<BoardFailover> getFailovers() {
    return List.copyOf(failovers);
  }

  private Histogram sumHistograms(String prefix, Predicate<String> isOwner) {
    var sum = new Histogram(3);
    histograms.forEach(
        (name, histogram) -> {
          if (name.startsWith(prefix) && isOwner.test(name.substring(prefix.length()))) {
            sum.add(histogram);
          }
        });
    return sum;
  }

  Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, _ -> new Histogram(3));
  }

  Histogram getLatenciesOfSecond(int second) {
    while (latenciesBySecond.size() <= second) {
      latenciesBySecond.add(new Histogram(2));
    }
    return latenciesBySecond.get(second);
  }

  void increment(Counter counter) {
    add(counter, 1);
  }

  void add(Counter counter, long amount) {
    getCell(counter)[0] += amount;
  }

  long getCount(Counter counter) {
    return getCell(counter)[0];
  }

  void recordViolation(String description) {
    increment(Counter.VIOLATIONS);
    addDescription(description);
  }

  void addAll(LoadStatistics other) {
    other.counters.forEach((counter, cell) -> add(counter, cell[0]));
    other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
    for (int second = 0; second < other.latenciesBySecond.size(); second++) {
      getLatenciesOfSecond(second).add(other.latenciesBySecond.get(second));
    }
    other.maxSendLagMicrosBySecond.forEach(
        (second, micros) -> maxSendLagMicrosBySecond.merge(second, micros, Math::max));
    other.maxReadLagMicrosBySecond.forEach(
        (second, micros) -> maxReadLagMicrosBySecond.merge(second, micros, Math::max));
    failovers.addAll(other.failovers);
    other.violationDescriptions.forEach(this::addDescription);
    if (other.slowestWrite.latencyMicros() > slowestWrite.latencyMicros()) {
      slowestWrite = other.slowestWrite;
    }
  }

  private long[] getCell(Counter counter) {
    return Objects.requireNonNull(counters.get(counter));
  }

  private void addDescription(String description) {
    if (violationDescriptions.size() < MAX_DESCRIPTIONS) {
      violationDescriptions.add(description);
    }
  }
}
