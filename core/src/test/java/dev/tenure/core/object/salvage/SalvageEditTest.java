package dev.tenure.core.object.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery from a backup leaves no salvage marks, so only the history shows a gap. */
class SalvageEditTest {
  @ParameterizedTest
  @CsvSource({"1, 2, true", "2, 2, true", "1, 3, false", "2, 3, false"})
  void appliesATaskResultUnlessItFollowsAGap(long epoch, long sequence, boolean isApplied) {
    WriteRecord surviving =
        createRecord(new Position(1, 1), new Operation.AddOutboxEntry(1, new byte[1]));
    WriteRecord lost =
        createRecord(
            new Position(epoch, sequence),
            new Operation.Put("result", new byte[1]),
            new Operation.RemoveOutboxEntry(1));
    var state = new ObjectState();
    state.apply(surviving);
    var lostWrites =
        new LostWrites(
            List.of(lost), Map.of(epoch, new LostWrites.Fork(surviving.position(), sequence)));

    new SalvageEdit(
            new SalvagedCopies.Merged(lostWrites, Map.of()),
            state,
            AppliedWork.NONE,
            false,
            List.of())
        .createRecords(state.snapshot(), 3, 0)
        .forEachRemaining(state::apply);

    assertThat(state.getValue("result") != null).isEqualTo(isApplied);
  }

  private static WriteRecord createRecord(Position position, Operation... operations) {
    return new WriteRecord(position, 0, "user", 1, List.of(operations));
  }
}
