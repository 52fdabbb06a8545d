package dev.tenure.core.session.output;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.output.OutputStage.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frames that an object has published to its sockets on one shard: Changes, presence,
 * broadcasts and ephemeral frames. Each is held and charged once, and a socket is only a position
 * in the list.
 *
 * <p>Invariant: the list reaches back to its slowest reader, which is closed if that is too far. An
 * ephemeral frame removes its sender's previous one on that channel, so a reader that comes later
 * gets fewer of them.
 *
 * <p>Thread: the sockets' shard.
 */
final class Feed {
  private static final int CHECK_INTERVAL_BYTES = 64 << 10;

  private static final int ENTRY_WEIGHT = 32;

  /** Before every tick, and far enough from an overflow. */
  private static final long NO_TICK = Long.MIN_VALUE / 8;

  /** What a feed needs from a socket. */
  interface Consumer {
    long getConnectionId();

    void requestRun(Urgency urgency);

    /** Whether it cannot take frames now. */
    boolean isBlocked();

    /** The reader has to close. */
    void handleOverflow(long backlogBytes);
  }

  /** One socket's position. */
  final class Reader {
    private final Consumer consumer;
    private FeedEntry position = tail;
    private boolean awaitsEphemeral;
    private boolean awaitsOther;
    private boolean isClosed;

    private Reader(Consumer consumer) {
      this.consumer = consumer;
      position.readerCount++;
    }

    /** Returns an offset that includes exactly the entries that are published by now. */
    long getEndOffset() {
      return endOffset;
    }

    /** Returns an upper bound, because replaced ephemeral frames may count. */
    long getUnreadBytes() {
      return Math.min(heldBytes, endOffset - position.endOffset);
    }

    /** Advances to the next entry that ends at or before {@code limitOffset}, if there is one. */
    @Nullable FeedEntry readEntry(long limitOffset) {
      FeedEntry entry = position.next;
      if (entry == null || entry.endOffset > limitOffset) {
        return null;
      }
      entry.readerCount++;
      leavePosition();
      position = entry;
      return entry;
    }

    /** Returns an equal list, which most readers share, so that comparing two is cheap. */
    List<String> sharePrefixes(List<String> prefixes) {
      if (!prefixes.equals(latestPrefixes)) {
        latestPrefixes = prefixes;
      }
      return latestPrefixes;
    }

    /** Whether an entry is unread, other than a last one that excludes {@code connectionId}. */
    boolean hasEntryFor(long connectionId) {
      FeedEntry next = position.next;
      return next != null && (next.next != null || next.excludedId != connectionId);
    }

    boolean isAtEnd() {
      return position.next == null;
    }

    /** Frees what was read, and at the end of the feed waits for the next entry. */
    void finishReading() {
      trimHead();
      if (isAtEnd() && !awaitsEphemeral) {
        awaitsEphemeral = true;
        awaitingEphemeral.add(this);
      }
      if (isAtEnd() && !awaitsOther) {
        awaitsOther = true;
        awaitingOther.add(this);
      }
    }

    void close() {
      isClosed = true;
      leavePosition();
      readers.remove(this);
      if (awaitsEphemeral) {
        awaitingEphemeral.remove(this);
      }
      if (awaitsOther) {
        awaitingOther.remove(this);
      }
      trimHead();
      if (readers.isEmpty()) {
        onUnused.run();
      }
    }

    private void leavePosition() {
      position.readerCount--;
      unlinkIfUnused(position);
    }
  }

  private record Channel(long senderId, String name) {}

  private final OutputContext context;
  private final Runnable onUnused;
  private final List<Reader> readers = new ArrayList<>(1);
  private final List<Reader> awaitingEphemeral = new ArrayList<>(1);
  private final List<Reader> awaitingOther = new ArrayList<>(1);
  private @Nullable Map<Channel, FeedEntry> ephemeralEntries;

  /** The position of the slowest reader. */
  private FeedEntry head = new FeedEntry(0, null, 0);

  private FeedEntry tail = head;
  private List<String> latestPrefixes = List.of();
  private long endOffset;

  /** The length of the frames that the list holds. */
  private long heldBytes;

  private long uncheckedBytes;

  /** When the last two entries that are not ephemeral arrived. */
  private long lastEntryTick = NO_TICK;

  private long secondLastEntryTick = NO_TICK;

  /** {@code onUnused} runs when the last reader has closed. */
  Feed(OutputContext context, Runnable onUnused) {
    this.context = context;
    this.onUnused = onUnused;
  }

  /** Returns a reader of the frames that are appended from now on. */
  Reader addReader(Consumer consumer) {
    var reader = new Reader(consumer);
    readers.add(reader);
    reader.finishReading();
    return reader;
  }

