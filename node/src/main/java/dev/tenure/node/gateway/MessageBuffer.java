package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.wire.HostError;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP body or WebSocket message that a connection is receiving.
 *
 * <p>Invariant: its array is reserved before it is allocated, and the connection does not read
 * while it waits. A message of a known length waits only before its first byte. One of an unknown
 * length waits at most once, and such waiters hold at most half of what uploads can get.
 *
 * <p>Thread: the connection's.
 */
final class MessageBuffer {
  /** A message up to this size never waits, and is charged only if it outlasts its read. */
  static final int UNRESERVED_BYTES = 2 << 10;

  private static final byte[] EMPTY = new byte[0];

  /** A complete message. Its holder releases it, on any thread. */
  record Message(byte[] bytes, @Nullable Reservation reservation) {
    int getUnreservedBytes() {
      return reservation == null ? bytes.length : 0;
    }

    void release() {
      if (reservation != null) {
        reservation.release();
      }
    }
  }

  private final MemoryBudget budget;
  private final Executor executor;
  private final Runnable onGranted;
  private byte[] bytes = EMPTY;
  private int size;
  private @Nullable Reservation reservation;
  private @Nullable Wait wait;

  private final class Wait {
    final int capacity;
    final MemoryBudget.PendingReservation pending;

    Wait(int capacity) {
      this.capacity = capacity;
      pending =
          budget.reserveLater(
              MemoryPurpose.UPLOAD,
              MemoryBudget.getArrayBytes(capacity),
              granted -> executor.execute(() -> handleGranted(this, granted)));
    }
  }

  /** {@code onGranted} runs on {@code executor}, the connection's thread, when a wait has ended. */
  MessageBuffer(MemoryBudget budget, Executor executor, Runnable onGranted) {
    this.budget = budget;
    this.executor = executor;
    this.onGranted = onGranted;
  }

  /**
   * Makes room for {@code totalBytes}, or starts to wait for it and returns false.
   *
   * @param maxBytes the size that the message can reach; {@code totalBytes} if that is known
   */
  boolean tryEnsureCapacity(int totalBytes, int maxBytes) {
    if (totalBytes <= bytes.length || wait != null) {
      return wait == null;
    }
    int capacity = (int) Math.min(maxBytes, 2L * totalBytes);
    if (capacity <= UNRESERVED_BYTES) {
      resizeArray(capacity, null);
      return true;
    }
    if (capacity < maxBytes
        && budget.getUsedBytes(MemoryPurpose.UPLOAD) + capacity
            > budget.getAvailableBytes(MemoryPurpose.UPLOAD)) {
      capacity = maxBytes;
    }
    var grown = new Reservation(budget, MemoryPurpose.UPLOAD);
    if (grown.tryGrowTo(MemoryBudget.getArrayBytes(capacity))) {
      resizeArray(capacity, grown);
    } else {
      wait = new Wait(maxBytes);
    }
    return wait == null;
  }

  /** Makes room without credit, for the last input of a connection that has closed. */
  void ensureCapacity(int totalBytes) {
    cancelWait();
    if (totalBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(totalBytes, 2 * size));
    }
  }

  /** Moves {@code byteCount} from {@code input} to the end, and returns the whole array. */
  byte[] appendBytes(ByteBuf input, int byteCount) {
    input.readBytes(bytes, size, byteCount);
    size += byteCount;
    return bytes;
  }

  Message takeMessage() {
    var message =
        new Message(size == bytes.length ? bytes : Arrays.copyOf(bytes, size), reservation);
    if (reservation != null && size < bytes.length) {
      reservation.resizeTo(MemoryBudget.getArrayBytes(size));
    }
    reservation = null;
    discardMessage();
    return message;
  }

  void discardMessage() {
    cancelWait();
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
    bytes = EMPTY;
    size = 0;
  }

  int getSize() {
    return size;
  }

  /** Returns the part of the credit that has not been read. */
  int getMissingBytes() {
    return bytes.length - size;
  }

  int getUnreservedBytes() {
    return reservation == null ? bytes.length : 0;
  }

  boolean hasReservation() {
    return reservation != null;
  }

  boolean isWaiting() {
    return wait != null;
  }

  HostError createRefusal() {
    return budget.createRefusal(
        "the request or message", MemoryPurpose.UPLOAD, wait == null ? 0 : wait.capacity);
  }

  private void cancelWait() {
    if (wait != null) {
      wait.pending.tryCancel();
      wait = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleGranted(Wait ended, Reservation granted) {
    if (ended == wait) {
      wait = null;
      resizeArray(ended.capacity, granted);
      onGranted.run();
    } else {
      granted.release();
    }
  }

  private void resizeArray(int capacity, @Nullable Reservation replacement) {
    bytes = Arrays.copyOf(bytes, capacity);
    if (reservation != null) {
      reservation.release();
    }
    reservation = replacement;
  }
}
