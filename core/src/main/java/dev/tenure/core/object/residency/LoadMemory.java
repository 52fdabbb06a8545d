package dev.tenure.core.object.residency;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LoadLimit;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.wire.HostError;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a state that is being built. A head gives only bounds of the size, so a build that
 * outgrows its reservation is dropped, and starts again with a larger one.
 *
 * <p>Invariant: it waits only while it holds nothing but a large head, and every wait has a
 * timeout. Thread: the event loop.
 */
public final class LoadMemory {
  /**
   * A state's heap slightly exceeds its stored size. This part of a reservation is never refused,
   * because the repeat of a load asks for far more.
   */
  private static final int OVERHEAD_DIVISOR = 128;

  private final NodeContext node;
  private final MemoryBudget budget;
  private final ObjectId objectId;
  private final MemoryPurpose purpose;
  private final HistoryStore store;
  private Reservation reservation;
  private @Nullable Reservation smallLoadBuffers;
  private @Nullable Reservation headReservation;
  private Cancellable tail = Cancellable.NONE;
  private long exceededBytes;
  private boolean exceedsCapacity;
  private boolean isClosed;
  private boolean failsOnUnreadableBlobs;
  private boolean waitsForUnreadableBlobs;
  private @Nullable String unreadableKey;
  private boolean isUrgent = true;
  private BooleanSupplier isExpired = () -> false;
  private Runnable onUrgent = () -> {};

  /** Builds a state with {@code store}, whose {@link LoadLimit} reserves as the state grows. */
  interface Builder {
    void buildState(HistoryStore store, Consumer<HistoryResult<ObjectState>> callback);
  }

  public LoadMemory(
      NodeContext node, HistoryStore store, ObjectId objectId, MemoryPurpose purpose) {
    this.node = node;
    this.budget = node.memory().getBudget();
    this.objectId = objectId;
    this.purpose = purpose;
    this.store = store;
    this.reservation = new Reservation(budget, purpose);
  }

  /** Makes builds fail with {@code UNREADABLE} instead of retrying a blob without end. */
  public void failOnUnreadableBlobs() {
    failsOnUnreadableBlobs = true;
  }

  /** Makes a build wait for an unreadable blob without its memory, and then start again. */
  public void releaseWhileBlobsAreUnreadable() {
    waitsForUnreadableBlobs = true;
  }

  /** Makes a build fail instead of starting again once {@code condition} is true. */
  public void setExpiryCondition(BooleanSupplier condition) {
    isExpired = condition;
  }

  /** Tells whether a write or a request waits for the state, which is the default. */
  public void setUrgent(boolean newIsUrgent) {
    isUrgent = newIsUrgent;
    if (isUrgent) {
      onUrgent.run();
    }
  }

  /** Runs {@code listener} now if the load is urgent, and whenever it becomes so. */
  void setUrgencyListener(Runnable listener) {
    onUrgent = listener;
    setUrgent(isUrgent);
  }

  /** After a build it covers exactly the state. */
  public Reservation getReservation() {
    return reservation;
  }

  /** Returns the size at which the last build was dropped, or 0. */
  public long getExceededBytes() {
    return exceededBytes;
  }

  /** Whether the last build requested more than this node grants when it is empty. */
  public boolean exceedsCapacity() {
    return exceedsCapacity;
  }

  /** Releases the memory, and ends a build that is in progress. */
  public void close() {
    isClosed = true;
    reservation.release();
    if (smallLoadBuffers != null) {
      smallLoadBuffers.release();
    }
    if (headReservation != null) {
      headReservation.release();
    }
    replaceTail(Cancellable.NONE);
  }

  /** Holds up to {@code byteCount} for the copies of a large head, until {@link #close}. */
  public void reserveHead(long byteCount, Runnable onGranted, Consumer<HostError> onRefused) {
    if (headReservation != null) {
      onGranted.run();
      return;
    }
    Consumer<Reservation> keep =
        granted -> {
          if (isClosed || headReservation != null) {
            granted.release();
          } else {
            headReservation = granted;
          }
          if (!isClosed) {
            onGranted.run();
          }
        };
    long maxBytes = budget.getCapacityBytes(MemoryPurpose.LOAD) - budget.getLimitBytes() / 16;
    node.memory()
        .reserve(objectId, MemoryPurpose.LOAD, Math.min(byteCount, maxBytes), keep, onRefused);
  }

