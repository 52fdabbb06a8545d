package dev.tenure.harness.bench;

import dev.tenure.api.Position;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the order of what one client receives, and sums up its content in constant memory for
 * {@link Board} to compare.
 *
 * <p>Thread: the client's generator thread.
 */
final class AnswerChecker {
  private record SumRequest(long sequence, CompletableFuture<Long> seenSum) {}

  private final Consumer<String> onViolation;
  private @Nullable List<SumRequest> sumRequests;
  private Position lastConfirmed = Position.START;
  private Position lastSeen = Position.START;
  private Position lastReceived = Position.START;
  private long confirmedSum;
  private long seenSum;
  private long partialStateDigest;
  private long stateDigest;
  private int stateCount;

  AnswerChecker(Consumer<String> onViolation) {
    this.onViolation = onViolation;
  }

  void addConfirmation(Position position, long contentHash) {
    checkOrder("confirmation", lastConfirmed, position);
    lastConfirmed = position;
    confirmedSum += Digests.hashWrite(position, contentHash);
  }

  void addChange(ServerFrame.Change change) {
    checkOrder("change", lastSeen, change.position());
    lastSeen = change.position();
    lastReceived = lastSeen;
    long contentHash = 0;
    for (ChangeOperation operation : change.operations()) {
      contentHash += hashOperation(operation);
    }
    completeSumRequests(lastSeen.sequence() - 1);
    seenSum += Digests.hashWrite(lastSeen, contentHash);
    completeSumRequests(lastSeen.sequence());
  }

  /** Completes with {@link #getSeenSum} through {@code sequence}, which must not have passed. */
  CompletableFuture<Long> awaitSeenSum(long sequence) {
    var request = new SumRequest(sequence, new CompletableFuture<>());
    if (sumRequests == null) {
      sumRequests = new ArrayList<>();
    }
    sumRequests.add(request);
    completeSumRequests(lastSeen.sequence());
    return request.seenSum();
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
      partialStateDigest = 0;
    }
    for (ServerFrame.Entry entry : piece.entries()) {
      partialStateDigest += hashEntry(entry.key(), entry.value());
    }
    if (piece.last()) {
      if (piece.position().sequence() < lastSeen.sequence()) {
        onViolation.accept("state at %s after change %s".formatted(piece.position(), lastSeen));
      }
      lastSeen = piece.position();
      stateDigest = partialStateDigest;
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

  private void completeSumRequests(long throughSequence) {
    if (sumRequests != null) {
      sumRequests.removeIf(
          request -> request.sequence() <= throughSequence && request.seenSum().complete(seenSum));
    }
  }

  private long hashOperation(ChangeOperation operation) {
    return switch (operation) {
      case ChangeOperation.Put(String key, byte[] value) ->
          Digests.hashOperation(BoardMessages.PUT_SHAPE, hashEntry(key, value));
      case ChangeOperation.Append(String key, byte[] suffix) ->
          Digests.hashOperation(BoardMessages.APPEND_TO_SHAPE, hashEntry(key, suffix));
      case ChangeOperation.Delete(String key) ->
          Digests.hashOperation(BoardMessages.DELETE_SHAPE, hashEntry(key, new byte[0]));
      case ChangeOperation.DeleteRange range -> {
        onViolation.accept("nobody sent " + range);
        yield 0;
      }
    };
  }

  static long hashEntry(String key, byte[] value) {
    return Digests.hashShape(
        ShapePayloads.parseShapeId(key), Digests.computeChecksum(value, 0), value.length);
  }

  private void checkOrder(String kind, Position previous, Position next) {
    if (next.sequence() <= previous.sequence() || next.epoch() < previous.epoch()) {
      onViolation.accept("%s at %s after one at %s".formatted(kind, next, previous));
    }
  }
}
