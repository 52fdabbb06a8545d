package dev.tenure.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.wire.PeerProtocol;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PeerTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void statesItsProtocolAndShardCountInTheProcessId() {
    for (int shardCount = 1; shardCount <= Peer.MAX_SHARD_COUNT; shardCount++) {
      for (int protocol = PeerProtocol.V4; protocol < 256; protocol++) {
        Peer peer = createPeer(Peer.createProcessId(random, shardCount, protocol));

        assertThat(peer.getShardCount()).isEqualTo(shardCount);
        assertThat(peer.speaksProtocol(protocol)).isTrue();
        assertThat(peer.speaksProtocol(protocol + 1)).isFalse();
      }
    }
  }

  @Test
  void speaksProtocol4IfTheProcessIdIsRandom() {
    for (int index = 0; index < 10_000; index++) {
      Peer peer = createPeer(RandomIds.createId(random));

      assertThat(peer.speaksProtocol(PeerProtocol.V4)).isTrue();
      assertThat(peer.speaksProtocol(PeerProtocol.V5)).isFalse();
    }
  }

  private static Peer createPeer(UUID processId) {
    return new Peer(processId, processId, "node", "", "127.0.0.1:1", "");
  }
}
