package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.run.BlockCache;
import dev.tenure.core.storage.run.BucketBlockSource;
import dev.tenure.core.storage.run.CompactionJob;
import dev.tenure.core.storage.run.CompactionPolicy;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.RunFailure;
import dev.tenure.core.storage.run.RunLayout;
import dev.tenure.core.storage.run.RunProgress;
import dev.tenure.core.storage.run.RunRef;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.LayeredReader;
import dev.tenure.core.storage.state.LayeredScanner;
import dev.tenure.core.storage.state.LayeredState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A layered state whose flushes and merges run beside its writes and reads, on a bucket with faults
 * and a budget that is sometimes exhausted. Each answer must be that of a map, or a failure.
 */
class SortedRunScenarioTest {
  private static final RunLayout LAYOUT = new RunLayout(300, 2000);
  private static final MemoryPurpose PURPOSE = MemoryPurpose.LOAD;
  private static final int KEY_COUNT = 1500;
  private static final int FLUSH_BYTES = 2500;

  private final Set<String> events = new HashSet<>();

  @Test
  void matchesAReferenceMapUnderFaults() {
    for (long seed = 0; seed < Long.getLong("tenure.layerSeeds", 12); seed++) {
      new Scenario(seed).run();
    }
    assertThat(events)
        .contains(
            "full merge",
            "partial merge",
            "concurrent jobs",
            "resumed after a part",
            "job: cancelled",
            "job: Unavailable",
            "job: MemoryShortage",
            "job: Damaged",
            "read: Unavailable",
            "read: MemoryShortage",
            "read: Damaged");
  }

  @Test
  void reportsAPartWhoseKeyHasOtherBytes() {
    var scenario = new Scenario(1);
    scenario.applyOperation();
    scenario.state.freezeMemtable();
    scenario.store.put("taken.0", null, new byte[9]);
    var input = new Compactor.Input(scenario.state.getOlderLayers(), false);

    scenario.startJob(input, RunProgress.createEmpty("taken"));
    scenario.waitUntil(() -> events.contains("conflict: taken.0"));
  }

  private final class Scenario {
    private final long seed;
    private final World world;
    private final SplittableRandom random;
    private final SimulatedProcess process;
    private final BucketStore store;
    private final BucketFaults faults = new BucketFaults();
    private final BucketClient client;
    private final MemoryBudget budget = new MemoryBudget(32 << 20);
    private final Reservation otherWork = new Reservation(budget, PURPOSE);
    private final BlockCache cache = new BlockCache(budget, MemoryPurpose.STATE, 20_000);
    private final LayeredState state = new LayeredState(List.of());
    private final TreeMap<String, String> expected = new TreeMap<>();
    private final List<Layer> busyLayers = new ArrayList<>();
    private final List<CompactionJob> jobs = new ArrayList<>();
    private long sequence;
    private int runCount;

    Scenario(long seed) {
      this.seed = seed;
      world = new World(seed, null);
      random = world.getRandom();
      process = new SimulatedProcess(world, "node");
      store = new BucketStore(world);
      var bucket = new SimulatedBucket(world, store, process, faults, new TrafficCounts());
      var limiter = new RequestLimiter(bucket, process.getMonotonicNanos());
      client =
          new BucketClient.Factory(limiter, process, random)
              .createClient(bucket, Priority.FOREGROUND, 64);
    }

    void run() {
      for (int round = 0; round < 150; round++) {
        injectFault();
        for (int count = 0; count < 40; count++) {
          applyOperation();
        }
        startDueJobs();
        checkKey(drawKey());
        checkRange(drawKey(), 20);
        world.getQueue().runUntil(() -> false, world.drawNanos(5, 1500));
      }
      faults.clear();
      otherWork.release();
      waitUntil(busyLayers::isEmpty);
      assertThat(checkRange("", KEY_COUNT + 1)).isTrue();
      world.getQueue().runUntil(() -> false, Duration.ofMinutes(1).toNanos());
      assertThat(budget.getUsedBytes(PURPOSE)).as("seed %d", seed).isZero();
    }

    private void injectFault() {
      faults.clear();
      otherWork.release();
      faults.hasS3Latency = true;
      switch (random.nextInt(14)) {
        case 0 -> faults.outage = world.drawElement(List.of(BucketFaults.Outage.values()));
        case 1 -> faults.slowDownRate = 0.5;
        case 2 -> faults.errorPagePrefix = "runs/";
        case 3 -> otherWork.resizeTo(budget.getLimitBytes());
        case 4 -> jobs.forEach(CompactionJob::cancel);
        case 5, 6 -> {
          faults.appliedThenFailedRate = 0.3;
          faults.delayedApplyRate = 0.2;
          faults.spurious409Rate = 0.2;
        }
        default -> {}
      }
    }

