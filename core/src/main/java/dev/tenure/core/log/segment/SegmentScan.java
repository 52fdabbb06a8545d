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
import java.util.function.Predicate;

/**
 * Reads a log's slots upward, several at a time, and delivers them in order. It probes keys and
 * never uses a listing, which could miss a slot.
 */
public final class SegmentScan implements Cancellable {
  /** A partitioned owner fills about 20 slots before it is revoked; one round trip reads them. */
  public static final int MAX_WINDOW = 24;

  /** A dead owner has filled one unreported slot at most, and each request costs a connection. */
  private static final int FIRST_WINDOW = 2;

  public sealed interface End {}

  /** The visitor returned false, or a final segment was delivered. */
  public record Stopped() implements End {}

  public record FreeSlot() implements End, SlotContent {}

  public record Damaged(String reason) implements End, SlotContent {}

  sealed interface SlotContent {}

  private record Decoded(Segment segment, BooleanSupplier visit) implements SlotContent {}

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final IncarnationId incarnation;
  private final int window;
  private final Function<Segment, BooleanSupplier> preparer;
  private final Consumer<End> onEnd;
  private final Map<Long, SlotContent> contentBySlot = new HashMap<>();
  private final long firstEndSlot;
  private LogPoint next;
  private long nextRequestedSlot;
  private boolean done;
  private boolean isPaused;

  /**
   * Creates a scan that reads {@code window} slots at a time.
   *
   * @param preparer runs in the background. Its result runs on the loop of {@code scheduler}, in
   *     slot order, and tells whether to continue.
   */
  public SegmentScan(
      BucketClient bucket,
      Scheduler scheduler,
      IncarnationId incarnation,
      LogPoint start,
      int window,
      Function<Segment, BooleanSupplier> preparer,
      Consumer<End> onEnd) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.incarnation = incarnation;
    this.window = window;
    this.preparer = preparer;
    this.onEnd = onEnd;
    this.next = start;
    this.firstEndSlot = start.slot() + Math.min(window, FIRST_WINDOW);
    this.nextRequestedSlot = start.slot();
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
            MAX_WINDOW,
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
    long endSlot = next.slot() < firstEndSlot ? firstEndSlot : next.slot() + window;
    while (!done && nextRequestedSlot < endSlot) {
      long slot = nextRequestedSlot++;
      bucket.get(
          Segment.getKey(incarnation, slot),
          found ->
              scheduler.runUrgently(
                  () -> decodeSlot(slot, found), content -> handleSlot(slot, content)));
    }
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

  private void handleSlot(long slot, SlotContent content) {
    contentBySlot.put(slot, content);
    deliverSlots();
  }

  private void deliverSlots() {
    while (!done && !isPaused && contentBySlot.containsKey(next.slot())) {
      switch (contentBySlot.remove(next.slot())) {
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
    done = true;
    onEnd.accept(end);
  }
}
