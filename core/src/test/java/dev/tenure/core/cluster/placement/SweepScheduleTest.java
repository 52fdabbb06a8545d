package dev.tenure.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tenure.core.model.IncarnationId;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepScheduleTest {
  private static final Set<IncarnationId> FILLING = Set.of(new IncarnationId(new UUID(1, 1)));

  private final SweepSchedule schedule = new SweepSchedule();

  @Test
  void probesEachGroupOnceForANodeThatJoins() {
    assertThat(sumShares(Set.of(), 1, 100)).isZero();

    assertThat(sumShares(FILLING, 1, 5)).isCloseTo(0.5, within(1e-6));
    assertThat(sumShares(Set.of(), 1, 100)).isCloseTo(0.5, within(1e-6));
  }

  @Test
  void followsThePace() {
    assertThat(sumShares(FILLING, 0, 10)).isZero();
    assertThat(sumShares(FILLING, 0.25, 10)).isCloseTo(0.25, within(1e-6));
  }

  @Test
  void pausesBetweenSweepsThatMoveNothing() {
    sumShares(FILLING, 1, 100);

    assertThat(sumShares(FILLING, 1, 260)).isBetween(9.0, 11.0);
  }

  private double sumShares(Set<IncarnationId> fillingPeers, double pace, int intervalCount) {
    return IntStream.range(0, intervalCount)
        .mapToObj(_ -> schedule.advance(fillingPeers, 1000, 0, pace))
        .mapToDouble(slice -> slice.end() - slice.start())
        .sum();
  }
}
