package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlowStartTest {
  private static final int ATTEMPT_COUNT = 200_000;

  private final SlowStart slowStart = new SlowStart();

  private long countAdmittedSockets() {
    return IntStream.range(0, ATTEMPT_COUNT).filter(_ -> slowStart.tryAdmitSocket()).count();
  }

  @Test
  void raisesTheLimitOfALargeFleetUntilTheSlowStartEnds() {
    assertThat(slowStart.updateLimit(Duration.ZERO, 0)).isTrue();
    assertThat(countAdmittedSockets()).isEqualTo(100);

    assertThat(slowStart.updateLimit(Duration.ofSeconds(10), 60)).isTrue();
    assertThat(countAdmittedSockets()).isEqualTo(1100);

    assertThat(slowStart.updateLimit(SlowStart.DURATION, 60)).isFalse();
    assertThat(countAdmittedSockets()).isEqualTo(ATTEMPT_COUNT);
  }

  @Test
  void doesNotLimitASmallCluster() {
    assertThat(slowStart.updateLimit(Duration.ZERO, SlowStart.MIN_MEMBER_COUNT - 1)).isFalse();
    assertThat(countAdmittedSockets()).isEqualTo(ATTEMPT_COUNT);
  }
}
