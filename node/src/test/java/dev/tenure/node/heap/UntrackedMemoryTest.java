package dev.tenure.node.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A budget of 700 in a heap of 1,000, which tolerates 225 beyond the reservations. */
class UntrackedMemoryTest {
  private final UntrackedMemory untracked = new UntrackedMemory(700, 1000);

  @Test
  void countsAnExcessOfTheHeapFromTheSecondCollectionUntilItIsGone() {
    untracked.recordSample(100, 0.5);
    untracked.recordCollection(500, 100);
    assertThat(untracked.getByteCount()).isZero();
    assertThat(untracked.needsCollection()).isTrue();

    untracked.recordCollection(550, 100);
    assertThat(untracked.getByteCount()).isEqualTo(175);

    untracked.recordCollection(240, 100);
    assertThat(untracked.getByteCount()).isZero();
    assertThat(untracked.needsCollection()).isFalse();
  }

  @Test
  void ignoresWhatWasReleasedDuringACollection() {
    for (int count = 0; count < 3; count++) {
      untracked.recordSample(600, 0.5);
      untracked.recordSample(50, 0.5);
      untracked.recordCollection(700, 50);
    }

    assertThat(untracked.getByteCount()).isZero();
  }

  @Test
  void takesMoreAsTheProcessNearsItsLimitButNeverTheGuaranteedShares() {
    untracked.recordSample(0, 0.91);
    assertThat(untracked.getByteCount()).isZero();
    untracked.recordSample(0, 0.95);
    assertThat(untracked.getByteCount()).isBetween(205L, 215L);

    untracked.recordSample(0, 1.2);
    untracked.recordCollection(900, 0);
    untracked.recordCollection(900, 0);
    assertThat(untracked.getByteCount()).isEqualTo(420);
  }
}
