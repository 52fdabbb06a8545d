package dev.tenure.core.actor;

import dev.tenure.core.endpoint.SessionOutput;
import dev.tenure.core.history.HistoryResult;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.state.StateSnapshot;
import dev.tenure.core.state.WriteRecord;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the changes from a client's mirror up to a snapshot, and then Synced. If the history is
 * unavailable or slow, as in a bucket outage, it sends the snapshot instead.
 *
 * <p>Thread: the loop.
 */
final class ChangeTransfer implements SessionBacklog.Transfer {
  private static final long READ_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  private static final int PIECES_PER_READ = 16;

  private final Actor actor;
  private final SessionBacklog backlog;
  private final List<String> prefixes;
  private final StateSnapshot snapshot;
  private final ArrayDeque<WriteRecord> records = new ArrayDeque<>();
  private long sentSequence;
  private boolean isReading;
  private @Nullable StateTransfer fallback;

  ChangeTransfer(
      Actor actor,
      SessionBacklog backlog,
      List<String> prefixes,
      long afterSequence,
      StateSnapshot snapshot) {
    this.actor = actor;
    this.backlog = backlog;
    this.prefixes = prefixes;
    this.sentSequence = afterSequence;
    this.snapshot = snapshot;
  }

  @Override
  public SessionBacklog.Progress sendPiece(SessionOutput output) {
    if (fallback != null) {
      return fallback.sendPiece(output);
    }
    long endSequence = snapshot.getPosition().sequence();
    long remainingBytes = actor.getHost().getConfig().pieceBytes();
    while (sentSequence < endSequence && remainingBytes > 0 && !records.isEmpty()) {
      WriteRecord record = records.remove();
      sentSequence = record.position().sequence();
      ServerFrame.Change change = Subscriptions.createChange(record, prefixes);
      if (change != null) {
        output.sendFrame(change);
        remainingBytes -= Subscriptions.getByteCount(change);
      }
    }
    if (sentSequence == endSequence) {
      prefixes.forEach(
          prefix -> output.sendFrame(new ServerFrame.Synced(prefix, snapshot.getPosition())));
      return SessionBacklog.Progress.DONE;
    }
    if (!records.isEmpty()) {
      return SessionBacklog.Progress.MORE;
    }
    if (!isReading) {
      readRecords();
    }
    return SessionBacklog.Progress.WAITING;
  }

  private void readRecords() {
    isReading = true;
    ActorHost host = actor.getHost();
    host.recordEvent("subscription_read_changes");
    Cancellable timeout = host.getScheduler().schedule(READ_TIMEOUT_NANOS, this::fallBack);
    actor
        .getOwned()
        .readRecords(
            sentSequence,
            (long) PIECES_PER_READ * host.getConfig().pieceBytes(),
            result -> {
              timeout.cancel();
              isReading = false;
              if (result instanceof HistoryResult.Success<List<WriteRecord>>(List<WriteRecord> page)
                  && !page.isEmpty()) {
                records.addAll(page);
                backlog.scheduleFlush();
              } else {
                fallBack();
              }
            });
  }

  private void fallBack() {
    if (fallback == null) {
      actor.getHost().recordEvent("subscription_fell_back_to_state");
      fallback = new StateTransfer(prefixes, snapshot, actor.getHost().getConfig());
      backlog.scheduleFlush();
    }
  }
}
