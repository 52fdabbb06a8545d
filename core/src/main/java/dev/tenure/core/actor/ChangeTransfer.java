package dev.tenure.core.actor;

import dev.tenure.api.Position;
import dev.tenure.core.endpoint.SessionOutput;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.state.StateSnapshot;
import dev.tenure.core.state.WriteRecord;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the changes from a client's mirror up to a snapshot, and then Synced. It sends the snapshot
 * instead if the changes turn out to be longer, or if the history is slow, as in a bucket outage.
 *
 * <p>Thread: the loop.
 */
final class ChangeTransfer implements SessionBacklog.Transfer {
  private static final long READ_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private final Actor actor;
  private final SessionBacklog backlog;
  private final List<String> prefixes;
  private final StateSnapshot snapshot;
  private final ArrayDeque<ServerFrame.Change> changes = new ArrayDeque<>();
  private long readSequence;
  private long readBytes;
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
    this.readSequence = afterSequence;
    this.snapshot = snapshot;
  }

  @Override
  public SessionBacklog.Progress sendPiece(SessionOutput output) {
    if (fallback != null) {
      return fallback.sendPiece(output);
    }
    long remainingBytes = actor.getHost().getConfig().pieceBytes();
    while (remainingBytes > 0 && !changes.isEmpty()) {
      remainingBytes -= Subscriptions.getByteCount(changes.element());
      output.sendFrame(changes.remove());
    }
    if (!changes.isEmpty()) {
      return SessionBacklog.Progress.MORE;
    }
    Position end = snapshot.getPosition();
    if (readSequence == end.sequence()) {
      prefixes.forEach(prefix -> output.sendFrame(new ServerFrame.Synced(prefix, end)));
      return SessionBacklog.Progress.DONE;
    }
    if (!isReading) {
      readPage();
    }
    return SessionBacklog.Progress.WAITING;
  }

  private void readPage() {
    isReading = true;
    Cancellable timeout =
        actor.getHost().getScheduler().schedule(READ_TIMEOUT_NANOS, this::fallBack);
    actor
        .getSessions()
        .getChangePages()
        .readAfter(
            readSequence,
            () -> fallback == null,
            page -> {
              timeout.cancel();
              isReading = false;
              addPage(page);
            });
  }

  private void addPage(List<WriteRecord> page) {
    long missingCount = snapshot.getPosition().sequence() - readSequence;
    for (WriteRecord record : page.subList(0, (int) Math.min(page.size(), missingCount))) {
      readSequence = record.position().sequence();
      ServerFrame.Change change = Subscriptions.createChange(record, prefixes);
      if (change != null) {
        changes.add(change);
        readBytes += Subscriptions.getByteCount(change);
      }
    }
    if (page.isEmpty() || readBytes > snapshot.getStorageByteSize()) {
      fallBack();
    }
    backlog.scheduleFlush();
  }

  private void fallBack() {
    changes.clear();
    if (fallback == null) {
      actor.getHost().recordEvent("subscription_fell_back_to_state");
      fallback = new StateTransfer(prefixes, snapshot, actor.getHost().getConfig());
      backlog.scheduleFlush();
    }
  }
}
