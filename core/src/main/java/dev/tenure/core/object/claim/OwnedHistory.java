package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The reads of an owned object's history. They cover every appended record, and their callbacks may
 * run inside the call. Thread: the event loop.
 */
public interface OwnedHistory {
  /**
   * Finds the last write that is not after {@code position} in epoch or in sequence. The result
   * equals {@code position} exactly if that is in the history or has sequence 0 (R15). The callback
   * runs inside the call unless the epoch is older than the head's epoch table.
   */
  void findSurvivingPosition(Position position, Consumer<HistoryResult<Position>> callback);

  /** Whether {@link #findSurvivingPosition} has to read the bucket. */
  boolean needsBucketToCheck(Position position);

  /** Finds the {@code salvaged} writes that the history lacks. */
  void selectLostWrites(List<WriteRecord> salvaged, Consumer<HistoryResult<LostWrites>> callback);

  /**
   * Reads consecutive records from {@code afterSequence + 1}. It stops at the last one appended
   * before the call, or at the first that brings the total to {@code maxBytes}.
   */
  void readRecords(
      long afterSequence, long maxBytes, Consumer<HistoryResult<List<WriteRecord>>> callback);

  /** Builds a separate copy of the state as it was at {@code point}. */
  void readState(HistoryPoint point, Consumer<HistoryResult<RestoredState>> callback);

  /** Once {@code isExpired} is true, a read that has met an unreadable blob is not repeated. */
  void readState(
      HistoryPoint point,
      BooleanSupplier isExpired,
      Consumer<HistoryResult<RestoredState>> callback);

  void findPurgeSequence(HistoryPoint point, Consumer<HistoryResult<Long>> callback);
}
