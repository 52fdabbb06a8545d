package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs once it holds its {@link TurnAllowance}, or the memory of its {@link
 * MemoryShortage}.
 *
 * @param waitCount how often the work has waited after a shortage, this time included
 */
public record MemoryWait(Work work, MemoryPurpose purpose, long byteCount, int waitCount) {
  static final int MAX_WAIT_COUNT = 3;

  /** Passes on the item that runs or refuses the work. Thread: the shard. */
  public void start(MemoryAccount memory, ObjectId objectId, Consumer<Work> onReady) {
    memory.addBytes(MemoryPurpose.MAILBOX, work.getByteCount());
    Consumer<Work> finish =
        next -> {
          memory.release(MemoryPurpose.MAILBOX, work.getByteCount());
          onReady.accept(next);
        };
    memory.reserve(
        objectId,
        purpose,
        byteCount,
        reservation -> finish.accept(new Granted(work, reservation, waitCount)),
        // Most work uses none of an allowance, so after the timeout it runs without one.
        error ->
            finish.accept(
                purpose == MemoryPurpose.ALLOWANCE
                    ? new Granted(work, new Reservation(memory.getBudget(), purpose), waitCount)
                    : new Refused(work, Refusal.of(error))));
  }

  /** Whether the later items of the mailbox wait too. */
  public boolean isInOrder() {
    return purpose == MemoryPurpose.ALLOWANCE
        || work.getShortagePolicy() == Work.ShortagePolicy.WAIT_IN_ORDER;
  }

  private interface Wrapper extends Work.WithoutHandler {
    Work work();

    @Override
    default void cancel() {
      work().cancel();
    }

    @Override
    default long getByteCount() {
      return work().getByteCount();
    }

    @Override
    default @Nullable Work createFailureAnswer(Refusal refusal) {
      return work().createFailureAnswer(refusal);
    }

    @Override
    default boolean isRequest() {
      return work().isRequest();
    }

    @Override
    default int getFingerprint() {
      return work().getFingerprint();
    }

    @Override
    default int getOriginFingerprint() {
      return work().getOriginFingerprint();
    }

    @Override
    default int getSenderFingerprint() {
      return work().getSenderFingerprint();
    }

    @Override
    default int getChainFingerprint() {
      return work().getChainFingerprint();
    }
  }

  private record Granted(Work work, Reservation reservation, int waitCount) implements Wrapper {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.getMemory().adopt(reservation);
      // The shortage may have discarded the instance, whose activation then comes first.
      do {
        runtime.execute(work, waitCount);
      } while (!runtime.getOutput().isFull() && runtime.getOutput().removeFollowUp(work));
    }

    @Override
    public void cancel() {
      reservation.release();
      work.cancel();
    }
  }

  private record Refused(Work work, Refusal refusal) implements Wrapper {
    @Override
    public void run(ObjectRuntime runtime) {
      work.refuse(runtime, refusal);
    }
  }
}
