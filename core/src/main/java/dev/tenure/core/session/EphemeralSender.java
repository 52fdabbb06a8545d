package dev.tenure.core.session;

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

  private final MemoryAccount memory;
  private final List<String> channels = new ArrayList<>(1);
  private final List<ClientFrame.Ephemeral> heldFrames = new ArrayList<>(0);

  EphemeralSender(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns false if {@code channel} is one too many. */
  boolean tryUseChannel(String channel) {
    return channels.contains(channel)
        || (channels.size() < MAX_CHANNEL_COUNT && channels.add(channel));
  }

  void holdFrame(ClientFrame.Ephemeral frame) {
    dropHeldFrame(frame.channel());
    if (memory.tryReserve(MemoryPurpose.FEED, frame.payload().length)) {
      heldFrames.add(frame);
    }
  }

  void dropHeldFrame(String channel) {
    for (int index = 0; index < heldFrames.size(); index++) {
      if (heldFrames.get(index).channel().equals(channel)) {
        memory.release(MemoryPurpose.FEED, heldFrames.remove(index).payload().length);
        return;
      }
    }
  }

  List<ClientFrame.Ephemeral> takeHeldFrames() {
    List<ClientFrame.Ephemeral> taken = List.copyOf(heldFrames);
    taken.forEach(frame -> dropHeldFrame(frame.channel()));
    return taken;
  }
}
