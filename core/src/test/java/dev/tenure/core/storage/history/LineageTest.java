package dev.tenure.core.storage.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.state.AppliedWork;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The object was deleted in epoch 5, and recovered at 10.13 in epoch 29. Its epoch table starts at
 * 40.21, its head ends at 50.35, and its owner has continued through 60.38.
 */
class LineageTest {
  private static final Position RECOVERED = new Position(10, 13);
  private static final LossEntry RECOVERY =
      new LossEntry(new IncarnationId(new UUID(0, 0)), 29, RECOVERED);

  private final Lineage lineage =
      new Lineage(
          createManifest(),
          new Position(60, 38),
          new Claim(
              null, 60, 5, List.of(RECOVERY), Takeovers.NONE, Long.MAX_VALUE, AppliedWork.NONE));

  @ParameterizedTest
  @CsvSource({
    "0.0, PRESENT",
    "3.0, PRESENT",
    "40.21, PRESENT",
    "40.30, PRESENT",
    "50.35, PRESENT",
    "60.36, PRESENT",
    "60.38, PRESENT",
    "5.1, ERASED",
    "5.99, ERASED",
    "10.14, DECLARED_LOST",
    "20.8, DECLARED_LOST",
    "29.99, DECLARED_LOST",
    "40.31, LOST",
    "45.31, LOST",
    "50.36, LOST",
    "60.39, LOST",
    "70.1, LOST",
    "40.20, LOST",
    "6.1, UNKNOWN",
    "10.13, UNKNOWN",
    "30.14, UNKNOWN"
  })
  void classifiesAPosition(String position, Lineage.Status expected) {
    assertEquals(expected, lineage.classifyPosition(Position.parse(position)));
  }

  @ParameterizedTest
  @CsvSource({"40.31, 40.30", "50.36, 50.35", "60.39, 60.38", "40.20, 0.0"})
  void findsWhereALostWriteForks(String lost, String expected) {
    assertEquals(Position.parse(expected), lineage.findForkPosition(Position.parse(lost)));
  }

  @ParameterizedTest
  @CsvSource({"10.14, 10.13", "20.8, 10.13", "10.8, 10.8", "30.14, 30.14", "5.1, 0.0"})
  void rejectsAnExpiredPositionOnlyAfterADeletionOrADeclaredLoss(String position, String expected) {
    assertEquals(Position.parse(expected), lineage.judgeExpiredPosition(Position.parse(position)));
  }

  private static Manifest createManifest() {
    Manifest cut = Manifest.createStartingAt(SnapshotRef.createEmpty(new Position(50, 35)));
    var epochs = new EpochTable(List.of(new Position(40, 21), new Position(50, 31)));
    return new Manifest(cut.cut(), List.of(), null, null, cut.inline(), epochs, List.of());
  }
}
