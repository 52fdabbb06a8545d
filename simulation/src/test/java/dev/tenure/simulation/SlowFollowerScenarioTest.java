package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a commit waits for while one follower lags (R1). Durations are in virtual time. */
class SlowFollowerScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  /** A client adds up to 10 ms at random to each write, which a median must cancel out. */
  private static final int WRITE_COUNT = 1001;

  private static final double FAST_LATENCY_MILLIS = 0.1;

  /** A sync then takes at least 3 ms, and less than a tick. */
  private static final double SLOW_LATENCY_MILLIS = 60;

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);
  private final Volume thirdDisk =
      cluster.getFollowers(owner).getLast().getDirectory().getJournal();

  @BeforeEach
  void setFastLatencies() {
    cluster.getFleet().getNetwork().maxLatencyMillis = FAST_LATENCY_MILLIS;
    cluster
        .getNodes()
        .forEach(node -> node.getDirectory().getJournal().maxLatencyMillis = FAST_LATENCY_MILLIS);
  }

  @Test
  void commitsSkipTheTimeoutOfAThirdDiskThatWasLate() {
    Duration baseline = measureMedianWrite();

    thirdDisk.maxLatencyMillis = SLOW_LATENCY_MILLIS;

    assertThat(measureMedianWrite().minus(baseline)).isLessThan(Duration.ofMillis(1));
    cluster.checkFinalState();
  }

  @Test
  void commitsTakeOneRoundTripBesideAFollowerThatIsSlightlyFurther() {
    List<SimulatedNode> followers = cluster.getFollowers(owner);
    followers.forEach(follower -> delayFrames(follower, Duration.ofMillis(2)));
    Duration baseline = measureMedianWrite();

    delayFrames(followers.getLast(), Duration.ofNanos(2_600_000));

    assertThat(measureMedianWrite().minus(baseline)).isLessThan(Duration.ofNanos(500_000));
    cluster.checkFinalState();
  }

  @Test
  void commitsSendNoSeparateMarkOnceTheThirdDiskIsFastAgain() {
    thirdDisk.maxLatencyMillis = SLOW_LATENCY_MILLIS;
    assertThat(countAppendsPerWrite()).as("entries, offer and mark").isEqualTo(6);

    thirdDisk.maxLatencyMillis = FAST_LATENCY_MILLIS;

    assertThat(countAppendsPerWrite()).isEqualTo(2);
  }

  private void delayFrames(SimulatedNode node, Duration oneWayDelay) {
    var faults = new FrameFaults();
    faults.delayNanos = oneWayDelay.toNanos();
    cluster.getFleet().getNetwork().setFrameFaults(node.getIndex(), faults);
  }

  private long countAppendsPerWrite() {
    owner.getTraffic().resetCounts();
    var _ = measureMedianWrite();
    return owner.getTraffic().getCounts().getOrDefault("frames APPEND", 0L) / WRITE_COUNT;
  }

  private Duration measureMedianWrite() {
    return Stream.generate(this::measureWrite)
        .limit(WRITE_COUNT)
        .sorted()
        .toList()
        .get(WRITE_COUNT / 2);
  }

  private Duration measureWrite() {
    cluster.runFor(Duration.ofMillis(70));
    return cluster.measureDuration(() -> cluster.writeAndWaitForAck(OBJECT_ID, owner));
  }
}
