package dev.tenure.emulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ServiceQueueTest {
  @Test
  void delaysEachEntryByThoseBeforeItAndSavesNoIdleTime() {
    var queue = new ServiceQueue(1000);
    long startNanos = System.nanoTime();
    assertThat(queue.enqueue(100, startNanos)).isEqualTo(100_000_000);
    assertThat(queue.enqueue(1, startNanos + 40_000_000)).isEqualTo(61_000_000);
    assertThat(queue.enqueue(1, startNanos + 5_000_000_000L)).isEqualTo(1_000_000);
  }

  @Test
  void delaysNothingWithoutALimit() {
    assertThat(new ServiceQueue(0).enqueue(1 << 30, System.nanoTime())).isZero();
  }
}
