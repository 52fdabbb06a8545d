package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ShutdownDelayTest {
  @Test
  void delaysOnlyAfterARecentReadinessCheck() {
    var delay = new ShutdownDelay();
    assertThat(delay.computeDelay(0)).isZero();

    delay.recordReadinessCheck(0);

    assertThat(delay.computeDelay(Duration.ofMillis(600).toNanos())).hasSeconds(1);
    assertThat(delay.computeDelay(Duration.ofSeconds(2).toNanos())).isZero();
  }
}
