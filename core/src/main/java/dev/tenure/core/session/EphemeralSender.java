package dev.tenure.core.session;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ClientFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ephemeral channels of one session. Its frames pass neither the log nor the gate, and those
 * that arrive before the object has accepted the session wait here, the latest of each channel.
 *
 * <p>Thread: the object's shard.
 */
final class EphemeralSender {
  static final int MAX_CHANNEL_COUNT = 16;

  private final List<String> channels = new ArrayList<>(1);
  private final MemoryAccount memory;

  /** Interned, so that the sessions of a shard compare with one string in the CPU's cache. */
  private @Nullable String lastChannel;

  private @Nullable ChargedQueue<ClientFrame.Ephemeral> heldFrames;

  EphemeralSender(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns false if {@code channel} is one too many. */
  boolean tryUseChannel(String channel) {
    if (channel.equals(lastChannel) || channels.contains(channel)) {
      return true;
    }
    if (channels.size() == MAX_CHANNEL_COUNT) {
      return false;
    }
    lastChannel = channel.intern();
    return channels.add(lastChannel);
  }

  void holdFrame(ClientFrame.Ephemeral frame) {
    dropHeldFrame(frame.channel());
    if (heldFrames == null) {
      heldFrames = new ChargedQueue<>(memory, MemoryPurpose.FEED, held -> held.payload().length);
    }
    if (heldFrames.hasRoomFor(frame)) {
      heldFrames.addLast(frame);
    }
  }

  void dropHeldFrame(String channel) {
    if (heldFrames != null) {
      heldFrames.removeFirstMatch(frame -> frame.channel().equals(channel));
    }
  }

  List<ClientFrame.Ephemeral> takeHeldFrames() {
    if (heldFrames == null) {
      return List.of();
    }
    List<ClientFrame.Ephemeral> taken = heldFrames.toList();
    heldFrames.clear();
    heldFrames = null;
    return taken;
  }
}
