package dev.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tenure.core.CoreNode;
import dev.tenure.node.clock.ClockLag;
import dev.tenure.node.clock.ClockLagRecorder;
import dev.tenure.node.clock.ClockSurvey;
import dev.tenure.node.clock.NodeClock;
import dev.tenure.node.clock.StoreClock;
import dev.tenure.simulation.SimulatedCluster;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;

/** The survey of a node on a simulated network, which only this module can combine. */
class ClockSurveyTest {
  @Test
  void outvotesTheStoreAsSoonAsASecondNodeRuns() {
    var cluster = SimulatedCluster.startNodes(1, 1);
    NodeClock clock = startSurvey(cluster.getNodes().getFirst());
    Runnable resume = cluster.getNodes().getFirst().suspend(false);
    SimulatedNode second = cluster.getFleet().addNode("zone-1");
    cluster.runFor(Duration.ofMillis(300));
    startSurvey(second);

    resume.run();
    cluster.runFor(Duration.ofMillis(50));

    assertThat(clock.getWallMillis())
        .isCloseTo(System.currentTimeMillis(), within(Duration.ofDays(1).toMillis()));
  }

  @Test
  void recordsTheLagOfStampsThatOutvoteTheStore() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    for (SimulatedNode node : cluster.getNodes()) {
      var recorder = new ClockLagRecorder(node.getCore().getContext(), startSurvey(node));
      node.getLoop().runTask(recorder::start);
    }

    cluster.runFor(Duration.ofSeconds(5));

    long nowMillis = System.currentTimeMillis();
    assertThat(cluster.getFleet().getBucket().listKeys(ClockLag.PREFIX))
        .map(key -> ClockLag.parseKey(key).orElseThrow())
        .isNotEmpty()
        .allSatisfy(
            lag ->
                assertThat(lag.limitCutMillis(nowMillis + Duration.ofDays(1).toMillis()))
                    .isLessThan(nowMillis));
  }

  private static NodeClock startSurvey(SimulatedNode node) {
    var store = new StoreClock();
    ZonedDateTime wrongDate = ZonedDateTime.now(ZoneOffset.UTC).plusDays(2);
    store.recordDate(
        DateTimeFormatter.RFC_1123_DATE_TIME.format(wrongDate), store.getMonotonicMillis());
    var clock = new NodeClock(store);
    CoreNode core = node.getCore();
    node.getLoop().runTask(new ClockSurvey(core.getContext(), core::getMembers, clock)::start);
    return clock;
  }
}
