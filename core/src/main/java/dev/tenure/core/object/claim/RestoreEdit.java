package dev.tenure.core.object.claim;

import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Restore;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes the application's keys, the schema version and the progress of a migration those of {@code
 * target}, except for the keys that {@code options} keeps. Every restore in place is such an edit.
 * See journal/decisions/restore-hooks.md.
 *
 * @param dropped null unless the current state was dropped, in which case the edit first deletes
 *     all keys that are not kept
 */
public record RestoreEdit(StateSnapshot target, TypeOptions options, @Nullable DroppedState dropped)
    implements StateEdit {
  /** What the edit needs of a state that is no longer in memory. */
  public record DroppedState(
      int schemaVersion, boolean hasPartialCopy, List<Restore> pendingRestores) {
    public DroppedState(ObjectState state) {
      this(
          state.getSchemaVersion(),
          CopyMarks.hasPartialCopy(state),
          RestoreNotices.listPending(state));
    }
  }

  @Override
  public Iterator<WriteRecord> createRecords(StateSnapshot current, long epoch, long timeMillis) {
    StateView storage = CopyMarks.getVisibleStorage(current);
    StateView targetStorage = CopyMarks.getVisibleStorage(target);
    Stream<Operation> deletions =
        streamRestoredEntries(storage)
            .filter(entry -> targetStorage.getValueLength(entry.key()) < 0)
            .map(entry -> new Operation.Delete(entry.key()));
    Stream<Operation> puts =
        streamRestoredEntries(targetStorage)
            .filter(entry -> !Arrays.equals(entry.value(), storage.getValue(entry.key())))
            .map(entry -> new Operation.Put(entry.key(), entry.value()));

    var marks = new ArrayList<Operation>();
    int schemaVersion =
        selectSchemaVersion(dropped == null ? current.getSchemaVersion() : dropped.schemaVersion());
    marks.add(keepsSchemaVersion() ? SystemKeys.NO_CHANGE : createMigrationMark());
    if (options.handlesRestore()) {
      marks.addAll(
          RestoreNotices.createReplacement(
              dropped == null ? RestoreNotices.listPending(current) : dropped.pendingRestores(),
              new Restore(target.getPosition(), current.getPosition())));
    }
    List<Operation> clearing =
        dropped == null ? StateEdit.listRollback(current) : listRangeDeletions(dropped);
    Stream<Operation> operations =
        Stream.concat(
            Stream.concat(clearing.stream(), deletions), Stream.concat(puts, marks.stream()));
    return HostWrites.createRecords(
        new Position(epoch, current.getPosition().sequence() + 1),
        timeMillis,
        schemaVersion,
        RestoreMarks.markBatches(
            OperationBatch.splitLazily(RestoreMarks.PRINCIPAL, operations.iterator()), epoch));
  }

  @Override
  public boolean needsWakeUp() {
    return options.handlesRestore();
  }

  /** Returns why the object would not run after this edit, if no member has its schema version. */
  public <T> @Nullable Failure<T> findSchemaRefusal(
      HostContext<?> host, ObjectId id, int currentVersion) {
    int version = selectSchemaVersion(currentVersion);
    if (host.canRunSchemaVersion(id, version)) {
      return null;
    }
    return new Failure<>(
        Cause.NOT_IN_HISTORY,
        "object %s would have schema version %d at %s, and this node runs %d; choose a position before its migration"
            .formatted(id, version, target.getPosition(), host.getSchemaVersion(id)));
  }

  private int selectSchemaVersion(int currentVersion) {
    return keepsSchemaVersion() ? currentVersion : target.getSchemaVersion();
  }

  /** The state before the first write has no version, and the kept keys need theirs. */
  private boolean keepsSchemaVersion() {
    return target.getSchemaVersion() == 0 && !options.keptOnRestore().isEmpty();
  }

  private Operation createMigrationMark() {
    byte[] migration = target.getSystemValue(LifecycleMarks.MIGRATION);
    return migration == null
        ? new Operation.SystemDelete(LifecycleMarks.MIGRATION)
        : new Operation.SystemPut(LifecycleMarks.MIGRATION, migration);
  }

  /** Deletes the ranges between the kept prefixes. No key of a partial copy is kept. */
  private List<Operation> listRangeDeletions(DroppedState state) {
    var operations = new ArrayList<>(List.of(CopyMarks.COMMIT));
    String start = "";
    for (String prefix : state.hasPartialCopy() ? List.<String>of() : options.keptOnRestore()) {
      // A prefix before the start is covered by a shorter one.
      if (start != null && prefix.compareTo(start) >= 0) {
        operations.add(new Operation.DeleteRange(start, prefix));
        start = KeyRange.withPrefix(prefix).end();
      }
    }
    if (start != null) {
      operations.add(new Operation.DeleteRange(start, null));
    }
    return operations;
  }

  private Stream<Entry> streamRestoredEntries(StateView state) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(state.scanPrefix(""), Spliterator.ORDERED), false)
        .filter(entry -> options.keptOnRestore().stream().noneMatch(entry.key()::startsWith));
  }
}
