package dev.tenure.node.loop;

import static dev.tenure.node.loop.IterationPacer.INTERVAL_NANOS;
import static dev.tenure.node.loop.IterationPacer.computeLogIntervalNanos;
import static dev.tenure.node.loop.IterationPacer.computePoolIntervalNanos;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationPacerTest {
  private final IterationPacer pacer = new IterationPacer();
  private long nowNanos;

  @Test
  void sleepsOnlyWhileInputIsFrequent() {
    receiveInput(INTERVAL_NANOS / 20);
    assertThat(pacer.getSleepNanos(nowNanos + 1000, computePoolIntervalNanos(1, 0)))
        .isEqualTo(INTERVAL_NANOS - 1000);
    assertThat(pacer.getSleepNanos(nowNanos + 2 * INTERVAL_NANOS, computePoolIntervalNanos(1, 0)))
        .isZero();

    receiveInput(INTERVAL_NANOS);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(1, 0))).isZero();
  }

  @Test
  void sleepsLongerInAPoolWithMoreThreads() {
    receiveInput(INTERVAL_NANOS / 20);

    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(2, 0))).isEqualTo(200_000);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(4, 0))).isEqualTo(400_000);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(8, 0))).isEqualTo(600_000);
  }

  @Test
  void pacesTheLogOnlyBesideFourOrMoreShardThreads() {
    receiveInput(INTERVAL_NANOS / 20);

    assertThat(pacer.getSleepNanos(nowNanos, computeLogIntervalNanos(3, 0))).isZero();
    assertThat(pacer.getSleepNanos(nowNanos, computeLogIntervalNanos(4, 0))).isEqualTo(300_000);
  }

  @Test
  void lengthensIntervalsOfABusyNodeAsItsCpusSaturate() {
    assertThat(computePoolIntervalNanos(8, 0.75)).isEqualTo(600_000);
    assertThat(computePoolIntervalNanos(8, 0.8)).isEqualTo(1_290_000);
    assertThat(computePoolIntervalNanos(8, 1)).isEqualTo(1_980_000);
    assertThat(computeLogIntervalNanos(8, 0.75)).isEqualTo(300_000);
    assertThat(computeLogIntervalNanos(8, 1)).isEqualTo(990_000);
  }

  @Test
  void keepsIntervalsOfALightNodeWhoseCpusOtherProcessesSaturate() {
    assertThat(computePoolIntervalNanos(3, 1)).isEqualTo(300_000);
    assertThat(computeLogIntervalNanos(3, 1)).isZero();
  }

  private void receiveInput(long waitNanos) {
    for (int count = 0; count < 100; count++) {
      pacer.recordStart(nowNanos, nowNanos + waitNanos);
      nowNanos += waitNanos;
    }
  }
}
