package dev.tenure.core.object.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    var buffer = new RecordBuffer(Head.ABSENT.manifest().getStart(), 1024);
    buffer.add(surviving, surviving.encode());
    var history =
        new History(
            ObjectKey.of(new ObjectId("test", "first")), Head.ABSENT.manifest(), buffer.getRuns());

    new SalvageEdit(
            new SalvagedCopies.Merged(List.of(lost), Map.of()),
            history,
            Optional.empty(),
            AppliedWork.NONE,
            false)
        .createRecords(state.snapshot(), 3, 0)
        .forEachRemaining(state::apply);

    assertThat(state.getValue("result") != null).isEqualTo(isApplied);
  }

  private static WriteRecord createRecord(Position position, Operation... operations) {
    return new WriteRecord(position, 0, "user", 1, List.of(operations));
  }
}
