package dev.tenure.cli.scan;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Finds the position before a deletion or a purge that a state requests. A cluster that gets such a
 * state erases the object or its history.
 *
 * <p>Thread: any.
 */
public record ErasureRequests(BucketSession session, StoredObject object) {
  private static final long PAGE_BYTES = 1 << 20;

  /**
   * Returns the position before an unfinished request that is stamped {@code minTimeMillis} or
   * later, or else {@code end}. It omits no message, and no write that the erasure would have kept,
   * so a wrong clock cannot cause a loss.
   */
  public Position excludeLateRequest(Position end, long minTimeMillis) {
    return findLatePredecessor(end, minTimeMillis, _ -> true, ErasureRequests::isOmittable)
        .filter(_ -> isUnblockedErasure(readState(end)))
        .orElse(end);
  }

  /**
   * Like {@link #excludeLateRequest}, but it also goes back over writes and messages, to before a
   * request whose position {@code isProvenLate}. The stamp must agree, because a monotonic clock
   * can stop while its machine is suspended.
   */
  Position excludeProvenRequest(
      Position end, long minTimeMillis, Predicate<Position> isProvenLate) {
    var hasRequest = new AtomicBoolean();
    Position position =
        findLatePredecessor(
                end,
                minTimeMillis,
                request -> {
                  hasRequest.set(true);
                  return isProvenLate.test(request);
                },
                _ -> true)
            .orElse(end);
    return hasRequest.get() ? excludeLateRequest(position, minTimeMillis) : end;
  }

  private Optional<Position> findLatePredecessor(
      Position end,
      long minTimeMillis,
      Predicate<Position> isSelected,
      Predicate<WriteRecord> isOmittable) {
    History history = object.history();
    if (history.getLast().timeMillis() < minTimeMillis) {
      return Optional.empty();
    }
    Mark start = session.findRetainedPrefixEnd(history, new HistoryPoint.AtTime(minTimeMillis - 1));
    return findPredecessor(
        start.position(),
        end,
        record -> LifecycleMarks.requestsErasure(record) && isSelected.test(record.position()),
        isOmittable);
  }

  /**
   * Returns {@code end} if its state requests no deletion, and otherwise the position before that
   * request. It is {@link Position#START} if the history has no such position.
   */
  public Position excludeDeletion(Position end) {
    if (readState(end).getSystemValue(LifecycleMarks.DELETED) == null) {
      return end;
    }
    Position start = object.head().manifest().getStart().position();
    return findPredecessor(start, end, ErasureRequests::isDeletion, _ -> true)
        .orElse(Position.START);
  }

  /** Searches the records after {@code start} that only omittable ones follow until {@code end}. */
  private Optional<Position> findPredecessor(
      Position start,
      Position end,
      Predicate<WriteRecord> isRequest,
      Predicate<WriteRecord> isOmittable) {
    Position found = null;
    Position previous = start;
    long sequence = start.sequence();
    while (sequence < end.sequence()) {
      for (WriteRecord record : session.readRecords(object.history(), sequence, PAGE_BYTES)) {
        sequence = record.position().sequence();
        if (sequence > end.sequence()) {
          break;
        }
        // The states inside an import are partial.
        if (record.principal().equals(ObjectImporter.PRINCIPAL) || !isOmittable.test(record)) {
          found = null;
        } else if (found == null && isRequest.test(record)) {
          found = ConsistentCut.findRetainedPosition(object.head(), previous);
        }
        previous = RestoreMarks.leavesPartialRestore(record) ? previous : record.position();
      }
    }
    return Optional.ofNullable(found);
  }

  private ObjectState readState(Position position) {
    return session.readState(object, new HistoryPoint.AtPosition(position));
  }

  /** A deletion waits for the outbox, so its request may be old whatever its stamp says. */
  private static boolean isUnblockedErasure(ObjectState state) {
    return state.getSystemValue(LifecycleMarks.DELETED) == null
        ? PurgeMarks.getRequestedSequence(state) > 0
        : !state.scanOutbox(0).hasNext();
  }

  private static boolean isDeletion(WriteRecord record) {
    return record.operations().stream().anyMatch(LifecycleMarks::isDeletion);
  }

  private static boolean isOmittable(WriteRecord record) {
    boolean isDeletion = isDeletion(record);
    return record.operations().stream()
        .allMatch(
            operation ->
                switch (operation) {
                  case Operation.AddOutboxEntry _, Operation.RemoveOutboxEntry _ -> false;
                  case Operation.SystemPut put -> !put.key().startsWith(SystemKeys.INBOX_PREFIX);
                  // A repeat of a request without data is harmless.
                  case Operation.EraseReplies _,
                      Operation.IdempotentRequest _,
                      Operation.ClientMessage _ ->
                      true;
                  default -> isDeletion;
                });
  }
}
