package dev.tenure.core.session.endpoint;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of a streamed HTTP body: a bounded buffer between one producer and one consumer.
 * Each of them is a client's connection, a worker, an object or a link to another node. See
 * journal/decisions/streamed-bodies.md.
 *
 * <p>Invariants: the producer gets credit only for reserved memory, and none before {@link
 * #tryOpen}, so a request whose body nobody has opened can go to another owner. The consumer gets
 * {@link End} only after every byte of a body that the producer has ended.
 *
 * <p>Thread: any. Callbacks run on the thread of their cause, outside the lock, and only queue a
 * task.
 */
public final class BodyStream {
  public static final long UNKNOWN_LENGTH = -1;
  public static final int MIN_WINDOW_BYTES = 4 << 10;
  public static final int MAX_WINDOW_BYTES = 1 << 20;

  /** How long a consumer may leave a body unread; see {@link #checkStall}. */
  public static final long STALL_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** Why the rest of a request's body is dropped once its response is complete. */
  public static final String REQUEST_ENDED = "the request has ended before its body was read";

  /** The window follows the size of the chunks, so that a stream of events keeps the smallest. */
  private static final int CHUNKS_PER_WINDOW = 16;

  private static final int GRANTS_PER_WINDOW = 4;

  /** Windows are at most small while their purpose holds more than this part of the budget. */
  private static final int BUDGET_DIVISOR = 10;

  private static final int SMALL_WINDOW_BYTES = 32 << 10;

  /** Smaller chunks are joined, because the reservation does not cover their headers. */
  private static final int MAX_JOINED_BYTES = 512;

  private static final long NOT_STALLED = Long.MAX_VALUE;

  /** The source of the bytes. */
  public interface Producer {
    /** Allows {@code byteCount} more bytes. */
    void handleCredit(int byteCount);

    /** Runs at most once, if the stream fails before {@link BodyStream#end}. */
    void handleCancel(String reason);
  }

  /** What a read returns. */
  public sealed interface Part {}

  /** A range of an array that nobody modifies. It is never empty. */
  public record Data(byte[] bytes, int offset, int length) implements Part {}

  /** The body is complete. */
  public record End() implements Part {}

  /** The body is incomplete. */
  public record Failure(String reason) implements Part {}

  private final MemoryBudget budget;
  private final Reservation reservation;
  private final long length;
  private final Producer producer;
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>(2);
  private final List<Runnable> finishListeners = new ArrayList<>(2);
  private @Nullable Runnable onReadable;

  /** Follows the chunks. */
  private @Nullable Part lastPart;

  private int chunkOffset;
  private int lastChunkBytes;
  private int windowBytes;
  private long creditBytes;
  private long writtenBytes;
  private long readBytes;
  private long stallStartMillis = NOT_STALLED;
  private boolean isConsumerWaiting;
  private boolean isFinished;

  /** {@code length} is the size that the body must have, or {@link #UNKNOWN_LENGTH}. */
  public BodyStream(MemoryBudget budget, MemoryPurpose purpose, long length, Producer producer) {
    this.budget = budget;
    this.reservation = new Reservation(budget, purpose);
    this.length = length;
    this.producer = producer;
  }

  public long getLength() {
    return length;
  }

  /** Takes {@code chunk}. Bytes beyond the credit are counted, and the producer bounds them. */
  public void write(byte[] chunk) {
    boolean isTooLong;
    Runnable listener = null;
    synchronized (this) {
      isTooLong = length != UNKNOWN_LENGTH && writtenBytes + chunk.length > length;
      if (lastPart == null && !isTooLong && chunk.length > 0) {
        appendChunk(chunk);
        listener = takeReadListener();
      }
    }
    if (isTooLong) {
      fail("the body exceeds its length of %d bytes".formatted(length));
    } else if (listener != null) {
      listener.run();
    }
  }

  private void appendChunk(byte[] chunk) {
    byte[] last = chunks.peekLast();
    if (last != null && last.length + chunk.length <= MAX_JOINED_BYTES) {
      byte[] joined = Arrays.copyOf(chunks.removeLast(), last.length + chunk.length);
      System.arraycopy(chunk, 0, joined, last.length, chunk.length);
      chunks.addLast(joined);
    } else {
      chunks.addLast(chunk);
    }
    lastChunkBytes = chunk.length;
    writtenBytes += chunk.length;
    creditBytes -= chunk.length;
    resizeReservation();
  }

  /** Completes the body. */
  public void end() {
    long byteCount = getWrittenBytes();
    if (length == UNKNOWN_LENGTH || byteCount == length) {
      setLastPart(new End());
    } else {
      fail("the body has ended after %d of its %d bytes".formatted(byteCount, length));
    }
  }

  /** Ends an incomplete body, after the bytes so far. It has no effect after {@link #end}. */
  public void fail(String reason) {
    if (setLastPart(new Failure(reason))) {
      producer.handleCancel(reason);
    }
  }

  private boolean setLastPart(Part part) {
    Runnable listener;
    synchronized (this) {
      if (lastPart != null) {
        return false;
      }
      lastPart = part;
      windowBytes = 0;
      resizeReservation();
      listener = takeReadListener();
    }
    if (listener != null) {
      listener.run();
    }
    return true;
  }

  /** Drops the unread bytes, and tells both ends. Whoever gives up a stream must call it. */
  public void abort(String reason) {
    fail(reason);
    synchronized (this) {
      if (isFinished) {
        return;
      }
      lastPart = lastPart instanceof Failure ? lastPart : new Failure(reason);
      chunks.clear();
      readBytes = writtenBytes;
    }
    finish();
  }

  /**
   * Aborts this request's body once its response, which may have {@code responseBody}, is complete.
   */
  public void abortAfterResponse(@Nullable BodyStream responseBody) {
    if (responseBody == null) {
      abort(REQUEST_ENDED);
    } else {
      responseBody.whenFinished(() -> abort(REQUEST_ENDED));
    }
  }

  /**
   * Makes the caller the consumer, and returns false if there is one. {@code onReadable} runs once
   * after each {@link #read} that has found no part.
   */
  public synchronized boolean tryOpen(Runnable onReadable) {
    if (this.onReadable != null) {
      return false;
    }
    this.onReadable = onReadable;
    return true;
  }

  /** Returns the next part, with at most {@code maxBytes}, or null if there is none yet. */
  public @Nullable Part read(int maxBytes) {
    Part part;
    int grantedBytes;
    synchronized (this) {
      byte[] chunk = chunks.peekFirst();
      if (chunk != null && maxBytes == 0) {
        return null;
      }
      part = chunk == null ? lastPart : takeData(chunk, maxBytes);
      isConsumerWaiting = part == null;
      stallStartMillis = NOT_STALLED;
      grantedBytes = lastPart == null ? grantCredit(part) : 0;
      resizeReservation();
    }
    if (grantedBytes > 0) {
      producer.handleCredit(grantedBytes);
    } else if (part instanceof End || part instanceof Failure) {
      finish();
    }
    return part;
  }

  private Data takeData(byte[] chunk, int maxBytes) {
    var data = new Data(chunk, chunkOffset, Math.min(maxBytes, chunk.length - chunkOffset));
    chunkOffset += data.length();
    readBytes += data.length();
    if (chunkOffset == chunk.length) {
      chunks.removeFirst();
      chunkOffset = 0;
    }
    return data;
  }

  /** Credit cannot be taken back, so the window shrinks only by what has been read. */
  private int grantCredit(@Nullable Part part) {
    boolean isCrowded =
        budget.getUsedBytes(reservation.getPurpose()) > budget.getLimitBytes() / BUDGET_DIVISOR;
    int targetBytes =
        Math.clamp(
            (long) CHUNKS_PER_WINDOW * lastChunkBytes,
            MIN_WINDOW_BYTES,
            isCrowded ? SMALL_WINDOW_BYTES : MAX_WINDOW_BYTES);
    if (part instanceof Data data && targetBytes < windowBytes) {
      windowBytes = Math.max(targetBytes, windowBytes - data.length());
    } else if (chunks.isEmpty() && targetBytes > windowBytes) {
      boolean isReserved = targetBytes > MIN_WINDOW_BYTES && reservation.tryGrowTo(targetBytes);
      windowBytes = isReserved ? targetBytes : Math.max(windowBytes, MIN_WINDOW_BYTES);
    }
    long freeBytes = windowBytes - creditBytes - getBufferedBytes();
    if (windowBytes == 0 || freeBytes < windowBytes / GRANTS_PER_WINDOW) {
      return 0;
    }
    int grantedBytes = (int) Math.min(freeBytes, Integer.MAX_VALUE);
    creditBytes += grantedBytes;
    return grantedBytes;
  }

  private void resizeReservation() {
    long openCreditBytes = lastPart == null ? Math.max(0, creditBytes) : 0;
    reservation.resizeTo(Math.max(windowBytes, openCreditBytes + getBufferedBytes()));
  }

  private @Nullable Runnable takeReadListener() {
    Runnable listener = isConsumerWaiting ? onReadable : null;
    isConsumerWaiting = false;
    return listener;
  }

  private void finish() {
    List<Runnable> listeners;
    synchronized (this) {
      isFinished = true;
      reservation.release();
      listeners = List.copyOf(finishListeners);
      finishListeners.clear();
    }
    listeners.forEach(Runnable::run);
  }

  /** Runs {@code listener} once the consumer has had the last part, or the stream is aborted. */
  public void whenFinished(Runnable listener) {
    synchronized (this) {
      if (!isFinished) {
        finishListeners.add(listener);
        return;
      }
    }
    listener.run();
  }

  /**
   * Aborts the stream once its consumer has neither read nor waited for {@link
   * #STALL_TIMEOUT_MILLIS}. Its holders call it regularly, with the monotonic time.
   */
  public void checkStall(long nowMillis) {
    boolean isStalled;
    synchronized (this) {
      stallStartMillis = isConsumerWaiting ? NOT_STALLED : Math.min(stallStartMillis, nowMillis);
      isStalled = stallStartMillis < nowMillis - STALL_TIMEOUT_MILLIS;
    }
    if (isStalled) {
      abort("the body was not read for %d ms".formatted(STALL_TIMEOUT_MILLIS));
    }
  }

  public synchronized boolean isOpened() {
    return onReadable != null;
  }

  /** Whether {@link #write} still has an effect. */
  public synchronized boolean isWritable() {
    return lastPart == null;
  }

  /** Returns what the producer may still write. It is negative after a write beyond the credit. */
  public synchronized long getCreditBytes() {
    return creditBytes;
  }

  public synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  public synchronized long getBufferedBytes() {
    return writtenBytes - readBytes;
  }

  /** Returns why the stream has failed, or null. */
  public synchronized @Nullable String findFailure() {
    return lastPart instanceof Failure(String reason) ? reason : null;
  }
}
