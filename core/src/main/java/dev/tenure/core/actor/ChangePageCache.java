package dev.tenure.core.actor;

import dev.tenure.core.history.HistoryResult;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.state.WriteRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads an object's records for the subscribers that resume. After a failover they all ask for
 * about the same range at once, so one read is in flight and its page is kept for a moment.
 *
 * <p>Thread: the loop.
 */
final class ChangePageCache {
  private static final int PIECES_PER_PAGE = 16;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  private final Actor actor;
  private final TaskLimiter reads = new TaskLimiter(1);
  private List<WriteRecord> page = List.of();
  private Cancellable expiry = Cancellable.NONE;

  ChangePageCache(Actor actor) {
    this.actor = actor;
  }

  /**
   * Passes on the next records after {@code afterSequence}, or none if they cannot be read or are
   * no longer needed when the read could start. The callback may run inside this call.
   */
  void readAfter(
      long afterSequence, BooleanSupplier isNeeded, Consumer<List<WriteRecord>> callback) {
    reads.submit(
        onDone -> {
          Runnable finish =
              () -> {
                callback.accept(findAfter(afterSequence));
                onDone.run();
              };
          if (isNeeded.getAsBoolean() && findAfter(afterSequence).isEmpty()) {
            readPage(afterSequence, finish);
          } else {
            finish.run();
          }
        });
  }

  private void readPage(long afterSequence, Runnable onDone) {
    ActorHost host = actor.getHost();
    host.recordEvent("subscription_read_changes");
    actor
        .getOwned()
        .readRecords(
            afterSequence,
            (long) PIECES_PER_PAGE * host.getConfig().pieceBytes(),
            result -> {
              if (result
                  instanceof HistoryResult.Success<List<WriteRecord>>(List<WriteRecord> records)) {
                page = records;
                expiry.cancel();
                expiry = host.getScheduler().schedule(LIFETIME_NANOS, () -> page = List.of());
              }
              onDone.run();
            });
  }

  private List<WriteRecord> findAfter(long afterSequence) {
    long index = page.isEmpty() ? -1 : afterSequence + 1 - page.getFirst().position().sequence();
    return index < 0 || index >= page.size() ? List.of() : page.subList((int) index, page.size());
  }
}
