package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** When a slow bucket request is sent a second time. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BucketHedgeTest {
  private static final int READ_COUNT = 2000;

  private final World world = new World(1, null);
  private final BucketFaults faults = new BucketFaults();
  private final TrafficCounts traffic = new TrafficCounts();
  private final SimulatedProcess process = new SimulatedProcess(world, "node");
  private final SimulatedBucket bucket =
      new SimulatedBucket(world, new BucketStore(world), process, faults, traffic);
  private final BucketClient client;

  BucketHedgeTest(boolean hasOwnLimiter) {
    var limiter = new RequestLimiter(bucket, process.getMonotonicNanos());
    client =
        hasOwnLimiter
            ? new BucketClient(bucket, process, world.getRandom(), 64, BucketClient.Urgency.HEDGED)
            : new BucketClient.Factory(limiter, process, world.getRandom())
                .createClient(bucket, Priority.FOREGROUND, 64);
  }

  @Test
  void repeatsFewRequestsIfAllAreSlow() {
    faults.addedOneWayNanos = Duration.ofMillis(100).toNanos();

    for (int count = 0; count < READ_COUNT; count++) {
      readKey(() -> {});
    }

    assertThat(traffic.getBucketRequestCounts().get("GET key")).isLessThan(READ_COUNT * 5L / 4);
  }

  @Test
  void repeatsEverySlowRequestWhileThatIsQuicker() {
    for (int count = 0; count < READ_COUNT; count++) {
      long startNanos = world.getNowNanos();
      faults.addedOneWayNanos = Duration.ofMillis(500).toNanos();

      readKey(() -> faults.addedOneWayNanos = 0);

      assertThat(Duration.ofNanos(world.getNowNanos() - startNanos))
          .isLessThan(Duration.ofMillis(100));
    }
  }

  private void readKey(Runnable onSent) {
    var isAnswered = new AtomicBoolean();
    client.get("key", _ -> isAnswered.set(true));
    onSent.run();
    world.getQueue().runUntil(isAnswered::get, Duration.ofMinutes(1).toNanos());
    assertThat(isAnswered).isTrue();
  }
}
