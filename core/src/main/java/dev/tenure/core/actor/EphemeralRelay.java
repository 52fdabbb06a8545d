package dev.tenure.core.actor;

import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Relays ephemeral frames between the sessions of one object, without the log and the gate.
 *
 * <p>Invariant: one frame is kept per sender and channel, and the latest reaches every other
 * session that stays open. Senders are served in turn within a budget of deliveries, so on a
 * crowded object frames are coalesced more instead of delaying writes.
 *
 * <p>Thread: the loop.
 */
final class EphemeralRelay {
  private static final int MAX_CHANNELS_PER_SENDER = 16;
  private static final int MAX_DELIVERIES_PER_FLUSH = 2048;

  /** The budget of an object is 250,000 deliveries a second. */
  private static final long NANOS_PER_DELIVERY = 4000;

  /** A flush with fewer deliveries is not worth a timer. */
  private static final int MIN_PACED_DELIVERY_COUNT = 256;

  private final SessionTable sessions;
  private final Scheduler scheduler;
  private final Map<Session, List<Slot>> slotsBySender = new LinkedHashMap<>(2);
  private final ArrayDeque<Slot> queue = new ArrayDeque<>(2);
  private final Runnable flushTask = this::flush;
  private boolean isFlushPending;

  private static final class Slot {
    final Session sender;
    ServerFrame.EphemeralFrom frame;
    boolean isQueued;
    boolean isSent;

    Slot(Session sender, ServerFrame.EphemeralFrom frame) {
      this.sender = sender;
      this.frame = frame;
    }
  }

  EphemeralRelay(SessionTable sessions, Scheduler scheduler) {
    this.sessions = sessions;
    this.scheduler = scheduler;
  }

  void add(Session sender, ClientFrame.Ephemeral ephemeral) {
    if (sender.isEnded()) {
      return;
    }
    var frame =
        new ServerFrame.EphemeralFrom(sender.getId(), ephemeral.channel(), ephemeral.payload());
    List<Slot> slots = slotsBySender.computeIfAbsent(sender, _ -> new ArrayList<>(1));
    for (Slot slot : slots) {
      if (slot.frame.channel().equals(frame.channel())) {
        slot.frame = frame;
        slot.isSent = false;
        enqueue(slot);
        return;
      }
    }
    if (slots.size() == MAX_CHANNELS_PER_SENDER) {
      String message = "a connection uses at most %d ephemeral channels".formatted(slots.size());
      sender.fail(HostError.of(ErrorCode.LIMIT_EXCEEDED, message).withOutcome(Outcome.UNKNOWN));
    } else {
      slots.add(new Slot(sender, frame));
      enqueue(slots.getLast());
    }
  }

  /** Queues the frames that {@code sender} sent before it was accepted or allowed to. */
  void queueHeldFrames(Session sender) {
    for (Slot slot : slotsBySender.getOrDefault(sender, List.of())) {
      if (!slot.isSent) {
        enqueue(slot);
      }
    }
  }

  void sendLatest(Session receiver) {
    for (List<Slot> slots : slotsBySender.values()) {
      for (Slot slot : slots) {
        if (slot.isSent && slot.sender != receiver) {
          receiver.getBacklog().sendEphemeral(slot.frame);
        }
      }
    }
  }

  void removeSender(Session sender) {
    slotsBySender.remove(sender);
  }

  private void enqueue(Slot slot) {
    if (!slot.isQueued) {
      slot.isQueued = true;
      queue.add(slot);
    }
    if (!isFlushPending) {
      isFlushPending = true;
      scheduler.defer(flushTask);
    }
  }

  private void flush() {
    List<Session> receivers = sessions.getAccepted();
    int deliveryCount = 0;
    while (deliveryCount < MAX_DELIVERIES_PER_FLUSH && !queue.isEmpty()) {
      Slot slot = queue.remove();
      slot.isQueued = false;
      if (slot.sender.isAccepted() && slot.sender.getState().isEphemeralAllowed()) {
        slot.isSent = true;
        deliveryCount += receivers.size();
        for (Session receiver : receivers) {
          if (receiver != slot.sender && !receiver.isPlain()) {
            receiver.getBacklog().sendEphemeral(slot.frame);
          }
        }
      }
    }
    isFlushPending = deliveryCount >= MIN_PACED_DELIVERY_COUNT;
    if (isFlushPending) {
      scheduler.schedule(deliveryCount * NANOS_PER_DELIVERY, flushTask);
    }
  }
}
