package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Exclusions;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Relays ephemeral frames between the sessions of one object, without the log and the gate.
 *
 * <p>Invariant: one frame is kept per sender and channel, and the latest reaches every other
 * session that stays open. Senders are served in turn within a budget of deliveries, so on a
 * crowded object frames are coalesced more instead of delaying writes. The frames of one flush are
 * one shared run.
 *
 * <p>Thread: the loop.
 */
final class EphemeralRelay {
  private static final int MAX_CHANNELS_PER_SENDER = 16;
  private static final int MAX_DELIVERIES_PER_FLUSH = 16_384;
  private static final int MAX_RUN_BYTES = 64 << 10;
  private static final int FRAME_OVERHEAD_BYTES = 16;

  /** The budget of an object is a million deliveries a second. */
  private static final long NANOS_PER_DELIVERY = 1000;

  /** A larger frame counts as several deliveries. */
  private static final int BYTES_PER_DELIVERY = 256;

  /** A flush with fewer deliveries is not worth a timer. */
  private static final int MIN_PACED_DELIVERY_COUNT = 256;

  /** A relay takes time for each receiver of a run, however short the run is. */
  private static final long NANOS_PER_RECEIVER = 8000;

  private static final Comparator<Sender> ID_ORDER =
      Comparator.comparingLong(sender -> sender.session.getId());

  private final Audience audience;
  private final Scheduler scheduler;
  private final Map<Session, Sender> senders = new LinkedHashMap<>(2);
  private final ArrayDeque<Sender> queue = new ArrayDeque<>(2);
  private final List<Sender> batch = new ArrayList<>(1);
  private final Runnable flushTask = this::flush;
  private boolean isFlushPending;
  private long version;

  private static final class Sender {
    final Session session;
    final List<Slot> slots = new ArrayList<>(1);
    boolean isQueued;

    Sender(Session session) {
      this.session = session;
    }
  }

  private static final class Slot {
    ClientFrame.Ephemeral frame;
    boolean isSent;

    Slot(ClientFrame.Ephemeral frame) {
      this.frame = frame;
    }
  }

  EphemeralRelay(Audience audience, Scheduler scheduler) {
    this.audience = audience;
    this.scheduler = scheduler;
  }

  void add(Session session, ClientFrame.Ephemeral frame) {
    if (session.isEnded()) {
      return;
    }
    Sender sender = senders.computeIfAbsent(session, Sender::new);
    enqueue(sender);
    for (Slot slot : sender.slots) {
      if (slot.frame.channel().equals(frame.channel())) {
        slot.frame = frame;
        slot.isSent = false;
        return;
      }
    }
    if (sender.slots.size() == MAX_CHANNELS_PER_SENDER) {
      String message =
          "a connection uses at most %d ephemeral channels".formatted(MAX_CHANNELS_PER_SENDER);
      session.fail(HostError.of(ErrorCode.LIMIT_EXCEEDED, message).withOutcome(Outcome.UNKNOWN));
    } else {
      sender.slots.add(new Slot(frame));
    }
  }

  /** Queues the frames that {@code session} sent before it was accepted or allowed to. */
  void queueHeldFrames(Session session) {
    Sender sender = senders.get(session);
    if (sender != null) {
      enqueue(sender);
    }
  }

  /** Returns a number that changes whenever frames go to the audience. */
  long getVersion() {
    return version;
  }

  /** Sends the latest frames of all others to a session that has caught up. */
  void sendLatest(Session receiver) {
    var writer = new ByteWriter();
    for (Sender sender : senders.values()) {
      if (!sender.session.equals(receiver)) {
        writeFrames(writer, sender, true);
      }
    }
    if (writer.size() > 0) {
      receiver.output.sendEncoded(wrapRun(writer));
    }
  }

  void removeSender(Session session) {
    senders.remove(session);
  }

  private void enqueue(Sender sender) {
    if (!sender.isQueued) {
      sender.isQueued = true;
      queue.add(sender);
    }
    if (!isFlushPending) {
      isFlushPending = true;
      scheduler.defer(flushTask);
    }
  }

  private void flush() {
    int receiverCount = audience.getSize();
    long deliveryCount = 0;
    int byteCount = 0;
    while (deliveryCount < MAX_DELIVERIES_PER_FLUSH
        && byteCount < MAX_RUN_BYTES
        && !queue.isEmpty()) {
      Sender sender = queue.remove();
      sender.isQueued = false;
      if (sender.session.isAccepted() && sender.session.getState().isEphemeralAllowed()) {
        batch.add(sender);
        for (Slot slot : sender.slots) {
          int frameBytes =
              slot.isSent
                  ? 0
                  : FRAME_OVERHEAD_BYTES
                      + slot.frame.channel().length()
                      + slot.frame.payload().length;
          byteCount += frameBytes;
          deliveryCount += (long) receiverCount * Math.ceilDiv(frameBytes, BYTES_PER_DELIVERY);
        }
      }
    }
    if (byteCount > 0) {
      sendBatch(byteCount);
    }
    batch.clear();
    isFlushPending = deliveryCount >= MIN_PACED_DELIVERY_COUNT || !queue.isEmpty();
    if (isFlushPending) {
      scheduler.schedule(
          Math.max(deliveryCount * NANOS_PER_DELIVERY, receiverCount * NANOS_PER_RECEIVER),
          flushTask);
    }
  }

  private void sendBatch(int byteCount) {
    version++;
    batch.sort(ID_ORDER);
    var writer = new ByteWriter(byteCount);
    var connectionIds = new long[batch.size()];
    var endOffsets = new int[batch.size()];
    for (int index = 0; index < batch.size(); index++) {
      writeFrames(writer, batch.get(index), false);
      connectionIds[index] = batch.get(index).session.getId();
      endOffsets[index] = writer.size();
    }
    audience.sendToAll(wrapRun(writer), new Exclusions(connectionIds, endOffsets));
  }

  /** Writes the frames that were sent before, or else those that were not. */
  private static void writeFrames(ByteWriter writer, Sender sender, boolean selectsSent) {
    for (Slot slot : sender.slots) {
      if (slot.isSent == selectsSent) {
        slot.isSent = true;
        ServerFrameCodec.writeFrame(
            writer,
            new ServerFrame.EphemeralFrom(
                sender.session.getConnectionId(), slot.frame.channel(), slot.frame.payload()),
            slot.frame.payload().length);
      }
    }
  }

  private static EncodedFrame wrapRun(ByteWriter writer) {
    return EncodedFrame.wrapRun(
        writer.getBuffer(), 0, writer.size(), ServerFrameCodec.EPHEMERAL_FROM, Position.START);
  }
}
