package dev.tenure.core.object.turn;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One item of an object's mailbox.
 *
 * <p>Invariant: an item is immutable and acts only through the runtime, so it can run again if its
 * turn is abandoned. Thread: a turn, except where a method says otherwise.
 */
public interface Work {
  /** Bounds how long a busy object keeps the shard from the others. */
  int MAX_COUNT_PER_TURN = 256;

  /** An item that needs no activated instance, and runs even if the object refuses handlers. */
  interface WithoutHandler extends Work {
    @Override
    default boolean runsHandler() {
      return false;
    }
  }

  /** Takes the place of {@code work}, in which the host's own code has thrown. */
  record FailureAnswer(Work work, Consumer<ObjectRuntime> answer) implements WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      answer.accept(runtime);
    }

    @Override
    public void cancel() {
      work.cancel();
    }

    @Override
    public long getByteCount() {
      return work.getByteCount();
    }
  }

  /**
   * Ends an item without a trace, from inside its handler. Whoever throws it runs the item again.
   */
  final class Suspension extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Suspension() {
      super(null, null, false, false);
    }
  }

  /** What an item does after a {@link MemoryShortage}. */
  enum ShortagePolicy {
    /** It cannot run twice, so its handler fails with the refusal. */
    FAIL,
    /** It runs again, and the later items wait for it. */
    WAIT_IN_ORDER,
    /** It runs again, and the later items go on meanwhile. */
    WAIT_UNORDERED
  }

  /** Runs the item. If {@link #runsHandler}, the application instance is activated. */
  void run(ObjectRuntime runtime);

  /** Takes the place of {@link #run} if the object cannot run handlers. */
  default void refuse(ObjectRuntime runtime, Refusal refusal) {}

  default boolean runsHandler() {
    return true;
  }

  /** Whether it may be a transaction of a script's alarm. */
  default boolean mayContinueAlarm() {
    return false;
  }

  /** Whether a script's {@code onRestore} has to precede this item. */
  default boolean waitsForRestoreReport() {
    return true;
  }

  /** It is also true for an item that needs no activation, but ends in a continuation. */
  default boolean mayRunApplicationCode() {
    return runsHandler();
  }

  /**
   * Returns the item that answers for this one after the host's own code has thrown in it, or null
   * if the object cannot continue without this item. Thread: the shard.
   */
  default @Nullable Work createFailureAnswer(Refusal refusal) {
    return runsHandler() ? new FailureAnswer(this, runtime -> refuse(runtime, refusal)) : null;
  }

  /** Runs on the shard, in place of {@link #run}, if the object stops first. */
  default void cancel() {}

  /** Returns the client's bytes that the item holds. */
  default byte[] getPayload() {
    return Bytes.EMPTY;
  }

  /** Returns the size of all data that the item holds. */
  default long getByteCount() {
    return getPayload().length;
  }

  default ShortagePolicy getShortagePolicy() {
    return ShortagePolicy.WAIT_IN_ORDER;
  }

  /** Returns a hash that is the same when a client repeats this work at another owner. */
  default int getFingerprint() {
    return Arrays.hashCode(getPayload());
  }

  /**
   * Like {@link #getFingerprint}, but identifies the task of a task result. A caller is no suitable
   * origin: crashes that only interrupt its healthy calls would quarantine the object.
   */
  default int getOriginFingerprint() {
    return getFingerprint();
  }

  /** Whether this is part of an HTTP request or a call, whose sender may change it in a retry. */
  default boolean isRequest() {
    return false;
  }

  /** Like {@link #getFingerprint}, but includes the client or sender. It is 0 without one. */
  default int getSenderFingerprint() {
    return 0;
  }

  /**
   * For a continuation, returns a hash of the work that attached it and of its index among that
   * work's continuations. Returns 0 for other work.
   */
  default int getChainFingerprint() {
    return 0;
  }
}
