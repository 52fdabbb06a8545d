package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Exclusions;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bounded ring of frames that are encoded once. A subscriber is either in the {@link Audience},
 * which gets each frame when it is published, or a cursor into the ring.
 *
 * <p>Invariant: the ring reaches back to its oldest cursor. A reader whose block exceeds the bound
 * is closed, and its client resumes from its mirror. A feed with many subscribers also retains its
 * last seconds for those that reconnect.
 *
 * <p>Thread: the loop.
 */
final class Feed {
  private static final long SWEEP_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int RETAINED_SWEEP_COUNT = 3;

  final Audience audience;

  private final SessionContext context;
  private final Runnable onUnused;
  private @Nullable Set<Subscription> cursors;
  private FeedBlock head;
  private FeedBlock tail;
  private int publishedIndex;
  private Position publishedPosition = Position.START;

  /** The number of sweeps for which blocks are still retained. */
  private int retentionSweepCount;

  /** {@code onUnused} runs when {@link #isUnused} becomes true. */
  Feed(SessionContext context, int frameType, long afterSequence, Runnable onUnused) {
    this.context = context;
    this.onUnused = onUnused;
    audience = new Audience(context.limits);
    head = new FeedBlock(frameType, afterSequence, 0);
    tail = head;
  }

  /**
   * Encodes {@code frame}. It is sent with the next {@link #publish}, or when its block is full.
   */
  void append(ServerFrame frame, int payloadBytes, Position position) {
    tail.append(frame, payloadBytes, position);
    if (tail.getSize() >= context.limits.pieceBytes() / 2) {
      publish();
      closeTail();
    }
  }

  /** Sends what was appended, and returns the number of subscribers, or 0 if there was nothing. */
  int publish() {
    if (publishedIndex == tail.getSize()) {
      return 0;
    }
    EncodedFrame run = tail.createSlice(publishedIndex, tail.getSize(), tail.getLastPosition());
    if (run.length() > context.limits.pieceBytes()) {
      audience.yieldToCursors(run.length());
    }
    publishedIndex = tail.getSize();
    publishedPosition = run.position();
    audience.sendToAll(run, Exclusions.NONE);
    trim();
    reserveTail();
    return getSubscriberCount();
  }

  FeedMark getStart() {
    return new FeedMark(head, 0, Position.START);
  }

  FeedMark getEnd() {
    return new FeedMark(tail, publishedIndex, publishedPosition);
  }

  /** Returns where the Changes after {@code sequence} start, or null if the ring lacks some. */
  @Nullable FeedMark findMark(long sequence) {
    FeedBlock block = head;
    while (block.next != null && block.next.afterSequence <= sequence) {
      block = block.next;
    }
    return sequence < block.afterSequence ? null : block.findMark(sequence);
  }

  boolean containsMark(FeedMark mark) {
    return mark.block().startOffset >= head.startOffset;
  }

  /** Whether the feed has had many subscribers lately, so that others will need the same frames. */
  boolean isCrowded() {
    return retentionSweepCount > 0;
  }

  boolean isUnused() {
    return getSubscriberCount() == 0 && !isCrowded();
  }

  /** Returns a copy, because sending to a session may end it. */
  List<Subscription> listCursors() {
    return cursors == null ? List.of() : List.copyOf(cursors);
  }

  void addCursor(Subscription subscription) {
    if (cursors == null) {
      cursors = new LinkedHashSet<>(2);
    }
    cursors.add(subscription);
  }

  void removeCursor(Subscription subscription) {
    if (cursors != null && cursors.remove(subscription) && cursors.isEmpty()) {
      cursors = null;
    }
    trim();
  }

  void handleSubscriberAdded() {
    if (getSubscriberCount() >= context.limits.crowdSize()) {
      if (!isCrowded()) {
        context.scheduler.schedule(SWEEP_INTERVAL_NANOS, this::sweep);
      }
      retentionSweepCount = RETAINED_SWEEP_COUNT;
    }
  }

  void handleSubscriberRemoved() {
    if (isUnused()) {
      onUnused.run();
    }
  }

  /** Drops the blocks that no cursor and no reconnecting client needs. */
  void trim() {
    if (cursors == null && !isCrowded()) {
      closeTail();
    }
    while (head.next != null
        && head.readerCount == 0
        && (!isCrowded()
            || head.sweepCount >= RETAINED_SWEEP_COUNT
            || context.isMemoryUnderPressure())) {
      dropHead();
    }
  }

  private int getSubscriberCount() {
    return audience.getSize() + (cursors == null ? 0 : cursors.size());
  }

  private void sweep() {
    retentionSweepCount =
        getSubscriberCount() >= context.limits.crowdSize()
            ? RETAINED_SWEEP_COUNT
            : retentionSweepCount - 1;
    closeTail();
    for (FeedBlock block = head; block.next != null; block = block.next) {
      block.sweepCount++;
    }
    trim();
    if (isCrowded()) {
      context.scheduler.schedule(SWEEP_INTERVAL_NANOS, this::sweep);
    } else {
      handleSubscriberRemoved();
    }
  }

  void closeTail() {
    if (publishedIndex > 0 && publishedIndex == tail.getSize()) {
      tail = tail.createSuccessor();
      publishedIndex = 0;
    }
  }

  /** Pays for the tail's growth with older blocks if necessary. A small tail is always kept. */
  private void reserveTail() {
    while (tail.startOffset - head.startOffset > context.limits.maxBacklogBytes()) {
      evictHead();
    }
    while (tail.reservedBytes < tail.getCapacity()) {
      if (context.tryReserve(tail.getCapacity() - tail.reservedBytes)) {
        tail.reservedBytes = tail.getCapacity();
      } else if (head.next == null && tail.getCapacity() <= SessionBacklog.GUARANTEED_BYTES) {
        return;
      } else {
        evictHead();
      }
    }
  }

  private void evictHead() {
    FeedBlock evicted = head;
    if (evicted.next == null) {
      closeTail();
    }
    if (evicted.readerCount > 0) {
      for (Subscription cursor : listCursors()) {
        cursor.dropIfReading(evicted);
      }
    }
    if (head.equals(evicted)) {
      dropHead();
    }
  }

  private void dropHead() {
    FeedBlock dropped = head;
    context.release(dropped.reservedBytes);
    head = Objects.requireNonNull(dropped.next);
    dropped.next = null;
  }
}
