package dev.tenure.harness.bench;

import dev.tenure.api.Position;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import java.util.function.Consumer;

/**
 * Checks the order of what one client receives, and sums up its content in constant memory for
 * {@link Board} to compare.
 *
 * <p>Thread: the client's generator thread.
 */
final class AnswerChecker {
  private final Consumer<String> onViolation;
  private Position lastConfirmed = Position.START;
  private Position lastSeen = Position.START;
  private Position lastReceived = Position.START;
  private long confirmedSum;
  private long seenSum;
  private long stateDigest;
  private int stateCount;

  AnswerChecker(Consumer<String> onViolation) {
    this.onViolation = onViolation;
  }

  void addConfirmation(Position position, byte operation, long bodyHash) {
    checkOrder("confirmation", lastConfirmed, position);
    lastConfirmed = position;
    confirmedSum += Digests.hashWrite(position, operation, bodyHash);
  }

  void addChange(ServerFrame.Change change) {
    checkOrder("change", lastSeen, change.position());
    lastSeen = change.position();
    lastReceived = lastSeen;
    for (ChangeOperation operation : change.operations()) {
      switch (operation) {
        case ChangeOperation.Put(String key, byte[] value) ->
            addSeenWrite(BoardMessages.PUT_SHAPE, key, value);
        case ChangeOperation.Append(String key, byte[] suffix) ->
            addSeenWrite(BoardMessages.APPEND_TO_SHAPE, key, suffix);
        case ChangeOperation.Delete(String key) ->
            addSeenWrite(BoardMessages.DELETE_SHAPE, key, new byte[0]);
        case ChangeOperation.DeleteRange range -> onViolation.accept("nobody sent " + range);
      }
    }
  }

  /** Adds a change that the session dropped. One attachment never sends a position twice. */
  void addSkippedChange(ServerFrame.Change change) {
    checkOrder("repeated change", lastReceived, change.position());
    lastReceived = change.position();
  }

  /** Starts another attachment, whose catch-up may repeat changes of the previous one. */
  void restartChanges() {
    lastReceived = Position.START;
  }

  /** Adds a piece of the state of the shapes. */
  void addState(ServerFrame.State piece) {
    if (piece.first()) {
      stateDigest = 0;
    }
    for (ServerFrame.Entry entry : piece.entries()) {
      stateDigest += hashEntry(entry.key(), entry.value());
    }
    if (piece.last()) {
      if (piece.position().sequence() < lastSeen.sequence()) {
        onViolation.accept("state at %s after change %s".formatted(piece.position(), lastSeen));
      }
      lastSeen = piece.position();
      stateCount++;
    }
  }

  Position getLastConfirmed() {
    return lastConfirmed;
  }

  Position getLastSeen() {
    return lastSeen;
  }

  long getConfirmedSum() {
    return confirmedSum;
  }

  long getSeenSum() {
    return seenSum;
  }

  /** Returns the digest of the last complete state. */
  long getStateDigest() {
    return stateDigest;
  }

  /** Returns whether a second state took the place of some changes. */
  boolean isResynchronized() {
    return stateCount > 1;
  }

  private void addSeenWrite(byte operation, String key, byte[] body) {
    seenSum += Digests.hashWrite(lastSeen, operation, hashEntry(key, body));
  }

  private static long hashEntry(String key, byte[] value) {
    return Digests.hashShape(
        ShapePayloads.parseShapeId(key), Digests.computeChecksum(value, 0), value.length);
  }

  private void checkOrder(String kind, Position previous, Position next) {
    if (next.sequence() <= previous.sequence() || next.epoch() < previous.epoch()) {
      onViolation.accept("%s at %s after one at %s".formatted(kind, next, previous));
    }
  }
}