    private void applyOperation() {
      var position = new Position(1, ++sequence);
      String key = drawKey();
      String text = Long.toString(random.nextLong(), Character.MAX_RADIX);
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      String current = expected.getOrDefault(key, "");
      int choice = random.nextInt(100);
      if (choice == 0) {
        String endKey = key.substring(0, key.length() - 1) + "9";
        state.apply(new Operation.DeleteRange(key, endKey), position);
        expected.subMap(key, endKey).clear();
      } else if (choice < 10) {
        state.apply(new Operation.Delete(key), position);
        expected.remove(key);
      } else if (choice < 30 && current.length() > text.length()) {
        state.apply(new Operation.Overwrite(key, 1, bytes), position);
        expected.put(key, current.charAt(0) + text + current.substring(1 + text.length()));
      } else if (choice < 60) {
        state.apply(new Operation.Append(key, bytes), position);
        expected.put(key, current + text);
      } else {
        state.apply(new Operation.Put(key, bytes), position);
        expected.put(key, text);
      }
    }

    private void startDueJobs() {
      if (state.getMemtableBytes() < FLUSH_BYTES) {
        return;
      }
      state.freezeMemtable();
      List<Layer> layers = state.getOlderLayers();
      int idleCount = (int) layers.stream().takeWhile(layer -> !busyLayers.contains(layer)).count();
      long stateBytes = expected.values().stream().mapToLong(value -> value.length() + 17L).sum();
      var flush = new Compactor.Input(layers.subList(0, 1), layers.size() == 1);
      Compactor.Input input =
          CompactionPolicy.DEFAULT.selectMerge(layers, idleCount, stateBytes).orElse(flush);
      if (input.layers().size() > 1) {
        events.add(input.includesOldest() ? "full merge" : "partial merge");
      }
      if (!busyLayers.isEmpty()) {
        events.add("concurrent jobs");
      }
      for (Compactor.Input job :
          input.layers().contains(layers.getFirst()) ? List.of(input) : List.of(input, flush)) {
        busyLayers.addAll(job.layers());
        startJob(job, RunProgress.createEmpty("runs/" + runCount++));
      }
    }

    private void startJob(Compactor.Input input, RunProgress progress) {
      if (progress.getPartCount() > 0) {
        events.add("resumed after a part");
      }
      RunSession session = openSession(BlockCache.NONE);
      var compactor = new Compactor(session, input, LAYOUT, progress);
      jobs.add(
          CompactionJob.start(
              process,
              new ConditionalWriter(client),
              session,
              compactor,
              result -> handleResult(input, result)));
    }

    private void handleResult(Compactor.Input input, CompactionJob.Result result) {
      switch (result) {
        case CompactionJob.Completed(var run) -> {
          run.map(RunRef::listPartKeys).orElse(List.of()).forEach(store::getBody);
          state.replaceLayers(input, run);
          busyLayers.removeAll(input.layers());
        }
        case CompactionJob.Suspended(RunProgress progress, RunFailure failure) -> {
          events.add(
              "job: " + (failure == null ? "cancelled" : failure.getClass().getSimpleName()));
          process.schedule(world.drawNanos(1, 500), () -> startJob(input, progress));
        }
        case CompactionJob.Conflicted(String key) -> {
          assertThat(key).as("seed %d", seed).doesNotStartWith("runs/");
          events.add("conflict: " + key);
        }
      }
    }

    private void checkKey(String key) {
      try (RunSession session = openSession(cache);
          var reader = new LayeredReader(state, session)) {
        if (runSteps(session, () -> reader.findKey(key))) {
          assertThat(decodeValue(reader.copyEntry()))
              .as("seed %d", seed)
              .isEqualTo(expected.get(key));
        }
      }
    }

    /** Returns whether no step has failed. */
    private boolean checkRange(String startKey, int maxCount) {
      try (RunSession session = openSession(cache);
          var scanner = new LayeredScanner(state, session, startKey, null, false)) {
        String key = expected.ceilingKey(startKey);
        for (int count = 0; count < maxCount; count++) {
          if (!runSteps(session, scanner::advance)) {
            return false;
          }
          Entry entry = scanner.copyEntry();
          assertThat(entry == null ? null : entry.key()).as("seed %d", seed).isEqualTo(key);
          if (key == null) {
            break;
          }
          assertThat(decodeValue(entry)).as("seed %d", seed).isEqualTo(expected.get(key));
          key = expected.higherKey(key);
        }
        return true;
      }
    }

    private boolean runSteps(RunSession session, Supplier<Step> call) {
      for (Step step = call.get(); step != Step.DONE; step = call.get()) {
        if (step == Step.FAILED) {
          events.add("read: " + session.getFailure().getClass().getSimpleName());
          return false;
        }
        if (step == Step.MISS) {
          var isFetched = new AtomicBoolean();
          session.whenFetched(() -> isFetched.set(true));
          waitUntil(isFetched::get);
        }
      }
      return true;
    }

    private void waitUntil(BooleanSupplier condition) {
      assertThat(world.getQueue().runUntil(condition, Duration.ofMinutes(5).toNanos()))
          .as("seed %d", seed)
          .isTrue();
    }

    private RunSession openSession(BlockCache sessionCache) {
      return new RunSession(new BucketBlockSource(client, process), sessionCache, budget, PURPOSE);
    }

    private String drawKey() {
      return "%04d".formatted(random.nextInt(1 + random.nextInt(KEY_COUNT)));
    }

    private static @Nullable String decodeValue(@Nullable Entry entry) {
      return entry == null ? null : new String(entry.value(), StandardCharsets.UTF_8);
    }
  }
}
