package dev.tenure.core.storage.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A claim judges the positions that are older than the epoch table and the retained history. */
class ClaimTest {
  private static final Position RECOVERED = new Position(10, 13);

  private final LossEntry recovery =
      new LossEntry(new IncarnationId(new UUID(0, 0)), 29, RECOVERED);
  private final Claim claim =
      new Claim(null, 30, 0, List.of(recovery), Takeovers.NONE, Long.MAX_VALUE);

  @Test
  void rejectsAPositionOfTheObjectThatARecoveryHasReplaced() {
    assertEquals(RECOVERED, claim.findSurvivingPosition(new Position(10, 14)));
    assertEquals(RECOVERED, claim.findSurvivingPosition(new Position(20, 8)));
  }

  @Test
  void acceptsPositionsOfTheRecoveredHistory() {
    assertEquals(new Position(10, 8), claim.findSurvivingPosition(new Position(10, 8)));
    assertEquals(new Position(30, 14), claim.findSurvivingPosition(new Position(30, 14)));
  }
}
