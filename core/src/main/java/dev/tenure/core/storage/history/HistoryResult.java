package dev.tenure.core.storage.history;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The outcome of reading an object's history. Bucket failures are retried, except for {@link
 * Cause#UNREADABLE}.
 */
public sealed interface HistoryResult<T> {
  record Success<T>(T value) implements HistoryResult<T> {}

  /** {@code message} names the position or the bucket key. */
  record Failure<T>(Cause cause, String message) implements HistoryResult<T> {
    public <U> Failure<U> retype() {
      return new Failure<>(cause, message);
    }

    public HostError toError() {
      return HostError.of(
          switch (cause) {
            case NOT_IN_HISTORY, EXPIRED -> ErrorCode.NOT_FOUND;
            case NO_MEMORY -> ErrorCode.OVERLOADED;
            case MOVED, UNREADABLE, CONFLICT -> ErrorCode.UNAVAILABLE;
            case DAMAGED -> ErrorCode.CORRUPT_DATA;
          },
          message);
    }
  }

  enum Cause {
    /** No write of the object has the requested position. */
    NOT_IN_HISTORY,
    /** Retention has removed that part of the history. */
    EXPIRED,
    /** The node's memory budget has no room for the result. */
    NO_MEMORY,
    /** The reader no longer owns the object, and a later owner may have deleted the blobs. */
    MOVED,
    /** Reads of a blob keep failing although {@link LoadLimit#bucketProbe} succeeds. */
    UNREADABLE,
    /** The object has an owner, writes or a new head, which a command must not replace. */
    CONFLICT,
    /** A bucket object is missing, corrupt, or of a newer format. */
    DAMAGED
  }

  /** Returns a callback that passes a value to {@code next}, and a failure to {@code onFailure}. */
  static <T, U> Consumer<HistoryResult<T>> chain(
      Consumer<HistoryResult<U>> onFailure, Consumer<T> next) {
    return result -> {
      switch (result) {
        case Success<T>(T value) -> next.accept(value);
        case Failure<T> failure -> onFailure.accept(failure.retype());
      }
    };
  }

  /** Returns a callback that passes {@code mapper}'s result for a value, or a failure, on. */
  static <T, U> Consumer<HistoryResult<T>> map(
      Consumer<HistoryResult<U>> callback, Function<T, U> mapper) {
    return chain(callback, value -> callback.accept(new Success<>(mapper.apply(value))));
  }
}
