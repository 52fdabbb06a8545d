package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

final class SpinStrategyTest {
  private static final long SPIN_NANOS = 1_000_000;

  private long nowNanos;
  private final SpinStrategy strategy = new SpinStrategy(SPIN_NANOS, () -> nowNanos);

  @Test
  void neverPollsBetweenInfrequentInputs() throws Exception {
    submitTasks(2 * SPIN_NANOS);
    assertThat(wouldSleepAfter(0)).isTrue();
  }

  @Test
  void pollsForTheSpinTimeBetweenFrequentInputs() throws Exception {
    submitTasks(SPIN_NANOS / 2);
    assertThat(wouldSleepAfter(SPIN_NANOS - 1)).isFalse();
    assertThat(wouldSleepAfter(1)).isTrue();
  }

  @Test
  void stopsPollingAfterAnIdleTime() throws Exception {
    submitTasks(SPIN_NANOS / 2);
    assertThat(wouldSleepAfter(SPIN_NANOS)).isTrue();
    assertThat(wouldSleepAfter(10 * SpinStrategy.PERIOD_NANOS)).isTrue();
  }

  private void submitTasks(long intervalNanos) throws Exception {
    while (nowNanos < 3 * SpinStrategy.PERIOD_NANOS) {
      nowNanos += intervalNanos;
      assertThat(strategy.calculateStrategy(() -> 0, true)).isZero();
    }
  }

  private boolean wouldSleepAfter(long nanos) throws Exception {
    nowNanos += nanos;
    return strategy.calculateStrategy(() -> 0, false) == SelectStrategy.SELECT;
  }
}
