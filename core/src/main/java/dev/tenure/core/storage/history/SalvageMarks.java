package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The system keys in which an object records which salvaged writes of one epoch (R11) were
 * delivered to it, and which of those were applied. A damaged disk delivers writes with gaps, which
 * a later disk fills, so both are exact sets.
 */
public final class SalvageMarks {
  static final String PREFIX = "salvage/";
  static final String KEPT_SUFFIX = "/kept";
  private static final String UNDELIVERED_SUFFIX = "/undelivered";
  private static final String UNAPPLIED_SUFFIX = "/unapplied";
  private static final String UNKNOWN_SUFFIX = "/unknown";

  private final String deliveredKey;
  private final SequenceRanges delivered;
  private final SequenceRanges applied;

  public SalvageMarks(StateView state, long epoch) {
    deliveredKey = PREFIX + epoch;
    long lastDelivered = getSequence(state, deliveredKey, 0);
    long firstKept = getSequence(state, deliveredKey + KEPT_SUFFIX, Long.MAX_VALUE);
    delivered =
        SequenceRanges.decode(
            lastDelivered, state.getSystemValue(deliveredKey + UNDELIVERED_SUFFIX));
    applied =
        SequenceRanges.decode(
            Math.min(lastDelivered, firstKept - 1),
            state.getSystemValue(deliveredKey + UNAPPLIED_SUFFIX));
    Position imported = ImportedEpochs.read(state).findLastWrite(epoch);
    if (imported.epoch() == epoch) {
      addPrefix(imported.sequence());
    }
  }

  /** Returns the key of the new id of a salvaged outbox entry whose {@code id} was taken. */
  public static String getOutboxIdKey(long epoch, long id) {
    return PREFIX + epoch + "/outbox/" + id;
  }

  /** Whether the salvaged {@code record}, or the write that it repeats, has been applied. */
  public static boolean isApplied(StateView state, WriteRecord record) {
    Position position = record.position();
    return new SalvageMarks(state, position.epoch())
            .applied.containsRange(position.sequence(), position.sequence())
        || isRepeat(state, record);
  }

  /**
   * Whether an import may have applied {@code record}, and its export did not say so. An import of
   * format 4 stored marks only for the epochs that had salvage at that time.
   *
   * @param importedSequence the bound for an epoch of which the import has stored nothing
   */
  static boolean isPossiblyImported(StateView state, WriteRecord record, long importedSequence) {
    Position position = record.position();
    boolean isUnmarked =
        state.getSystemValue(ImportedEpochs.KEY) == null
            && !new SalvageMarks(state, position.epoch()).isRangeApplied(1, 1);
    long unknownSequence = getSequence(state, PREFIX + position.epoch() + UNKNOWN_SUFFIX, 0);
    return (position.sequence() <= unknownSequence
            || (isUnmarked && position.sequence() <= importedSequence)
            || ImportedEpochs.read(state).isUnknown(position))
        && !isApplied(state, record);
  }

  /** Whether salvage wrote the lost {@code record}, and has handled its origin again since. */
  public static boolean isRepeat(StateView state, WriteRecord record) {
    for (SalvageOrigin origin : SalvageOrigin.listOrigins(record)) {
      var marks = new SalvageMarks(state, origin.epoch());
      SequenceRanges handled = origin.isApplied() ? marks.applied : marks.delivered;
      if (handled.containsRange(origin.firstSequence(), origin.lastSequence())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Writes the last operations of a record with {@code origins}.
   *
   * @param survivingSequence the history has the last origin's epoch through it; 0 if unknown
   * @param transaction applies each operation to {@code state} at once
   */
  public static void writeMarks(
      StateView state,
      List<SalvageOrigin> origins,
      long survivingSequence,
      Consumer<Operation> transaction) {
    for (SalvageOrigin origin : origins) {
      var marks = new SalvageMarks(state, origin.epoch());
      if (origin.equals(origins.getLast()) && marks.delivered.getLast() == 0) {
        marks.addPrefix(survivingSequence);
      }
      marks.addRange(origin.firstSequence(), origin.lastSequence(), origin.isApplied());
      marks.store(state, transaction);
    }
    transaction.accept(SalvageOrigin.createOperation(origins));
  }

  public boolean isDelivered(long sequence) {
    return delivered.containsRange(sequence, sequence);
  }

  /** Whether all writes from {@code firstSequence} through {@code lastSequence} are applied. */
  public boolean isRangeApplied(long firstSequence, long lastSequence) {
    return applied.containsRange(firstSequence, lastSequence);
  }

  /**
   * Whether exactly the writes between {@code survivingSequence} and {@code sequence} are applied.
   */
  public boolean isNextToApply(long survivingSequence, long sequence) {
    return applied.getLast() < sequence
        && applied.containsRange(survivingSequence + 1, sequence - 1);
  }

  private void addPrefix(long lastSequence) {
    addRange(1, lastSequence, true);
  }

  private void addRange(long first, long last, boolean isApplied) {
    delivered.addRange(first, last);
    if (isApplied) {
      applied.addRange(first, last);
    }
  }

  private void store(StateView state, Consumer<Operation> transaction) {
    boolean isLastKept = applied.getLast() < delivered.getLast();
    storeValue(state, "", encodeSequence(delivered.getLast()), transaction);
    storeValue(
        state,
        KEPT_SUFFIX,
        isLastKept ? encodeSequence(applied.getLast() + 1) : new byte[0],
        transaction);
    storeValue(state, UNDELIVERED_SUFFIX, delivered.encodeGaps(), transaction);
    storeValue(state, UNAPPLIED_SUFFIX, applied.encodeGaps(), transaction);
  }

  /** An empty {@code value} deletes the key. */
  private void storeValue(
      StateView state, String suffix, byte[] value, Consumer<Operation> transaction) {
    String key = deliveredKey + suffix;
    if (!Arrays.equals(state.getSystemValue(key), value.length == 0 ? null : value)) {
      transaction.accept(
          value.length == 0
              ? new Operation.SystemDelete(key)
              : new Operation.SystemPut(key, value));
    }
  }

  private static long getSequence(StateView state, String key, long defaultSequence) {
    byte[] value = state.getSystemValue(key);
    return value == null ? defaultSequence : new ByteReader(value).readVarint();
  }

  private static byte[] encodeSequence(long sequence) {
    return new ByteWriter(9).writeVarint(sequence).toByteArray();
  }
}
