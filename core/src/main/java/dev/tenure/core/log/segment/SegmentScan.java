package dev.tenure.core.log.segment;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's slots upward, several at a time, and delivers them in order. It probes keys and
 * never uses a listing, which could miss a slot.
 *
 * <p>Invariant: the slots after the next one hold at most {@link Buffers#readAheadBytes}. Each is
 * requested with a size limit, and again with a higher one if its segment exceeds that.
 */
public final class SegmentScan implements Cancellable {
  /** A partitioned owner fills about 20 slots before it is revoked; one round trip reads them. */
  private static final int MAX_WINDOW = 24;

  /** A dead owner has filled one unreported slot at most, and each request costs a connection. */
  private static final int FIRST_WINDOW = 2;

  /** A read holds the stored bytes and the content. */
  private static final int DECODING_COPY_COUNT = 2;

  /**
   * The memory of one scan.
   *
   * @param readAheadBytes bounds the sum of the segments that are read beside the next one
   * @param onUsageChanged gets the heap that the segments take which are read and not delivered
   */
  public record Buffers(long readAheadBytes, LongConsumer onUsageChanged) {
    /** Reads one segment at a time, without a reservation. */
    public static final Buffers SEQUENTIAL = new Buffers(0, _ -> {});

    private static final Buffers FOR_COMMANDS = new Buffers(64 << 20, _ -> {});
  }

  public sealed interface End {}

  /** The visitor returned false, or a final segment was delivered. */
  public record Stopped() implements End {}

  public record FreeSlot() implements End, SlotContent {}

  public record Damaged(String reason) implements End, SlotContent {}

  sealed interface SlotContent {}

  private record Decoded(Segment segment, BooleanSupplier visit) implements SlotContent {}

  /** A requested slot. {@code byteCount} is its limit until it is read, and then its size. */
  private static final class SlotRead {
    long byteCount;
    boolean isRead;
    @Nullable SlotContent content;

    SlotRead(long maxBytes) {
      byteCount = maxBytes;
    }
  }

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final IncarnationId incarnation;
  private final Buffers buffers;
  private final Function<Segment, BooleanSupplier> preparer;
  private final Consumer<End> onEnd;
  private final Map<Long, SlotRead> readsBySlot = new HashMap<>();
  private final long firstEndSlot;
  private LogPoint next;
  private long slotLimitBytes;
  private boolean done;
  private int lastBodyBytes;
  private boolean isPaused;

  /**
   * Creates a scan that reads as many slots at a time as fit in {@code buffers}.
   *
   * @param preparer runs in the background. Its result runs on the loop of {@code scheduler}, in
   *     slot order, and tells whether to continue.
   */
  public SegmentScan(
      BucketClient bucket,
      Scheduler scheduler,
      IncarnationId incarnation,
      LogPoint start,
      Buffers buffers,
      Function<Segment, BooleanSupplier> preparer,
      Consumer<End> onEnd) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.incarnation = incarnation;
    this.buffers = buffers;
    this.preparer = preparer;
    this.onEnd = onEnd;
    this.next = start;
    this.firstEndSlot = start.slot() + FIRST_WINDOW;
    this.slotLimitBytes = Math.max(1, buffers.readAheadBytes() / MAX_WINDOW);
  }

  /** A segment that was emptied after the drain is delivered as such, with no entries. */
  public static Cancellable start(
      BucketClient bucket,
      Scheduler scheduler,
      IncarnationId incarnation,
      LogPoint start,
      Predicate<Segment> visitor,
      Consumer<End> onEnd) {
    return new SegmentScan(
            bucket,
            scheduler,
            incarnation,
            start,
            Buffers.FOR_COMMANDS,
            segment -> () -> visitor.test(segment),
            onEnd)
        .start();
  }

  public Cancellable start() {
    requestSlots();
    return this;
  }

  @Override
  public void cancel() {
    done = true;
    readsBySlot.clear();
    reportUsage();
  }

  /** Delivers no further segment until {@link #resume}. It still reads one window ahead. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    deliverSlots();
  }

  private void requestSlots() {
    boolean isFirstWindow = next.slot() < firstEndSlot;
    long endSlot = isFirstWindow ? firstEndSlot : next.slot() + MAX_WINDOW;
    long limitBytes =
        isFirstWindow ? Math.max(slotLimitBytes, buffers.readAheadBytes()) : slotLimitBytes;
    for (long slot = next.slot(); !done && slot < endSlot; slot++) {
      if (readsBySlot.containsKey(slot)) {
        continue;
      }
      if (slot == next.slot()) {
        requestSlot(slot, Long.MAX_VALUE);
      } else if (sumReadAheadBytes() + limitBytes <= buffers.readAheadBytes()) {
        requestSlot(slot, limitBytes);
      }
    }
  }

  private long sumReadAheadBytes() {
    return readsBySlot.entrySet().stream()
        .filter(entry -> entry.getKey() > next.slot())
        .mapToLong(entry -> entry.getValue().byteCount)
        .sum();
  }

  private void requestSlot(long slot, long maxBytes) {
    var read = new SlotRead(maxBytes);
    readsBySlot.put(slot, read);
    bucket.getBounded(
        Segment.getKey(incarnation, slot),
        lastBodyBytes,
        maxBytes,
        found -> handleBody(slot, read, found),
        size -> handleTooLarge(slot, size));
  }

  private void handleBody(long slot, SlotRead read, Optional<Found> found) {
    found.ifPresent(stored -> lastBodyBytes = stored.body().length);
    long size = found.map(stored -> Segment.getMaxDecodedSize(stored.body())).orElse(0L);
    if (size > read.byteCount && slot > next.slot()) {
      handleTooLarge(slot, size);
    } else if (!done) {
      raiseSlotLimit(size);
      read.byteCount = size;
      read.isRead = true;
      reportUsage();
      scheduler.runUrgently(
          () -> decodeSlot(slot, found),
          content -> {
            read.content = content;
            deliverSlots();
          });
    }
  }

  private void handleTooLarge(long slot, long size) {
    raiseSlotLimit(size);
    readsBySlot.remove(slot);
    requestSlots();
  }

  /** The margin saves repeated reads of segments whose sizes differ slightly. */
  private void raiseSlotLimit(long size) {
    slotLimitBytes = Math.max(slotLimitBytes, size + size / 4);
  }

  private void reportUsage() {
    long readBytes =
        readsBySlot.values().stream().mapToLong(read -> read.isRead ? read.byteCount : 0).sum();
    buffers.onUsageChanged().accept(DECODING_COPY_COUNT * readBytes);
  }

  private SlotContent decodeSlot(long slot, Optional<Found> found) {
    if (found.isEmpty()) {
      return new FreeSlot();
    }
    String key = Segment.getKey(incarnation, slot);
    try {
      Segment segment = Segment.decode(key, found.get().body());
      return segment.slot() == slot && segment.incarnation().equals(incarnation)
          ? new Decoded(segment, preparer.apply(segment))
          : new Damaged(key + " holds " + Segment.getKey(segment.incarnation(), segment.slot()));
    } catch (MalformedDataException e) {
      return new Damaged(String.valueOf(e.getMessage()));
    }
  }

  private void deliverSlots() {
    while (!isPaused) {
      SlotRead read = readsBySlot.get(next.slot());
      SlotContent content = read == null ? null : read.content;
      if (content == null) {
        break;
      }
      readsBySlot.remove(next.slot());
      reportUsage();
      switch (content) {
        case FreeSlot freeSlot -> finish(freeSlot);
        case Damaged damaged -> finish(damaged);
        case Decoded(Segment segment, BooleanSupplier visit) -> deliver(segment, visit);
      }
    }
    requestSlots();
  }

  private void deliver(Segment segment, BooleanSupplier visit) {
    if (segment.run().startOffset() != next.offset() && !segment.run().entries().isEmpty()) {
      finish(
          new Damaged(
              "segment %s starts at offset %d, expected %d"
                  .formatted(
                      Segment.getKey(incarnation, segment.slot()),
                      segment.run().startOffset(),
                      next.offset())));
      return;
    }
    next = segment.getEndPoint();
    if (!visit.getAsBoolean() || segment.kind().isFinal()) {
      finish(new Stopped());
    }
  }

  private void finish(End end) {
    cancel();
    onEnd.accept(end);
  }
}
