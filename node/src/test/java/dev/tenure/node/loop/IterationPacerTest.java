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
    assertThat(pacer.getSleepNanos(nowNanos + 1000, computePoolIntervalNanos(1)))
        .isEqualTo(INTERVAL_NANOS - 1000);
    assertThat(pacer.getSleepNanos(nowNanos + 2 * INTERVAL_NANOS, computePoolIntervalNanos(1)))
        .isZero();

    receiveInput(INTERVAL_NANOS);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(1))).isZero();
  }

  @Test
  void sleepsLongerInAPoolWithMoreThreads() {
    receiveInput(INTERVAL_NANOS / 20);

    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(2))).isEqualTo(200_000);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(4))).isEqualTo(400_000);
    assertThat(pacer.getSleepNanos(nowNanos, computePoolIntervalNanos(8))).isEqualTo(600_000);
  }

  @Test
  void pacesTheLogOnlyBesideFourOrMoreShardThreads() {
    receiveInput(INTERVAL_NANOS / 20);

    assertThat(pacer.getSleepNanos(nowNanos, computeLogIntervalNanos(3))).isZero();
    assertThat(pacer.getSleepNanos(nowNanos, computeLogIntervalNanos(4))).isEqualTo(300_000);
  }

  private void receiveInput(long waitNanos) {
    for (int count = 0; count < 100; count++) {
      pacer.recordStart(nowNanos, nowNanos + waitNanos);
      nowNanos += waitNanos;
    }
  }
}
