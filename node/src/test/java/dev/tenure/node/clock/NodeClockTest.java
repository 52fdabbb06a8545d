package dev.tenure.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeClockTest {
  private static final long STORE_MILLIS = 1_800_000_000_000L;

  private long wallMillis = STORE_MILLIS;
  private long monotonicMillis;
  private final StoreClock store = new StoreClock(() -> wallMillis, () -> monotonicMillis);
  private final NodeClock clock = new NodeClock(store, () -> wallMillis, () -> monotonicMillis);

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, 3_600_000})
  void ignoresAJumpOfTheLocalClockBeforeTheNextResponse(long jumpMillis) {
    store.addSample(STORE_MILLIS, 0);
    monotonicMillis += 500;
    wallMillis += jumpMillis;

    assertThat(clock.getWallMillis()).isEqualTo(STORE_MILLIS + 500);
  }

  /** Each number is the seconds by which a clock is ahead of the true time. */
  @ParameterizedTest
  @CsvSource({
    // Peers outvote a wrong store.
    "0, -600, 0, 0",
    "0, 600, 0 0, 0",
    "0, 600, 0 0 0 600, 0",
    // Peers and the store outvote a wrong node.
    "30, 0, 0, 0",
    "-30, 0, 0 0, 0",
    "30, -600, 0 0, 0",
    "3600, 0, 0 3600, 0",
    // Wrong peers without a majority change nothing.
    "0, 0, 30, 0",
    "0, 0, 3600 3600, 0",
    // No clock shows these errors.
    "1, 0, 0 0, 1",
    "600, 0, 600 600, 600",
    "0, -600, '', -600",
    "30, 0, '', 30"
  })
  void followsTheMajority(
      long localSeconds, long storeSeconds, String peerSeconds, long expectedSeconds) {
    wallMillis += 1000 * localSeconds;
    store.addSample(STORE_MILLIS + 1000 * storeSeconds, 0);

    clock.updateVote(
        Stream.of(peerSeconds.split(" "))
            .filter(text -> !text.isEmpty())
            .map(text -> STORE_MILLIS + 1000 * Long.parseLong(text))
            .toList());

    assertThat(clock.getWallMillis()).isEqualTo(STORE_MILLIS + 1000 * expectedSeconds);
  }

  @ParameterizedTest
  @ValueSource(longs = {-30_000, 30_000})
  void ignoresAStepOfASingleNodeAwayFromTheStore(long stepMillis) {
    store.addSample(STORE_MILLIS, 0);
    clock.updateVote(List.of());

    wallMillis += stepMillis;
    assertThat(clock.getWallMillis()).isEqualTo(STORE_MILLIS);
    clock.updateVote(List.of());
    assertThat(clock.getWallMillis()).isEqualTo(STORE_MILLIS);
  }

  @Test
  void followsTheStoreAfterBothClocksOfASingleNodeHaveStoodStill() {
    store.addSample(STORE_MILLIS, 0);
    clock.updateVote(List.of());

    for (int index = 0; index < 16; index++) {
      store.addSample(STORE_MILLIS + 3_600_000, 0);
    }
    clock.updateVote(List.of());

    assertThat(clock.getWallMillis()).isEqualTo(STORE_MILLIS + 3_600_000);
  }

  @Test
  void keepsTheLocalClockIfOneRecentResponseAgrees() {
    store.addSample(STORE_MILLIS + 30_000, 0);
    store.addSample(STORE_MILLIS + 3_600_000, 0);

    assertThat(clock.getWallMillis()).isEqualTo(wallMillis);
  }

  @Test
  void keepsTheLocalClockIfAResponseIsReadAfterAPause() {
    monotonicMillis += 600_000;
    wallMillis += 600_000;
    store.addSample(STORE_MILLIS, 0);

    assertThat(clock.getWallMillis()).isEqualTo(wallMillis);
  }
}