  /** Takes over the state that {@code source} has built. Neither may have a build in progress. */
  public void takeReservation(LoadMemory source) {
    reservation.release();
    reservation = source.reservation;
    source.reservation = new Reservation(budget, purpose);
  }

  /** Keeps the memory of the tail that the build reads, and releases that of an earlier one. */
  public void replaceTail(Cancellable next) {
    tail.cancel();
    tail = next;
    if (isClosed) {
      next.cancel();
    }
  }

  /** Returns what a build reserves beside a state of up to {@code maxBytes}. */
  public static long getBufferBytes(MemoryBudget budget, long maxBytes) {
    return Math.min(2 * maxBytes, getMaxBufferBytes(budget));
  }

  /** Builds a state that is expected to have from {@code minBytes} to {@code maxBytes}. */
  void buildState(
      long minBytes,
      long maxBytes,
      Builder builder,
      Consumer<HistoryResult<ObjectState>> callback) {
    if (unreadableKey != null && isExpired.getAsBoolean()) {
      callback.accept(
          new HistoryResult.Failure<>(
              HistoryResult.Cause.UNREADABLE, "timed out reading bucket object " + unreadableKey));
      return;
    }
    long bufferBytes = getBufferBytes(budget, maxBytes);
    if (reservation.getByteCount() > 0) {
      rollForward(builder, callback);
      return;
    }
    long requestedBytes =
        Math.clamp(
            budget.getAttainableBytes(purpose),
            isLoadable(minBytes)
                ? Math.min(minBytes + bufferBytes, budget.getMaxStateBytes())
                : minBytes + bufferBytes,
            Math.max(minBytes, maxBytes) + bufferBytes);
    exceedsCapacity = requestedBytes > budget.getCapacityBytes(purpose);
    Consumer<HistoryResult<ObjectState>> onResult =
        result -> {
          if (waitsForUnreadableBlobs
              && !isClosed
              && result instanceof HistoryResult.Failure<?> failure
              && failure.cause() == HistoryResult.Cause.UNREADABLE) {
            store.waitForBlob(
                Objects.requireNonNull(unreadableKey),
                () -> buildState(minBytes, maxBytes, builder, callback));
          } else if (exceededBytes == 0 || isClosed) {
            callback.accept(result);
          } else {
            node.events().recordEvent("load_exceeded_reservation");
            long nextMaxBytes = Math.max(maxBytes, 2 * exceededBytes);
            long nextMinBytes =
                exceededBytes < budget.getMaxStateBytes() || isLoadable(exceededBytes)
                    ? Math.min(exceededBytes + exceededBytes / 4, budget.getMaxStateBytes())
                    : Math.max(exceededBytes, maxBytes);
            buildState(nextMinBytes, nextMaxBytes, builder, callback);
          }
        };
    Consumer<HostError> onRefused =
        error ->
            callback.accept(
                new HistoryResult.Failure<>(HistoryResult.Cause.NO_MEMORY, error.message()));
    if (purpose == MemoryPurpose.LOAD
        && (exceededBytes == 0 || smallLoadBuffers == null)
        && bufferBytes > 0
        && budget.isSmall(purpose, minBytes)
        && !budget.canReserve(purpose, requestedBytes)) {
      buildSmallState(bufferBytes, builder, onResult, onRefused);
      return;
    }
    node.memory()
        .reserve(
            objectId,
            purpose,
            requestedBytes,
            granted -> {
              reservation = granted;
              long assuredBytes = requestedBytes + requestedBytes / OVERHEAD_DIVISOR;
              runBuilder(
                  builder,
                  heapBytes -> {
                    granted.resizeTo(
                        Math.max(
                            granted.getByteCount(),
                            Math.min(heapBytes + bufferBytes, assuredBytes)));
                    return tryGrow(granted, heapBytes, bufferBytes);
                  },
                  onResult);
            },
            onRefused);
  }

