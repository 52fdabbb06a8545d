package dev.tenure.core.session;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the changes that a client has missed, from the object's history. It sends the snapshot at
 * their end instead if they fail their {@link CatchUpCheck}, if they turn out to be longer, or if
 * the history is slow, as in a bucket outage.
 *
 * <p>Thread: the object's shard.
 */
final class ChangeTransfer implements Transfer {
  private static final long READ_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** A local read is slow if the node is overloaded, and the snapshot would add to that load. */
  private static final int LOCAL_READ_TIMEOUT_COUNT = 10;

  private final SessionContext context;
  private final ChangePageCache pages;
  private final List<String> prefixes;
  private final StateSnapshot snapshot;
  private final CatchUpCheck check;

  private List<ChangePageCache.Run> runs = List.of();
  private long sentSequence;
  private long sentBytes;
  private boolean isReading;
  private boolean isClosed;
  private Cancellable timeout = Cancellable.NONE;
  private @Nullable Transfer fallback;

  ChangeTransfer(
      SessionContext context,
      ChangePageCache pages,
      List<String> prefixes,
      long afterSequence,
      long subscribedSequence,
      StateSnapshot snapshot) {
    this.context = context;
    this.pages = pages;
    this.prefixes = prefixes;
    this.sentSequence = afterSequence;
    this.snapshot = snapshot;
    check = new CatchUpCheck(context.memory(), prefixes, afterSequence, subscribedSequence);
  }

  @Override
  public SessionEvent.@Nullable Frame takePiece(Runnable onReady) {
    if (fallback == null && runs.isEmpty() && !isReading) {
      readPage(onReady);
    }
    if (fallback != null) {
      return fallback.takePiece(onReady);
    }
    if (runs.isEmpty()) {
      return null;
    }
    ChangePageCache.Run run = runs.getFirst();
    setRuns(List.copyOf(runs.subList(1, runs.size())));
    long throughSequence = Math.min(snapshot.getPosition().sequence(), run.getLastSequence());
    SessionEvent.Frame piece = run.encodeChanges(prefixes, sentSequence, throughSequence);
    sentSequence = throughSequence;
    sentBytes += piece.frame().getLength();
    if (sentBytes > snapshot.getStorageByteSize()) {
      fallBack(onReady);
      return null;
    }
    return piece;
  }

  @Override
  public boolean isDone() {
    return fallback != null ? fallback.isDone() : sentSequence == snapshot.getPosition().sequence();
  }

  @Override
  public void close() {
    isClosed = true;
    check.close();
    setRuns(List.of());
    if (fallback != null) {
      fallback.close();
    }
  }

  private void readPage(Runnable onReady) {
    isReading = true;
    scheduleTimeout(1, onReady);
    long afterSequence = check.isComplete() ? sentSequence : check.getCheckedSequence();
    pages.readAfter(
        afterSequence,
        () -> fallback == null && !isClosed,
        page -> {
          timeout.cancel();
          isReading = false;
          if (fallback != null || isClosed) {
            return;
          }
          if (page.isEmpty() || (!check.isComplete() && !check.checkRuns(page))) {
            fallBack(onReady);
          } else {
            // A check of several pages is followed by another read from the first one.
            setRuns(check.isComplete() && afterSequence == sentSequence ? page : List.of());
            onReady.run();
          }
        });
  }

  private void scheduleTimeout(int timeoutCount, Runnable onReady) {
    Runnable expire =
        () -> {
          if (pages.isReadingLocally() && timeoutCount < LOCAL_READ_TIMEOUT_COUNT) {
            scheduleTimeout(timeoutCount + 1, onReady);
          } else {
            fallBack(onReady);
          }
        };
    timeout = context.scheduler().schedule(READ_TIMEOUT_NANOS, expire);
  }

  private void setRuns(List<ChangePageCache.Run> newRuns) {
    runs = pages.replaceRuns(runs, newRuns);
  }

  private void fallBack(Runnable onReady) {
    setRuns(List.of());
    check.close();
    if (fallback == null && !isClosed) {
      context.events().recordEvent("subscription_fell_back_to_state");
      fallback = new EncodedState(context, prefixes, snapshot).openTransfer();
      onReady.run();
    }
  }
}
