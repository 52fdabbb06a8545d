package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Objects;
import java.util.Optional;

/**
 * The epochs of the export from which an object was imported, as a system key of its state. They
 * tell which salvaged writes the state has, whenever those arrive.
 *
 * @param last the exported position
 */
public record ImportedEpochs(EpochTable table, Position last) {
  public static final String KEY = "imported-epochs";

  private static final ImportedEpochs NONE = new ImportedEpochs(EpochTable.EMPTY, Position.START);

  public static ImportedEpochs read(StateView state) {
    byte[] value = state.getSystemValue(KEY);
    return value == null ? NONE : decode(value);
  }

  /** The result is present if {@code record} is the first of an import with a position. */
  public static Optional<ImportedEpochs> find(WriteRecord record) {
    return !record.operations().isEmpty()
            && record.operations().getFirst() instanceof Operation.SystemPut put
            && put.key().equals(KEY)
        ? Optional.of(decode(put.value()))
        : Optional.empty();
  }

  private static ImportedEpochs decode(byte[] value) {
    var reader = new ByteReader(value);
    return new ImportedEpochs(EpochTable.read(reader), reader.readPosition());
  }

  public Operation createOperation() {
    var writer = new ByteWriter();
    table.write(writer);
    return new Operation.SystemPut(KEY, writer.writePosition(last).toByteArray());
  }

  /** Returns the export's last write through {@code epoch}; the start if that is unknown. */
  Position findLastWrite(long epoch) {
    return Objects.requireNonNullElse(
        table.findSurvivingPosition(new Position(epoch, last.sequence()), last.sequence()),
        Position.START);
  }

  /** Whether {@code position} precedes the table, so that the export may have it. */
  boolean isUnknown(Position position) {
    return !table.firstPositions().isEmpty()
        && !table.coversEpoch(position.epoch())
        && position.sequence() < table.firstPositions().getFirst().sequence();
  }
}
