package dev.tenure.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImbalanceDetectorTest {
  private final ImbalanceDetector detector = new ImbalanceDetector(PlacementConfig.createDefault());

  @ParameterizedTest
  @ValueSource(ints = {3, 60, 600})
  void ignoresTheLagOfReportsWhileEveryNodeFillsUp(int nodeCount) {
    int rotationSeconds = Math.ceilDiv(nodeCount, LoadExchange.REPORT_FAN_OUT);
    for (int second = 1; second < 200; second++) {
      double meanLoad = getRisingLoad(second - rotationSeconds);

      assertThat(detector.addSample(getRisingLoad(second) - meanLoad, meanLoad, nodeCount))
          .isFalse();
    }
  }

  @Test
  void reportsALastingImbalanceUntilHalfTheToleranceIsLeft() {
    for (int second = 0; second < 10; second++) {
      assertThat(detector.addSample(1000, 1000, 3)).isFalse();
    }

    assertThat(detector.addSample(1000, 1000, 3)).isTrue();
    assertThat(detector.addSample(140, 1000, 3)).isTrue();
    assertThat(detector.addSample(130, 1000, 3)).isFalse();
    assertThat(detector.addSample(1000, 1000, 3)).isFalse();
  }

  private static double getRisingLoad(int second) {
    return 50 * Math.clamp(second, 0, 20);
  }
}
