package dev.tenure.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerWatchesTest {
  @Test
  void heartbeatsAloneDecideWithoutRecentFrames() {
    assertThat(PeerWatches.combineSilence(1200, Long.MAX_VALUE)).isEqualTo(1200);
    assertThat(PeerWatches.combineSilence(0, 1000)).isZero();
  }

  @Test
  void framesShortenTheSilenceToAThirdAtMost() {
    assertThat(PeerWatches.combineSilence(1200, 700)).isEqualTo(700);
    assertThat(PeerWatches.combineSilence(1200, 0)).isEqualTo(400);
  }
}
