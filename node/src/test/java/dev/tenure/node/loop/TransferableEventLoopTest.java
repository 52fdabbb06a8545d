package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransferableEventLoopTest {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

  @Test
  void reportsTheDelayOfTheNextTimer() {
    var eventLoop = new TransferableEventLoop(() -> {});
    eventLoop.setOwner(Thread.currentThread());
    assertThat(eventLoop.getTimerDelayNanos(2 * HOUR_NANOS)).isEqualTo(2 * HOUR_NANOS);

    long startNanos = System.nanoTime();
    var _ = eventLoop.schedule(() -> {}, 1, TimeUnit.HOURS);
    long delayNanos = eventLoop.getTimerDelayNanos(2 * HOUR_NANOS);
    long elapsedNanos = System.nanoTime() - startNanos;
    eventLoop.terminate();

    assertThat(delayNanos).isBetween(HOUR_NANOS - elapsedNanos, HOUR_NANOS);
  }
}
