package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.simulation.overload.OverloadModel;
import dev.tenure.simulation.overload.OverloadRun;
import dev.tenure.simulation.overload.OverloadRun.Scenario;
import dev.tenure.simulation.overload.PhaseResult;
import dev.tenure.simulation.port.BucketUsage.Count;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a fleet sends to a bucket with a capacity, in and after an outage that costs it a node. */
class OutageEndScenarioTest {
  private static PhaseResult steadyState;
  private static PhaseResult outage;
  private static PhaseResult recovery;

  @BeforeAll
  static void runOutage() {
    List<PhaseResult> results = runOutageWithSeed(1);
    steadyState = results.get(0);
    outage = results.get(1);
    recovery = results.get(2);
  }

  private static List<PhaseResult> runOutageWithSeed(long seed) {
    return new OverloadRun(new OverloadModel(4, 667, 1), seed)
        .run(Scenario.OUTAGE, Duration.ofSeconds(60), Duration.ofSeconds(40));
  }

  @Test
  void sendsNoMoreInTheOutageThanInSteadyState() {
    Count steady = steadyState.sumUsage("");
    Count failed = outage.sumUsage("");

    // The outage lasts twice as long.
    assertThat(failed.requestCount()).isLessThan(2 * steady.requestCount());
    assertThat(failed.byteCount()).isLessThan(steady.byteCount());
  }

  @Test
  void shipsTheBacklogBesideTheRecovery() {
    long backlogBytes = outage.intervals().getLast().backlogBytes();

    assertThat(recovery.intervals().get(3).backlogBytes()).isLessThan(backlogBytes / 10);
  }

  @Test
  void recoversWithoutOverflowingTheQueueOfTheStore() {
    assertThat(recovery.getEventCount("simulated_queue_timeout"))
        .as("the requests that the store dropped")
        .isLessThan(50);
  }

  /** With this seed, the recoverer's first read succeeds over 0.5 s after its first write. */
  @Test
  void oneNodeRecoversTheBacklogIfWritesReturnBeforeReads() {
    assertThat(runOutageWithSeed(28).getLast().getEventCount("recovery_started")).isOne();
  }

  /** No node is lost, so only the backlog loads the store. */
  @Test
  void shipsTheBacklogWithoutOverflowingTheQueueOfTheStore() {
    PhaseResult result =
        new OverloadRun(new OverloadModel(4, 667, 1), 1)
            .run(Scenario.BACKLOG, Duration.ofSeconds(30), Duration.ofSeconds(15))
            .getLast();

    assertThat(result.intervals().getLast().backlogBytes()).isLessThan(10_000_000);
    assertThat(result.getEventCount("simulated_queue_timeout")).isLessThan(50);
  }

  @Test
  void keepsInheritedTailsOutOfTheHeads() {
    Count heads = recovery.sumUsage("PUT heads");

    assertThat(recovery.getEventCount("trailing_claim")).isGreaterThan(500);
    assertThat(heads.byteCount() / heads.requestCount()).isLessThan(10_000);
  }
}
