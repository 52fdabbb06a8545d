package dev.tenure.node.loop;

import static dev.tenure.node.loop.IterationPacer.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationPacerTest {
  private final IterationPacer pacer = new IterationPacer();
  private long nowNanos;

  @Test
  void sleepsOnlyWhileInputIsFrequent() {
    receiveInput(INTERVAL_NANOS / 20);
    assertThat(pacer.getSleepNanos(nowNanos + 1000)).isEqualTo(INTERVAL_NANOS - 1000);
    assertThat(pacer.getSleepNanos(nowNanos + 2 * INTERVAL_NANOS)).isZero();

    receiveInput(INTERVAL_NANOS);
    assertThat(pacer.getSleepNanos(nowNanos)).isZero();
  }

  private void receiveInput(long waitNanos) {
    for (int count = 0; count < 100; count++) {
      pacer.recordStart(nowNanos, nowNanos + waitNanos);
      nowNanos += waitNanos;
    }
  }
}