  /**
   * Builds a state only while it stays small. Its history may be much larger, so the buffers are
   * reserved apart from the states, whose share busy objects can hold for any time.
   */
  private void buildSmallState(
      long bufferBytes,
      Builder builder,
      Consumer<HistoryResult<ObjectState>> callback,
      Consumer<HostError> onRefused) {
    node.memory()
        .reserve(
            objectId,
            MemoryPurpose.SMALL_LOAD,
            bufferBytes,
            buffers -> {
              smallLoadBuffers = buffers;
              if (isClosed) {
                buffers.release();
              }
              runBuilder(
                  builder,
                  this::tryGrowSmallState,
                  result -> {
                    buffers.release();
                    callback.accept(result);
                  });
            },
            onRefused);
  }

  private boolean tryGrowSmallState(long heapBytes) {
    return budget.isSmall(purpose, heapBytes)
        && (reservation.tryGrowTo(heapBytes) || reservation.tryOverdrawTo(heapBytes));
  }

  private boolean isLoadable(long stateBytes) {
    return purpose == MemoryPurpose.LOAD && stateBytes <= budget.getMaxLoadableBytes();
  }

  /**
   * A load that holds {@link MemoryBudget#getMaxStateBytes} is the only large state of its node. It
   * may exceed the share of states, so that every state that the node has admitted can be loaded.
   */
  private boolean tryGrow(Reservation granted, long stateBytes, long bufferBytes) {
    if (isLoadable(stateBytes) && granted.getByteCount() >= budget.getMaxStateBytes()) {
      granted.resizeTo(Math.max(granted.getByteCount(), stateBytes + bufferBytes));
    }
    return granted.tryGrowTo(stateBytes + bufferBytes);
  }

  /** It cannot wait while it holds the earlier state, so only a short tail is never refused. */
  private void rollForward(Builder builder, Consumer<HistoryResult<ObjectState>> callback) {
    long assuredBytes = reservation.getByteCount() + budget.getLimitBytes() / 512;
    runBuilder(
        builder,
        heapBytes -> {
          reservation.resizeTo(
              Math.max(reservation.getByteCount(), Math.min(heapBytes, assuredBytes)));
          return reservation.tryGrowTo(heapBytes);
        },
        result ->
            callback.accept(
                exceededBytes == 0
                    ? result
                    : new HistoryResult.Failure<>(
                        HistoryResult.Cause.NO_MEMORY,
                        budget.createRefusal(objectId, purpose, exceededBytes).message())));
  }

  public void buildStateAt(
      History history, HistoryPoint point, Consumer<HistoryResult<ObjectState>> callback) {
    buildState(
        0,
        history.estimateRestoreBytes(),
        (store, onState) -> new HistoryReader(store).readState(history, point, onState),
        callback);
  }

  private void runBuilder(
      Builder builder, LongPredicate tryReserve, Consumer<HistoryResult<ObjectState>> callback) {
    exceededBytes = 0;
    // A window ends with an input that exceeds it, and each input is held compressed too.
    var limit =
        new LoadLimit(
            getMaxBufferBytes(budget) / 3,
            heapBytes -> {
              if (!isClosed && exceededBytes == 0 && !tryReserve.test(heapBytes)) {
                exceededBytes = heapBytes;
              }
              return !isClosed && exceededBytes == 0;
            },
            failsOnUnreadableBlobs || waitsForUnreadableBlobs ? this::probeBucket : null,
            purpose != MemoryPurpose.LOAD,
            key -> unreadableKey = key);
    builder.buildState(
        store.withLoadLimit(limit),
        result -> {
          reservation.resizeTo(
              !isClosed && result instanceof HistoryResult.Success<ObjectState>(ObjectState state)
                  ? state.getHeapBytes()
                  : 0);
          callback.accept(result);
        });
  }

  /** Only an object's own state keeps its memory through an outage of the whole bucket. */
  private void probeBucket(Runnable retry) {
    if (purpose == MemoryPurpose.LOAD) {
      node.objectBucket().get(ClusterIdentity.KEY, _ -> retry.run());
    } else {
      retry.run();
    }
  }

  private static long getMaxBufferBytes(MemoryBudget budget) {
    return Math.min(budget.getLoadBufferBytes(), 3 * LoadLimit.DEFAULT.windowBytes());
  }
}
