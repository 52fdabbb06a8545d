package dev.tenure.core.session;

import dev.tenure.core.model.Sha256;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Where the subscriptions of recently lost sockets began, so that the same client continues them on
 * its next socket. A socket that is closed by the application, is refused, or ends without a
 * subscription removes its client's entry, and an entry expires with its socket's principal.
 *
 * <p>A client that has no entry can present the {@link SubscriptionTicket} of an earlier owner,
 * unless this one has refused it.
 *
 * <p>Thread: the object's shard.
 */
public final class InterruptedSubscriptions {
  private static final int MAX_ENTRY_COUNT = 256;

  /** The host does not see a revocation while its client is offline, so the gap must be short. */
  public static final Duration LIFETIME = Duration.ofMinutes(5);

  private record Entry(
      ByteBuffer prefixDigest, long subscribedSequence, long endNanos, Instant expiresAt) {}

  private final Scheduler scheduler;

  /** By the digest of the principal's name and the client id, oldest first. */
  private final LinkedHashMap<ByteBuffer, Entry> entries = new LinkedHashMap<>(0);

  /**
   * The keys of the clients whose tickets are void. An earlier owner's tickets all expire, so the
   * set grows only for their lifetime. Once it is full, every ticket is void.
   */
  private Set<ByteBuffer> refusedKeys = Set.of();

  private final long startNanos;

  InterruptedSubscriptions(Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getMonotonicNanos();
  }

  /** Makes the client's next socket a new subscriber. */
  void forgetClient(Session session) {
    removeEntry(session, List.of());
    if (!session.isPlain() && mayHaveTickets()) {
      refusedKeys = refusedKeys.isEmpty() ? new HashSet<>() : refusedKeys;
      refusedKeys.add(createKey(session));
    }
  }

  boolean acceptsTicket(Session session) {
    return mayHaveTickets() && !refusedKeys.contains(createKey(session));
  }

  private boolean mayHaveTickets() {
    return refusedKeys.size() < MAX_ENTRY_COUNT
        && scheduler.getMonotonicNanos() - startNanos <= LIFETIME.toNanos();
  }

  void addEntry(Session session, List<String> prefixes, long subscribedSequence) {
    if (prefixes.isEmpty()) {
      removeEntry(session, prefixes);
    } else {
      var entry =
          new Entry(
              computeDigest(prefixes),
              subscribedSequence,
              scheduler.getMonotonicNanos(),
              Objects.requireNonNullElse(session.getPrincipal().expiresAt(), Instant.MAX));
      entries.putLast(createKey(session), entry);
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.pollFirstEntry();
      }
    }
  }

  /** Removes the client's entry, and returns its sequence if it is that of {@code prefixes}. */
  OptionalLong removeEntry(Session session, List<String> prefixes) {
    Entry entry =
        entries.isEmpty() || session.isPlain() ? null : entries.remove(createKey(session));
    return entry != null
            && scheduler.getMonotonicNanos() - entry.endNanos() <= LIFETIME.toNanos()
            && Instant.ofEpochMilli(scheduler.getWallMillis()).isBefore(entry.expiresAt())
            && entry.prefixDigest().equals(computeDigest(prefixes))
        ? OptionalLong.of(entry.subscribedSequence())
        : OptionalLong.empty();
  }

  private static ByteBuffer createKey(Session session) {
    return computeDigest(List.of(session.getPrincipal().name(), session.getClientId()));
  }

  private static ByteBuffer computeDigest(List<String> strings) {
    var writer = new ByteWriter();
    strings.forEach(writer::writeString);
    return ByteBuffer.wrap(Sha256.computeDigest(writer.toByteArray()));
  }
}
