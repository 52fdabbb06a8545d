package dev.tenure.core.session.routing;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The distinct Presence frames that one object's clients on this shard hold. Each is stored once
 * under a small index, so a socket needs one bit for it.
 *
 * <p>Invariant: an announcement is stored, and charged, exactly while a socket holds it.
 *
 * <p>Thread: the sockets' shard.
 */
final class AnnouncementTable {
  private static final int ANNOUNCEMENT_OVERHEAD_BYTES = 192;

  static final class Announcement {
    final int index;
    final long connectionId;
    final byte[] frame;
    private int holderCount;

    private Announcement(int index, long connectionId, byte[] frame) {
      this.index = index;
      this.connectionId = connectionId;
      this.frame = frame;
    }

    boolean hasFrame(byte[] buffer, int startIndex, int endIndex) {
      return Arrays.equals(frame, 0, frame.length, buffer, startIndex, endIndex);
    }
  }

  /** The {@link PresenceFilter}s that use this table. */
  int filterCount;

  private final MemoryAccount memory;

  /** A connection has several while sockets are at different positions of the feed. */
  private final Map<Long, List<Announcement>> byConnectionId = new HashMap<>(2);

  private final List<@Nullable Announcement> byIndex = new ArrayList<>(1);
  private final BitSet usedIndexes = new BitSet();

  AnnouncementTable(MemoryAccount memory) {
    this.memory = memory;
  }

  Announcement getAnnouncement(int index) {
    return Objects.requireNonNull(byIndex.get(index));
  }

  /** Returns the announcement of {@code connectionId} whose index is in {@code heldIndexes}. */
  @Nullable Announcement findHeld(long connectionId, BitSet heldIndexes) {
    for (Announcement announcement : byConnectionId.getOrDefault(connectionId, List.of())) {
      if (heldIndexes.get(announcement.index)) {
        return announcement;
      }
    }
    return null;
  }

  /** Counts a holder of the frame in that range. Returns null if a new one finds no memory. */
  @Nullable Announcement tryRetain(long connectionId, byte[] buffer, int startIndex, int endIndex) {
    for (Announcement announcement : byConnectionId.getOrDefault(connectionId, List.of())) {
      if (announcement.hasFrame(buffer, startIndex, endIndex)) {
        announcement.holderCount++;
        return announcement;
      }
    }
    if (!hasRoom()) {
      return null;
    }
    int index = usedIndexes.nextClearBit(0);
    var added =
        new Announcement(index, connectionId, Arrays.copyOfRange(buffer, startIndex, endIndex));
    added.holderCount = 1;
    usedIndexes.set(index);
    if (index == byIndex.size()) {
      byIndex.add(added);
    } else {
      byIndex.set(index, added);
    }
    byConnectionId.computeIfAbsent(connectionId, _ -> new ArrayList<>(1)).add(added);
    memory.addBytes(MemoryPurpose.CONNECTION, getHeapBytes(added));
    return added;
  }

  void release(Announcement announcement) {
    if (--announcement.holderCount > 0) {
      return;
    }
    usedIndexes.clear(announcement.index);
    byIndex.set(announcement.index, null);
    List<Announcement> versions =
        Objects.requireNonNull(byConnectionId.get(announcement.connectionId));
    versions.remove(announcement);
    if (versions.isEmpty()) {
      byConnectionId.remove(announcement.connectionId);
    }
    memory.release(MemoryPurpose.CONNECTION, getHeapBytes(announcement));
  }

  /** Half of the pool stays for the states of connections, which cannot do without it. */
  private boolean hasRoom() {
    MemoryBudget budget = memory.getBudget();
    return budget.getUsedBytes(MemoryPurpose.CONNECTION)
        < budget.getCapacityBytes(MemoryPurpose.CONNECTION) / 2;
  }

  private static long getHeapBytes(Announcement announcement) {
    return (long) ANNOUNCEMENT_OVERHEAD_BYTES + announcement.frame.length;
  }
}
