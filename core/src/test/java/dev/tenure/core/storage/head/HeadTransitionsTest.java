package dev.tenure.core.storage.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.CreationMark;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.PurgeTime;
import dev.tenure.wire.FormatVersion;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HeadTransitionsTest {
  private static final ObjectId ID = new ObjectId("test", "first");
  private static final ObjectKey KEY = ObjectKey.of(ID);
  private static final IncarnationId OWNER = new IncarnationId(new UUID(1, 1));
  private static final ErasureLimit PURGED =
      new ErasureLimit(0, new Position(7, 2), List.of(new PurgeTime(9, 8)));
  private static final Head CLAIMED = Head.ABSENT.advancePast(0).withNewEpoch(ID, OWNER, 10);
  private static final Head RELEASED = CLAIMED.advancePast(0).withoutOwner();
  private static final Head IMPORTED =
      Head.ABSENT
          .continueAfter(new Position(9, 5))
          .advancePast(0)
          .withNewEpoch(ID, null, 10)
          .withCreation(new CreationMark(new UUID(2, 2), 1))
          .raiseErasureLimit(PURGED);

  @Test
  void keepsTheErasureLimitAndTheCreationMarkThroughADeletionAndAReuse() {
    Head claimed = IMPORTED.advancePast(0).withNewEpoch(ID, OWNER, 20);
    Head tombstone = claimed.createTombstone();
    Head reused = tombstone.advancePast(0).withNewEpoch(ID, OWNER, 30);

    Head stored = Head.ABSENT;
    for (Head head : List.of(IMPORTED, claimed, tombstone, reused)) {
      HeadTransitions.checkTransition(KEY, stored, head);
      stored = Head.decode(KEY, head.encode(KEY, new UUID(3, 3)));
    }

    assertThat(stored.creation()).isEqualTo(new CreationMark(new UUID(2, 2), 1));
    assertThat(stored.erasureLimit())
        .isEqualTo(new ErasureLimit(20, PURGED.purgedPosition(), PURGED.purgeTimes()));
  }

  @Test
  void takesTheErasureLimitOfAnEarlierFormatFromItsBaseEpoch() {
    Head tombstone = CLAIMED.createTombstone();

    assertThat(tombstone.getFormatVersion()).isEqualTo(FormatVersion.BASELINE);
    assertThat(Head.decode(KEY, tombstone.encode(KEY, new UUID(3, 3))).erasureLimit())
        .isEqualTo(ErasureLimit.ofDeletion(10));
  }

  @Test
  void refusesAValueThatFalls() {
    checkRefused(CLAIMED, CLAIMED, "the revision must rise");
    checkRefused(CLAIMED.withNewEpoch(ID, OWNER, 11), RELEASED, "the epoch must not fall");
    checkRefused(CLAIMED.raiseErasureLimit(PURGED), RELEASED, "the erasure limit must not fall");
    checkRefused(IMPORTED, IMPORTED.advancePast(0).withCreation(null), "the creation mark");
    checkRefused(IMPORTED, IMPORTED.advance(Manifest.EMPTY, 0), "the last sequence must not fall");
  }

  @Test
  void refusesAnInconsistentHead() {
    checkRefused(RELEASED, CLAIMED.advancePast(5), "a new owner needs a higher epoch");
    checkRefused(
        Head.ABSENT, CLAIMED.raiseErasureLimit(ErasureLimit.ofDeletion(10)), "must not be deleted");
    checkRefused(
        Head.ABSENT,
        CLAIMED.withNewEpoch(new ObjectId("test", "second"), OWNER, 0),
        "the name must match");
    checkRefused(CLAIMED, new Head(5, null, CLAIMED.claim(), 0, Manifest.EMPTY), "no owner");
    checkRefused(
        CLAIMED, new Head(5, null, RELEASED.claim(), 0, Manifest.EMPTY), "must erase its epoch");
  }

  private static void checkRefused(Head before, Head after, String violation) {
    assertThatThrownBy(() -> HeadTransitions.checkTransition(KEY, before, after))
        .isInstanceOf(InvariantViolationException.class)
        .hasMessageContainingAll(violation, "objectKey=" + KEY, "revision=" + after.revision());
  }
}
