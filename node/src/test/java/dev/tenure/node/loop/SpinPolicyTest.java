package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SpinPolicyTest {
  @ParameterizedTest
  @CsvSource({"8, 2000, true", "8, 500, false", "4, 2000, false"})
  void spinsOnlyUnderFrequentInputWithCoresToSpare(
      int processorCount, int inputsPerSecond, boolean expectsSpin) {
    var policy = new SpinPolicy(processorCount, 0);
    long nowNanos = 0;
    for (int index = 0; index < inputsPerSecond; index++) {
      nowNanos += 1_000_000_000 / inputsPerSecond;
      policy.recordInput(nowNanos);
    }
    assertThat(policy.shouldSpin(nowNanos)).isEqualTo(expectsSpin);
    assertThat(policy.shouldSpin(nowNanos + SpinPolicy.SPIN_NANOS)).isFalse();

    nowNanos += 10 * SpinPolicy.PERIOD_NANOS;
    policy.recordInput(nowNanos);
    assertThat(policy.shouldSpin(nowNanos)).isFalse();
  }
}
