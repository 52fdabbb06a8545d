package dev.tenure.core.session.routing;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Exclusions;
import dev.tenure.core.session.endpoint.Relay;
import java.util.LinkedHashMap;

/**
 * An owner's view of the relay at the other end of a link: its groups, and the frames that it
 * caches for sessions that catch up.
 *
 * <p>Invariant: this end decides on every change, and the link delivers in order and once, so
 * {@link RelayReceiver} always has the groups and frames that a message refers to.
 *
 * <p>Thread: the loop.
 */
final class RelaySender implements Relay {
  private static final int MAX_CACHED_BYTES = 16 << 20;
  private static final int CACHE_LIFETIME_TICKS = 20;

  private static final class CacheEntry {
    final long id;
    long lastUseTick;

    CacheEntry(long id) {
      this.id = id;
    }
  }

  private final InboundLink link;
  private final MemoryAccount memory;

  /** In the order of use. Frames are equal if they are the same range of the same array. */
  private final LinkedHashMap<EncodedFrame, CacheEntry> cache =
      new LinkedHashMap<>(16, 0.75f, true);

  private long cachedBytes;
  private long nextId;
  private long tickCount;

  RelaySender(InboundLink link, MemoryAccount memory) {
    this.memory = memory;
    this.link = link;
  }

  @Override
  public Group createGroup() {
    long groupId = nextId++;
    return new OwnerGroup() {
      @Override
      void transmitJoin(OwnerSession member) {
        link.beginMessage(OwnerMessage.GROUP_JOIN, groupId)
            .writeVarint(((RemoteSession) member).getId());
      }

      @Override
      void transmitLeave(long connectionId) {
        link.beginMessage(OwnerMessage.GROUP_LEAVE, groupId).writeVarint(connectionId);
      }

      @Override
      void transmitFrame(EncodedFrame frame, Exclusions exclusions) {
        exclusions.write(
            LinkCodec.writeFrame(link.beginMessage(OwnerMessage.GROUP_FRAME, groupId), frame));
      }
    };
  }

  /** Returns the number of bytes that it has copied to the link. */
  int sendCached(RemoteSession session, EncodedFrame frame, EncodedFrame part) {
    CacheEntry entry = cache.get(frame);
    int copiedBytes = entry == null ? frame.length() : 0;
    if (entry == null) {
      while (!cache.isEmpty() && cachedBytes + frame.length() > MAX_CACHED_BYTES) {
        removeOldest();
      }
      if (memory.getBudget().isUnderPressure()
          || !memory.tryReserve(MemoryPurpose.FEED, frame.length())) {
        session.transmitFrame(part);
        return part.length();
      }
      entry = new CacheEntry(nextId++);
      cache.put(frame, entry);
      cachedBytes += frame.length();
      LinkCodec.writeFrame(link.beginMessage(OwnerMessage.CACHE_PUT, entry.id), frame);
    }
    entry.lastUseTick = tickCount;
    link.beginMessage(OwnerMessage.CACHED_FRAME, session.getId())
        .writeVarint(entry.id)
        .writeVarint(part.offset() - frame.offset())
        .writeVarint(part.length())
        .writePosition(part.position());
    return copiedBytes;
  }

  void handleTick() {
    tickCount++;
    while (!cache.isEmpty()
        && tickCount - cache.firstEntry().getValue().lastUseTick > CACHE_LIFETIME_TICKS) {
      removeOldest();
    }
  }

  void close() {
    memory.release(MemoryPurpose.FEED, cachedBytes);
    cachedBytes = 0;
    cache.clear();
  }

  private void removeOldest() {
    var oldest = cache.pollFirstEntry();
    cachedBytes -= oldest.getKey().length();
    memory.release(MemoryPurpose.FEED, oldest.getKey().length());
    link.beginMessage(OwnerMessage.CACHE_REMOVE, oldest.getValue().id);
  }
}
