package dev.tenure.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PeerOffsetsTest {
  private static final UUID CORRECT_DISK_ID = new UUID(1, 0);
  private static final long WRONG_OFFSET_MILLIS = Duration.ofDays(2).toMillis();

  private final PeerOffsets offsets = new PeerOffsets();

  @Test
  void machineThatReplacesItsDiskHasOneVote() {
    offsets.recordOffset(CORRECT_DISK_ID, 0, 0);
    for (int index = 0; index < 4; index++) {
      var diskId = new UUID(2, index);
      offsets.setVoters(List.of(CORRECT_DISK_ID, diskId), index);
      offsets.recordOffset(diskId, index, WRONG_OFFSET_MILLIS);
    }

    assertThat(offsets.listOffsets()).containsExactly(0L, WRONG_OFFSET_MILLIS);
    offsets.setVoters(List.of(), 4);
    assertThat(offsets.listOffsets()).hasSize(1);
  }

  @Test
  void onlyPeerKeepsItsVoteThroughARestart() {
    offsets.recordOffset(CORRECT_DISK_ID, 0, 0);

    offsets.setVoters(List.of(), Duration.ofMinutes(9).toMillis());
    assertThat(offsets.listOffsets()).containsExactly(0L);
    offsets.setVoters(List.of(), Duration.ofMinutes(11).toMillis());
    assertThat(offsets.listOffsets()).isEmpty();
  }
}
