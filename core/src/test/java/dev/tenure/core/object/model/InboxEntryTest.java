package dev.tenure.core.object.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxEntryTest {
  private InboxEntry entry = InboxEntry.EMPTY;
  private InboxEntry.LostEpochs lostEpochs = InboxEntry.LostEpochs.NONE;

  @Test
  void acceptsOnlyFromSalvageTheMessagesThatTheReceiverLost() {
    addMessage(3, 4, 1);
    addMessage(3, 8, 2);

    assertThat(entry.isApplied(new Position(3, 5), false)).isTrue();
    assertThat(listMissingIds(3)).containsExactly(1L, 2L, 3L, 5L, 6L, 7L);
    addMessage(3, 6, 2);
    assertThat(listMissingIds(3)).containsExactly(1L, 2L, 3L, 7L);
  }

  @Test
  void tellsTheMessagesThatTheSenderLostFromThoseThatItDelivered() {
    addMessage(3, 1, 1);
    addMessage(3, 6, 1);
    addMessage(4, 5, 1);

    assertThat(listMissingIds(3)).containsExactly(7L, 8L);
  }

  @Test
  void countsEveryOrderBelowAForgottenRangeAsApplied() {
    for (int epoch = 1; epoch <= InboxEntry.MAX_RANGE_COUNT + 2; epoch++) {
      addMessage(epoch, 6, 1);
    }

    assertThat(entry.ranges()).hasSize(InboxEntry.MAX_RANGE_COUNT);
    assertThat(listMissingIds(1)).isEmpty();
    assertThat(listMissingIds(2)).containsExactly(7L, 8L);
    assertThat(entry.isForgotten(new Position(1, 7))).isTrue();
    assertThat(entry.isForgotten(new Position(2, 7))).isFalse();
  }

  @Test
  void keepsTheGapsOfDeclaredLossesBelowTheForgottenRanges() {
    addMessage(1, 2, 1);
    lostEpochs = new InboxEntry.LostEpochs(0, 1);
    addMessage(1, 5, 2);
    lostEpochs = new InboxEntry.LostEpochs(2, 1);
    for (int epoch = 3; epoch <= 3 * InboxEntry.MAX_RANGE_COUNT; epoch++) {
      addMessage(epoch, 6, 2);
    }
    assertThat(entry.gaps()).hasSize(2);
    assertThat(listMissingIds(1)).containsExactly(3L, 4L, 6L, 7L, 8L);
    assertThat(entry.isForgotten(new Position(1, 2))).isFalse();

    addMessage(2, 6, 2);
    addMessage(1, 3, 2);

    assertThat(listMissingIds(1)).containsExactly(4L, 6L, 7L, 8L);
    assertThat(listMissingIds(2)).containsExactly(7L, 8L);
    assertThat(listMissingIds(4)).isEmpty();
    assertThat(entry.isApplied(new Position(1, 4), false)).isTrue();
  }

  @Test
  void keepsOnlyTheLatestGaps() {
    for (int epoch = 1; epoch <= InboxEntry.MAX_GAP_COUNT + 2; epoch++) {
      lostEpochs = new InboxEntry.LostEpochs(epoch - 1, 0);
      addMessage(epoch, 6, 1);
    }

    assertThat(entry.gaps()).hasSize(InboxEntry.MAX_GAP_COUNT);
    assertThat(listMissingIds(1)).isEmpty();
    assertThat(listMissingIds(2)).containsExactly(7L, 8L);
  }

  @Test
  void readsAnEntryOfFormatVersion1() {
    entry = InboxEntry.decode(new byte[] {3, 6});

    assertThat(listMissingIds(2)).isEmpty();
    assertThat(listMissingIds(3)).containsExactly(7L, 8L);
  }

  private void addMessage(long senderEpoch, long id, long receiverEpoch) {
    entry =
        InboxEntry.decode(
            entry.addMessage(new Position(senderEpoch, id), receiverEpoch, lostEpochs).encode());
  }

  private List<Long> listMissingIds(long senderEpoch) {
    return LongStream.rangeClosed(1, 8)
        .filter(id -> !entry.isApplied(new Position(senderEpoch, id), true))
        .boxed()
        .toList();
  }
}
