package dev.tenure.core.peer;

import dev.tenure.core.model.Peer;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What each process, this one included, has told its peers beyond its member key.
 *
 * <p>Thread: the log's loop writes, and any thread reads.
 */
public final class PeerProfiles {
  /** Longer than a subscription ticket is valid, whose issuer has usually failed. */
  private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

  /**
   * The facts that are constant for a process.
   *
   * @param addressHash that of the URL at which clients reach it; see {@code UrlScores}
   * @param ticketKey the secret with which it signs subscription tickets
   */
  public record Profile(long addressHash, byte[] ticketKey) {
    public void write(ByteWriter writer) {
      writer.writeVarint(addressHash).writeBytes(ticketKey);
    }

    public static Profile read(ByteReader reader) {
      return new Profile(reader.readVarint(), reader.readBytes());
    }
  }

  /** Replaced and never modified, like {@link #leavingIds}, because the shards read it. */
  private volatile Map<UUID, Profile> profiles = Map.of();

  private volatile Set<UUID> leavingIds = Set.of();
  private final AtomicLong version = new AtomicLong();
  private final Map<UUID, Long> lastMessageNanos = new HashMap<>();

  public @Nullable Profile findProfile(UUID processId) {
    return profiles.get(processId);
  }

  /** Whether {@code peer} is known to shut down, which a process never stops doing. */
  public boolean isLeaving(Peer peer) {
    return leavingIds.contains(peer.processId());
  }

  /** Rises with each new profile, and with each process that starts to leave. */
  public long getVersion() {
    return version.get();
  }

  public void putProfile(Peer peer, Profile profile, long nowNanos) {
    lastMessageNanos.put(peer.processId(), nowNanos);
    if (!profiles.containsKey(peer.processId())) {
      var updated = new HashMap<>(profiles);
      updated.put(peer.processId(), profile);
      profiles = updated;
      version.incrementAndGet();
    }
  }

  public void markLeaving(Peer peer, long nowNanos) {
    lastMessageNanos.put(peer.processId(), nowNanos);
    if (!isLeaving(peer)) {
      var updated = new HashSet<>(leavingIds);
      updated.add(peer.processId());
      leavingIds = updated;
      version.incrementAndGet();
    }
  }

  public void removeExpired(long nowNanos) {
    if (lastMessageNanos.values().removeIf(nanos -> nowNanos - nanos > RETENTION_NANOS)) {
      var retainedProfiles = new HashMap<>(profiles);
      retainedProfiles.keySet().retainAll(lastMessageNanos.keySet());
      profiles = retainedProfiles;
      leavingIds =
          leavingIds.stream().filter(lastMessageNanos::containsKey).collect(Collectors.toSet());
    }
  }
}
