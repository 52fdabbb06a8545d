package dev.tenure.core.session;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ClientFrame;
import java.util.ArrayList;
import java.util.List;

/**
 * The ephemeral channels of one session. Its frames pass neither the log nor the gate, and those
 * that arrive before the object has accepted the session wait here, the latest of each channel.
 *
 * <p>Thread: the object's shard.
 */
final class EphemeralSender {
  static final int MAX_CHANNEL_COUNT = 16;

  private final List<String> channels = new ArrayList<>(1);
  private final ChargedQueue<ClientFrame.Ephemeral> heldFrames;

  EphemeralSender(MemoryAccount memory) {
    heldFrames = new ChargedQueue<>(memory, MemoryPurpose.FEED, frame -> frame.payload().length);
  }

  /** Returns false if {@code channel} is one too many. */
  boolean tryUseChannel(String channel) {
    return channels.contains(channel)
        || (channels.size() < MAX_CHANNEL_COUNT && channels.add(channel));
  }

  void holdFrame(ClientFrame.Ephemeral frame) {
    dropHeldFrame(frame.channel());
    if (heldFrames.hasRoomFor(frame)) {
      heldFrames.addLast(frame);
    }
  }

  void dropHeldFrame(String channel) {
    if (!heldFrames.isEmpty()) {
      heldFrames.removeFirstMatch(frame -> frame.channel().equals(channel));
    }
  }

  List<ClientFrame.Ephemeral> takeHeldFrames() {
    List<ClientFrame.Ephemeral> taken = heldFrames.toList();
    heldFrames.clear();
    return taken;
  }
}
