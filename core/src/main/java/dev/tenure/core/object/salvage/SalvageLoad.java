package dev.tenure.core.object.salvage;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads an object's salvaged writes for a {@link SalvageEdit}, within the memory budget. A read
 * that outgrows the free memory drops its writes, measures the rest, and starts again with a
 * reservation for all.
 *
 * <p>Invariant: it waits only while it holds nothing. Thread: the event loop.
 */
public final class SalvageLoad {
  /** A write is held decoded and in the edited state, and its keys in the conflict index. */
  private static final int COPY_COUNT = 3;

  /** An operation as an object in the edit's records. */
  private static final long OPERATION_BYTES = 128;

  /** The entries of the state and of the conflict index for a key, or for another operation. */
  private static final long ENTRY_BYTES = 256;

  /** A record and its marks. */
  private static final long RECORD_BYTES = 1024;

  /** A record that is not selected is held without its operations. */
  private static final long UNSELECTED_RECORD_BYTES = 256;

  private record SizedWrite(WriteRecord record, Set<String> keys, long heapBytes) {
    static SizedWrite decode(byte[] encoded, List<PositionRange> selection) {
      WriteRecord.Stamp stamp = WriteRecord.peekStamp(encoded);
      if (!PositionRange.isSelected(selection, stamp.position())) {
        return new SizedWrite(
            new WriteRecord(stamp.position(), stamp.timeMillis(), "", 0, List.of()),
            Set.of(),
            UNSELECTED_RECORD_BYTES);
      }
      WriteRecord record = WriteRecord.decode(encoded);
      var keys = new HashSet<String>();
      long entryBytes = 0;
      for (Operation operation : record.operations()) {
        switch (operation) {
          case Operation.Put put -> keys.add(put.key());
          case Operation.Append append -> keys.add(append.key());
          case Operation.Delete delete -> keys.add(delete.key());
          default -> entryBytes += ENTRY_BYTES;
        }
      }
      return new SizedWrite(
          record,
          keys,
          entryBytes
              + COPY_COUNT * MemoryBudget.getArrayBytes(encoded.length)
              + OPERATION_BYTES * record.operations().size()
              + RECORD_BYTES);
    }
  }

  private final HostContext<?> host;
  private final ObjectId id;
  private final List<PositionRange> selection;
  private final TreeMap<Position, WriteRecord> writes = new TreeMap<>(Positions.WRITE_ORDER);
  private final Set<String> countedKeys = new HashSet<>();
  private Reservation reservation;
  private long requiredBytes;

  public SalvageLoad(HostContext<?> host, ObjectId id, List<PositionRange> selection) {
    this.selection = selection;
    this.host = host;
    this.id = id;
    this.reservation = new Reservation(host.node().memory().getBudget(), MemoryPurpose.HISTORY);
  }

  /** Reports the writes in position order and without repeats. */
  public void readWrites(Consumer<HistoryResult<List<WriteRecord>>> callback) {
    requiredBytes = 0;
    host.salvageStore()
        .visitObjectRecords(
            ObjectKey.of(id),
            records ->
                records.stream().map(record -> SizedWrite.decode(record, selection)).toList(),
            this::addWrites,
            chain(callback, _ -> finishRead(callback)));
  }

  /** Releases the memory. It follows the result of {@link #readWrites}. */
  public void close() {
    writes.clear();
    countedKeys.clear();
    reservation.release();
  }

  private boolean isReserved() {
    return requiredBytes <= reservation.getByteCount();
  }

  private void addWrites(List<SizedWrite> segment) {
    boolean wasReserved = isReserved();
    for (SizedWrite write : segment) {
      requiredBytes +=
          write.heapBytes + ENTRY_BYTES * write.keys.stream().filter(countedKeys::add).count();
    }
    if (wasReserved && reservation.tryGrowTo(requiredBytes)) {
      segment.forEach(write -> writes.putIfAbsent(write.record().position(), write.record()));
    } else {
      close();
    }
  }

  private void finishRead(Consumer<HistoryResult<List<WriteRecord>>> callback) {
    if (isReserved()) {
      callback.accept(new HistoryResult.Success<>(List.copyOf(writes.values())));
      return;
    }
    host.node()
        .memory()
        .reserve(
            "the salvage of " + id,
            MemoryPurpose.HISTORY,
            requiredBytes,
            granted -> {
              reservation = granted;
              readWrites(callback);
            },
            error ->
                callback.accept(
                    new HistoryResult.Failure<>(
                        HistoryResult.Cause.NO_MEMORY,
                        "nothing was applied, because " + error.message())));
  }
}
