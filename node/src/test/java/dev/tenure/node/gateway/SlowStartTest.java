package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.FleetSize;
import java.time.Duration;
import java.util.Optional;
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
    assertThat(slowStart.updateLimit(Duration.ZERO, Optional.empty())).isTrue();
    assertThat(countAdmittedSockets()).isEqualTo(100);

    assertThat(slowStart.updateLimit(Duration.ofSeconds(10), Optional.of(new FleetSize(60, 39))))
        .isTrue();
    assertThat(countAdmittedSockets()).isEqualTo(1100);

    assertThat(slowStart.updateLimit(SlowStart.DURATION, Optional.of(new FleetSize(60, 39))))
        .isFalse();
    assertThat(countAdmittedSockets()).isEqualTo(ATTEMPT_COUNT);
  }

  @Test
  void endsOnceTwoThirdsOfTheFleetServe() {
    assertThat(slowStart.updateLimit(Duration.ZERO, Optional.of(new FleetSize(60, 40)))).isFalse();
    assertThat(countAdmittedSockets()).isEqualTo(ATTEMPT_COUNT);
  }

  @Test
  void doesNotLimitASmallCluster() {
    assertThat(
            slowStart.updateLimit(
                Duration.ZERO, Optional.of(new FleetSize(SlowStart.MIN_MEMBER_COUNT - 1, 1))))
        .isFalse();
    assertThat(countAdmittedSockets()).isEqualTo(ATTEMPT_COUNT);
  }
}
