package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.simulation.overload.OverloadModel;
import dev.tenure.simulation.overload.OverloadRun;
import dev.tenure.simulation.overload.OverloadRun.Scenario;
import dev.tenure.simulation.overload.PhaseResult;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds, in simulated time, each recovery of a small fleet on a bucket with a capacity. */
class CongestedRecoveryTest {
  private static final OverloadModel MODEL = new OverloadModel(6, 250, 1);
  private static final long SEED = Long.getLong("tenure.simulation.seed", 1);

  @ParameterizedTest
  @CsvSource({
    "RESTART, 6, 14, 5, 13",
    "ZONE, 2, 7, 1, 9",
    "OUTAGE, 1, 10, 6, 7",
    "CREATION, 0, 36, 24, 14"
  })
  void recoversWithoutLoadOfItsOwn(
      Scenario scenario,
      int revocationCount,
      double maxSlowestSeconds,
      double maxMedianSeconds,
      double maxRequestsPerBoard) {
    PhaseResult recovery =
        new OverloadRun(MODEL, SEED)
            .run(scenario, Duration.ofSeconds(120), Duration.ofSeconds(40))
            .getLast();

    String report = recovery.formatReport();
    assertThat(recovery.getSlowestSeconds()).as(report).isLessThan(maxSlowestSeconds);
    assertThat(recovery.firstWrites().getSeconds(0.5)).as(report).isLessThan(maxMedianSeconds);
    assertThat(recovery.otherWrites().getSeconds(0.99)).as(report).isLessThan(0.12);
    assertThat(recovery.getEventCount("node_withdrawn")).as(report).isZero();
    assertThat(recovery.getEventCount("lease_revoked")).as(report).isEqualTo(revocationCount);
    assertThat((double) recovery.sumUsage("").requestCount() / MODEL.getBoardCount())
        .as(report)
        .isLessThan(maxRequestsPerBoard);
    assertThat(recovery.sumUsage("probe").byteCount())
        .as(report)
        .isLessThan(recovery.sumUsage("").byteCount() / 100);
  }
}
