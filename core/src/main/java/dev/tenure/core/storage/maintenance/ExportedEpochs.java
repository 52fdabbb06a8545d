package dev.tenure.core.storage.maintenance;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.ImportedEpochs;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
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

  /**
   * Returns the element of the host state; empty for a history without writes. It includes the
   * epochs of an import into {@code state} that the table continues.
   */
  public Optional<OperationBatch> createBatch(StateView state) {
    if (equals(NONE)) {
      return Optional.empty();
    }
    ImportedEpochs imported = ImportedEpochs.read(state);
    var firstPositions = new ArrayList<>(table.firstPositions());
    if (firstPositions.getFirst().sequence() == imported.last().sequence() + 1) {
      firstPositions.addAll(0, imported.table().firstPositions());
    }
    var writer = new ByteWriter();
    new EpochTable(firstPositions).write(writer);
    return Optional.of(
        new OperationBatch(
            ObjectImporter.PRINCIPAL, List.of(new Operation.SystemPut(KEY, writer.toByteArray()))));
  }

  /** Returns the {@code batches} of an import, with {@link ImportedEpochs} as first operation. */
  public List<OperationBatch> addToImport(List<OperationBatch> batches, Position exported) {
    if (exported.epoch() == 0 || exported.sequence() == 0) {
      return batches;
    }
    var imported =
        new ImportedEpochs(equals(NONE) ? new EpochTable(List.of(exported)) : table, exported);
    var result = new ArrayList<OperationBatch>();
    for (OperationBatch batch : batches) {
      // Format 4 exports the key of an earlier import like any other.
      if (result.isEmpty() || batch.operations().stream().anyMatch(ExportedEpochs::isImportKey)) {
        var operations = new ArrayList<>(batch.operations());
        operations.removeIf(ExportedEpochs::isImportKey);
        if (result.isEmpty()) {
          operations.addFirst(imported.createOperation());
        }
        result.add(new OperationBatch(batch.principal(), operations));
      } else {
        result.add(batch);
      }
    }
    return result;
  }

  /** Whether {@code operation} stores {@link ImportedEpochs}. */
  public static boolean isImportKey(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().equals(ImportedEpochs.KEY);
  }
}
