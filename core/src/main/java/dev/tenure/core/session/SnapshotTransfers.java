package dev.tenure.core.session;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transfers of one object that keep a snapshot alive. When writes have made the oldest costly
 * and memory is short, its reader is dropped.
 *
 * <p>Thread: the shard.
 */
final class SnapshotTransfers {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final SessionContext context;
  private final ChangeHistory history;
  private final Runnable onEmpty;
  private final LinkedHashSet<PinningTransfer> transfers = new LinkedHashSet<>(2);
  private Cancellable check;
  private long snapshotBytes;

  private final class PinningTransfer implements Transfer {
    private final Consumer<HostError> onDropped;
    private final Transfer delegate;
    private final long heapBytes;
    private final long startSupersededBytes = history.getSupersededBytes();

    PinningTransfer(Consumer<HostError> onDropped, Transfer delegate, long heapBytes) {
      this.onDropped = onDropped;
      this.delegate = delegate;
      this.heapBytes = heapBytes;
    }

    @Override
    public SessionEvent.@Nullable Frame takePiece(Runnable onReady) {
      return delegate.takePiece(onReady);
    }

    @Override
    public boolean isDone() {
      return delegate.isDone();
    }

    @Override
    public void close() {
      delegate.close();
      transfers.remove(this);
      snapshotBytes -= heapBytes;
      if (transfers.isEmpty()) {
        check.cancel();
        onEmpty.run();
      }
    }
  }

  /** The instance is not used again after {@code onEmpty}. */
  SnapshotTransfers(SessionContext context, ChangeHistory history, Runnable onEmpty) {
    this.context = context;
    this.history = history;
    this.onEmpty = onEmpty;
    check = context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::dropCostlyReaders);
  }

  /** {@code onDropped} has to close the result. */
  Transfer trackTransfer(Transfer transfer, StateSnapshot snapshot, Consumer<HostError> onDropped) {
    var pinning = new PinningTransfer(onDropped, transfer, snapshot.getHeapBytes());
    transfers.add(pinning);
    snapshotBytes += pinning.heapBytes;
    return pinning;
  }

  long getRetainedBytes() {
    return transfers.isEmpty()
        ? 0
        : Math.min(
            snapshotBytes,
            history.getSupersededBytes() - transfers.getFirst().startSupersededBytes);
  }

  private void dropCostlyReaders() {
    check = context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::dropCostlyReaders);
    MemoryBudget budget = context.memory().getBudget();
    while (getRetainedBytes() > budget.getLimitBytes() / 256 && budget.getEvictionBytes() > 0) {
      context.events().recordEvent("slow_reader_dropped");
      String message = "the client's download retains %d bytes".formatted(getRetainedBytes());
      transfers.getFirst().onDropped.accept(HostError.of(ErrorCode.SLOW_READER, message));
    }
  }
}
