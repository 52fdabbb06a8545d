package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.routing.AnnouncementTable.Announcement;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drops the Presence frames that a socket has already delivered, which a new owner repeats, and
 * reports the connections that do not resume. See journal/decisions/presence-deltas.md.
 *
 * <p>Invariant: the client holds every announcement in {@link #heldIndexes}. If it may hold another
 * one for which it runs no timeout, the next Welcome does not retain presence.
 *
 * <p>Thread: the socket's shard.
 */
final class PresenceFilter {
  /** Longer than a gateway delays an idle socket after a failover. */
  private static final long RESUME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Departures are frames of this socket alone, so they are queued a few at a time. */
  private static final int DEPARTURE_BATCH_SIZE = 32;

  private static final long DEPARTURE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int OVERHEAD_BYTES = 160;

  private final RoutingContext context;
  private final ObjectId objectId;
  private final Consumer<ServerFrame> sendFrame;
  private final AnnouncementTable table;
  private final BitSet heldIndexes = new BitSet();

  /** The held announcements that the current owner has not repeated. */
  private final BitSet unconfirmedIndexes = new BitSet(0);

  private @Nullable Cancellable resumeTimer;
  private boolean hasUntrackedAnnouncement;
  private long chargedBytes;

  PresenceFilter(RoutingContext context, ObjectId objectId, Consumer<ServerFrame> sendFrame) {
    this.context = context;
    this.objectId = objectId;
    this.sendFrame = sendFrame;
    table =
        context.announcementTables.computeIfAbsent(
            objectId, _ -> new AnnouncementTable(context.memory));
    table.filterCount++;
  }

  /** Returns the Welcome that the client gets for a further owner's {@code frame}. */
  EncodedFrame handleWelcome(EncodedFrame frame) {
    var welcome = (ServerFrame.Welcome) decodeFrame(frame.toByteArray());
    if (hasUntrackedAnnouncement || welcome.deletedEpoch() == ServerFrame.Welcome.UNSTATED_EPOCH) {
      releaseAll();
      hasUntrackedAnnouncement = false;
      return frame;
    }
    unconfirmedIndexes.or(heldIndexes);
    scheduleDepartures(RESUME_TIMEOUT_NANOS);
    return EncodedFrame.encode(welcome.withPresenceRetained());
  }

  /** Returns the part of a run of Presence frames that changes the client's view, if any. */
  @Nullable EncodedFrame selectChanges(EncodedFrame frames) {
    byte[] buffer = frames.getBuffer();
    var reader = new ByteReader(buffer, 0, frames.getLength());
    List<EncodedFrame.Span> spans = new ArrayList<>(1);
    int spanStart = 0;
    while (reader.hasRemaining()) {
      int startIndex = reader.getIndex();
      reader.readByte();
      ByteReader body = reader.readSlice(reader.readLength());
      if (!tryApply(body.readVarint(), body.readBoolean(), buffer, startIndex, reader.getIndex())) {
        addSpan(spans, buffer, spanStart, startIndex);
        spanStart = reader.getIndex();
      }
    }
    // The second set can grow to the size of the first.
    updateCharge(OVERHEAD_BYTES + 2L * heldIndexes.size() / Byte.SIZE);
    if (spanStart == 0) {
      return frames;
    }
    addSpan(spans, buffer, spanStart, frames.getLength());
    return spans.isEmpty() ? null : frames.createExcerpt(ServerFrameCodec.PRESENCE, spans);
  }

  void close() {
    releaseAll();
    updateCharge(0);
    if (--table.filterCount == 0) {
      context.announcementTables.remove(objectId);
    }
  }

  /** Records the frame in that range of {@code buffer}. Returns false if the client holds it. */
  private boolean tryApply(
      long connectionId, boolean isJoined, byte[] buffer, int startIndex, int endIndex) {
    Announcement held = table.findHeld(connectionId, heldIndexes);
    if (held != null && held.hasFrame(buffer, startIndex, endIndex)) {
      unconfirmedIndexes.clear(held.index);
      return false;
    }
    if (held != null) {
      release(held);
    }
    if (isJoined) {
      Announcement added = table.tryRetain(connectionId, buffer, startIndex, endIndex);
      if (added == null) {
        hasUntrackedAnnouncement = true;
      } else {
        heldIndexes.set(added.index);
      }
    }
    return true;
  }

  private void scheduleDepartures(long delayNanos) {
    cancelTimer();
    if (!unconfirmedIndexes.isEmpty()) {
      resumeTimer = context.scheduler.schedule(delayNanos, this::sendDepartures);
    }
  }

  private void sendDepartures() {
    resumeTimer = null;
    for (int count = 0; count < DEPARTURE_BATCH_SIZE && !unconfirmedIndexes.isEmpty(); count++) {
      Announcement lost = table.getAnnouncement(unconfirmedIndexes.nextSetBit(0));
      release(lost);
      String principal = ((ServerFrame.Presence) decodeFrame(lost.frame)).principal();
      sendFrame.accept(new ServerFrame.Presence(lost.connectionId, false, principal, new byte[0]));
    }
    scheduleDepartures(DEPARTURE_INTERVAL_NANOS);
  }

  private void release(Announcement announcement) {
    heldIndexes.clear(announcement.index);
    unconfirmedIndexes.clear(announcement.index);
    table.release(announcement);
  }

  private void releaseAll() {
    cancelTimer();
    heldIndexes.stream().mapToObj(table::getAnnouncement).forEach(table::release);
    heldIndexes.clear();
    unconfirmedIndexes.clear();
  }

  private void cancelTimer() {
    if (resumeTimer != null) {
      resumeTimer.cancel();
      resumeTimer = null;
    }
  }

  private void updateCharge(long byteCount) {
    if (byteCount != chargedBytes) {
      context.memory.addBytes(MemoryPurpose.CONNECTION, byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
  }

  private static void addSpan(
      List<EncodedFrame.Span> spans, byte[] buffer, int startIndex, int endIndex) {
    if (startIndex < endIndex) {
      spans.add(new EncodedFrame.Span(buffer, startIndex, endIndex - startIndex));
    }
  }

  private static ServerFrame decodeFrame(byte[] frame) {
    return ServerFrameCodec.readFrame(new ByteReader(frame));
  }
}
