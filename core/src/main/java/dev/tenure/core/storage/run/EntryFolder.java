package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Folds the entries that several layers have for one key into one, from the newest down. */
final class EntryFolder {
  private final RunSession session;
  private @Nullable RunEntry result;
  private long reservedBytes;

  EntryFolder(RunSession session) {
    this.session = session;
  }

  /** Forgets the result, and releases its memory. */
  void clear() {
    result = null;
    if (reservedBytes > 0) {
      session.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Returns null while no layer has changed the key. */
  @Nullable RunEntry getResult() {
    return result;
  }

  /** Whether no older layer matters. */
  boolean isComplete() {
    return result != null && result.kind() != Kind.PATCH;
  }

  /** Adds the entry of the next older layer. Returns false if the session has failed. */
  boolean addOlder(RunEntry older) {
    if (older.kind() == Kind.BOUNDARY || isComplete()) {
      return true;
    }
    if (result == null) {
      result = older;
      return true;
    }
    try {
      return foldPatch(older, result);
    } catch (MalformedDataException e) {
      session.fail(Patch.describeDamage(result, e));
      return false;
    }
  }

  /** States that no older layer has the key. Returns false if the session has failed. */
  boolean addAbsence() {
    return result == null
        || isComplete()
        || addOlder(RunEntry.createMarker(result.key(), Kind.DELETE, false));
  }

  private boolean foldPatch(RunEntry older, RunEntry patch) {
    Slice base = older.kind() == Kind.DELETE ? Slice.EMPTY : older.value();
    boolean isPatch = older.kind() == Kind.PATCH;
    long byteCount =
        MemoryBudget.getArrayBytes(
            isPatch
                ? Patch.estimateResultBytes(base, patch.value())
                : (long) base.length() + patch.value().length());
    if (!session.tryReserve(byteCount)) {
      return false;
    }
    long previousBytes = reservedBytes;
    reservedBytes += byteCount;
    session.addWork(100 + byteCount / 4);
    Slice value = isPatch ? Patch.combine(base, patch.value()) : Patch.apply(base, patch.value());
    result =
        new RunEntry(patch.key(), isPatch ? Kind.PATCH : Kind.PUT, patch.position(), value, false);
    session.release(previousBytes);
    reservedBytes = byteCount;
    return true;
  }
}
