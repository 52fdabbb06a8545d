package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReadPacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final ReadPacer pacer = new ReadPacer();

  @Test
  void leavesMostOfTheTimeToABacklog() {
    long nowNanos = 0;
    long readNanos = 0;
    while (nowNanos < 10_000 * MILLISECOND) {
      if (pacer.isReadDue(true, nowNanos)) {
        pacer.recordRead(nowNanos, nowNanos + 10 * MILLISECOND, 100);
        nowNanos += 10 * MILLISECOND;
        readNanos += 10 * MILLISECOND;
      }
      nowNanos += MILLISECOND;
    }

    assertThat((double) readNanos / nowNanos).isBetween(0.19, 0.21);
  }

  @Test
  void readsAtOnceWithoutABacklog() {
    pacer.recordRead(0, 10 * MILLISECOND, 100);

    assertThat(pacer.isReadDue(false, 10 * MILLISECOND)).isTrue();
  }

  @Test
  void leavesMostOfTheTimeToTheAnswersOfASlowReadOfManySockets() {
    pacer.recordRead(0, 200 * MILLISECOND, 4000);

    assertThat(pacer.isReadDue(true, 900 * MILLISECOND)).isFalse();
  }

  @Test
  void boundsThePauseAfterAStall() {
    pacer.recordRead(0, 5000 * MILLISECOND, 100);

    assertThat(pacer.isReadDue(true, 5100 * MILLISECOND)).isTrue();
  }
}
