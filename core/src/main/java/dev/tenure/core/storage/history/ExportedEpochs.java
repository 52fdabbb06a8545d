package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Optional;

/**
 * The epoch table of an export, which tells an import the salvaged writes that the export has. It
 * is a system key in the host state, because the previous release refuses unknown fields.
 *
 * @param table its last epoch is that of the exported position
 */
public record ExportedEpochs(EpochTable table) {
  /** For an export of an earlier release, or a file that {@code export} did not write. */
  public static final ExportedEpochs NONE = new ExportedEpochs(EpochTable.EMPTY);

  private static final String KEY = "exported-epochs";

  /** Returns the epochs of {@code history} through {@code exported}. */
  public static ExportedEpochs create(History history, Position exported) {
    EpochTable table = history.manifest().epochs().truncateAfter(exported.sequence());
    long checkpointedSequence = history.manifest().getLast().sequence();
    return new ExportedEpochs(
        exported.sequence() > checkpointedSequence
            ? table.add(new Position(exported.epoch(), checkpointedSequence + 1), Integer.MAX_VALUE)
            : table);
  }

  /** Ignores the table of an earlier export, which the previous release imports as a system key. */
  public static ExportedEpochs find(List<OperationBatch> hostState, Position exported) {
    return hostState.stream()
        .flatMap(batch -> batch.operations().stream())
        .filter(ExportedEpochs::isTable)
        .map(put -> EpochTable.read(new ByteReader(((Operation.SystemPut) put).value())))
        .filter(
            table ->
                table.firstPositions().stream()
                    .anyMatch(first -> first.epoch() == exported.epoch()))
        .map(ExportedEpochs::new)
        .findFirst()
        .orElse(NONE);
  }

  public static boolean isTable(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().equals(KEY);
  }

  /** Returns the element of the host state; empty for a history without writes. */
  public Optional<OperationBatch> createBatch() {
    if (equals(NONE)) {
      return Optional.empty();
    }
    var writer = new ByteWriter();
    table.write(writer);
    return Optional.of(
        new OperationBatch(
            ObjectImporter.PRINCIPAL, List.of(new Operation.SystemPut(KEY, writer.toByteArray()))));
  }

  /** Returns the position before which the export does not say which writes it has. */
  Position getFirstKnownPosition(Position exported) {
    return equals(NONE) ? exported : table.firstPositions().getFirst();
  }

  /** Returns the last sequence that the table shows for {@code epoch}, or 0. */
  long findLastSequence(long epoch, Position exported) {
    Position last =
        table.findSurvivingPosition(new Position(epoch, exported.sequence()), exported.sequence());
    return last != null && last.epoch() == epoch ? last.sequence() : 0;
  }
}