  void appendFrame(EncodedFrame frame, long excludedId) {
    if (frame.isEphemeral() && context.isMemoryExhausted()) {
      return;
    }
    if (uncheckedBytes >= Math.min(CHECK_INTERVAL_BYTES, context.maxBacklogBytes())) {
      closeSlowReaders();
    }
    if (context.lacksRoomFor(frame)) {
      closeAllReaders(frame.getLength());
      return;
    }
    if (readers.isEmpty()) {
      return;
    }
    endOffset += ENTRY_WEIGHT + frame.getLength();
    var entry = new FeedEntry(endOffset, frame, excludedId);
    entry.sampleStartNanos = context.delays().startSample(frame);
    entry.previous = tail;
    tail.next = entry;
    tail = entry;
    context.retainFrame(frame);
    heldBytes += ENTRY_WEIGHT + frame.getLength();
    uncheckedBytes += ENTRY_WEIGHT + frame.getLength();
    if (frame.isEphemeral()) {
      replaceEphemeral(frame, entry);
      wakeForEphemeral(excludedId);
    } else {
      wakeForOther();
    }
  }

  /** The sender may stay behind its own frames, because it has at most one for each channel. */
  private void wakeForEphemeral(long senderId) {
    // While a connection moves, two readers have its id.
    int senderCount = 0;
    for (int index = 0; index < awaitingEphemeral.size(); index++) {
      Reader reader = awaitingEphemeral.get(index);
      if (reader.consumer.getConnectionId() == senderId) {
        awaitingEphemeral.set(senderCount++, reader);
      } else {
        reader.awaitsEphemeral = false;
        reader.consumer.requestRun(Urgency.EPHEMERAL);
      }
    }
    while (awaitingEphemeral.size() > senderCount) {
      awaitingEphemeral.removeLast();
    }
  }

  private void wakeForOther() {
    long nowTick = context.stage().getNowTick();
    boolean isBusy = context.stage().getPacer().shouldAwaitNextEntry(secondLastEntryTick, nowTick);
    secondLastEntryTick = lastEntryTick;
    lastEntryTick = nowTick;
    for (int index = 0; index < awaitingOther.size(); index++) {
      Reader reader = awaitingOther.get(index);
      reader.awaitsOther = false;
      reader.consumer.requestRun(isBusy ? Urgency.BUSY_FEED : Urgency.NEXT_FRAME);
    }
    awaitingOther.clear();
  }

  private void replaceEphemeral(EncodedFrame frame, FeedEntry entry) {
    if (ephemeralEntries == null) {
      ephemeralEntries = new HashMap<>(2);
    }
    FeedEntry replaced = ephemeralEntries.put(getChannel(frame, entry), entry);
    if (replaced == null) {
      return;
    }
    clearEntry(replaced);
    unlinkIfUnused(replaced);
  }

  /** A replaced entry stays in the list, empty, only while it is a reader's position. */
  private static void unlinkIfUnused(FeedEntry entry) {
    if (entry.frame == null && entry.readerCount == 0 && entry.previous != null) {
      entry.previous.next = entry.next;
      Objects.requireNonNull(entry.next).previous = entry.previous;
    }
  }

  private void trimHead() {
    while (head.readerCount == 0 && head.next != null) {
      FeedEntry dropped = head;
      head = head.next;
      head.previous = null;
      // A dead entry in an old generation would keep all later ones alive.
      dropped.next = null;
      if (ephemeralEntries != null && head.frame != null && head.frame.isEphemeral()) {
        ephemeralEntries.remove(getChannel(head.frame, head));
      }
      clearEntry(head);
    }
  }

  private void clearEntry(FeedEntry entry) {
    if (entry.frame != null) {
      heldBytes -= ENTRY_WEIGHT + entry.frame.getLength();
      context.releaseFrame(entry.frame);
      entry.clearFrame();
    }
  }

  private void closeSlowReaders() {
    uncheckedBytes = 0;
    if (!context.isOverLimit(heldBytes, true)) {
      return;
    }
    for (Reader reader : List.copyOf(readers)) {
      long backlogBytes = reader.getUnreadBytes();
      if (!reader.isClosed && context.isOverLimit(backlogBytes, reader.consumer.isBlocked())) {
        reader.consumer.handleOverflow(backlogBytes);
      }
    }
  }

  private void closeAllReaders(int addedBytes) {
    for (Reader reader : List.copyOf(readers)) {
      if (!reader.isClosed) {
        reader.consumer.handleOverflow(reader.getUnreadBytes() + addedBytes);
      }
    }
  }

  private static Channel getChannel(EncodedFrame frame, FeedEntry entry) {
    return new Channel(frame.isPlain() ? entry.excludedId : frame.getNumber(), frame.getPrefix());
  }
}
