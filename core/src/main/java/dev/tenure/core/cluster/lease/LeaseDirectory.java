package dev.tenure.core.cluster.lease;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest known version of each lease that this node has met, from reads, writes and peers.
 *
 * <p>Invariant: a cached version never goes backward. Thread: the log's loop.
 */
public final class LeaseDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseDirectory.class);
  private static final int MAX_CACHED_LEASES = 10_000;

  /**
   * A version, and when this process first and last saw it.
   *
   * @param renewalSeenNanos the owner sent its last successful renewal, as of this version, before
   *     this time
   * @param revocationSeenNanos when this process first saw a state after ACTIVE; undefined before
   *     that
   */
  public record Observation(
      StoredLease stored,
      long firstSeenNanos,
      long lastSeenNanos,
      long renewalSeenNanos,
      long revocationSeenNanos) {
    public Lease getLease() {
      return stored.lease();
    }

    /** Whether an owner that was cut off has paused (R3), even if its clock runs a little slow. */
    public boolean isExpiredForOwner(long nowNanos) {
      return nowNanos - renewalSeenNanos > getLease().getOwnerExpiryNanos();
    }
  }

  public interface ReportListener {
    /** {@code lease} is the sender's version, which may be outdated. */
    void handleReport(Peer sender, Lease lease, LeaseReport report);
  }

  private final ClusterContext context;
  private final List<ReportListener> reportListeners = new ArrayList<>();
  private final Map<IncarnationId, Observation> observations = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<IncarnationId, List<Consumer<StoredLease>>> readers = new LinkedHashMap<>();
  private final List<Consumer<Lease>> stateListeners = new ArrayList<>();

  public LeaseDirectory(ClusterContext context) {
    this.context = context;
    context.messenger().register(Service.LEASE_NOTICE, this::handleNotice);
  }

  private void handleNotice(Peer sender, ByteReader message) {
    StoredLease stored = StoredLease.read(message);
    if (message.hasRemaining()) {
      LeaseReport report = LeaseReport.read(message);
      observeIfNewer(stored);
      reportListeners.forEach(listener -> listener.handleReport(sender, stored.lease(), report));
    } else {
      observe(stored);
    }
  }

  public void addReportListener(ReportListener listener) {
    reportListeners.add(listener);
  }

  /** {@code listener} runs when a lease is first seen in a state after ACTIVE. */
  public void addStateListener(Consumer<Lease> listener) {
    stateListeners.add(listener);
  }

  public @Nullable Observation find(IncarnationId incarnation) {
    return observations.get(incarnation);
  }

  /** Whether the lease was seen in a state after ACTIVE. */
  public boolean isKnownRevoked(IncarnationId incarnation) {
    Observation known = find(incarnation);
    return known != null && known.getLease().state() != Lease.State.ACTIVE;
  }

  /** Records {@code stored}, and returns the newest known version. */
  public StoredLease observe(StoredLease stored) {
    Lease lease = stored.lease();
    Observation known = observations.get(lease.incarnation());
    if (known != null && known.getLease().counter() > lease.counter()) {
      return known.stored();
    }
    long nowNanos = context.getNowNanos();
    boolean unchanged = known != null && known.getLease().counter() == lease.counter();
    boolean isRenewed =
        !unchanged
            && (known == null
                || lease.state() == Lease.State.ACTIVE
                || lease.counter() > known.getLease().counter() + 1);
    observations.put(
        lease.incarnation(),
        new Observation(
            stored,
            known != null && unchanged ? known.firstSeenNanos() : nowNanos,
            nowNanos,
            known != null && !isRenewed ? known.renewalSeenNanos() : nowNanos,
            known != null && known.getLease().state() != Lease.State.ACTIVE
                ? known.revocationSeenNanos()
                : nowNanos));
    if (observations.size() > MAX_CACHED_LEASES) {
      observations.remove(observations.keySet().iterator().next());
    }
    if (!unchanged && lease.state() != Lease.State.ACTIVE) {
      stateListeners.forEach(listener -> listener.accept(lease));
    }
    return stored;
  }

  /**
   * Records a version from a message that repeats. That is no evidence that the lease is unchanged,
   * so it must not postpone the next read.
   */
  public void observeIfNewer(StoredLease stored) {
    Observation known = find(stored.lease().incarnation());
    if (known == null || known.getLease().counter() < stored.lease().counter()) {
      observe(stored);
    }
  }

  /** Reads a lease, or joins a read that is in flight. */
  public void read(IncarnationId incarnation, Consumer<StoredLease> callback) {
    List<Consumer<StoredLease>> callbacks = readers.get(incarnation);
    if (callbacks == null) {
      readers.put(incarnation, new ArrayList<>(List.of(callback)));
      readAgain(
          incarnation,
          stored -> readers.remove(incarnation).forEach(reader -> reader.accept(stored)));
    } else {
      callbacks.add(callback);
    }
  }

  /** Reads a lease that can still change, unless it was seen less than {@code maxAgeNanos} ago. */
  public void readIfOlderThan(IncarnationId incarnation, long maxAgeNanos) {
    Observation known = find(incarnation);
    boolean isDue =
        known == null
            || (known.getLease().state() != Lease.State.DRAINED
                && context.getNowNanos() - known.lastSeenNanos() >= maxAgeNanos);
    if (isDue && !isReading(incarnation)) {
      read(incarnation, _ -> {});
    }
  }

  /** Reports a version that is closed, or was read after this call. */
  public void readUnlessClosed(IncarnationId incarnation, Consumer<Lease> callback) {
    Observation known = find(incarnation);
    if (known != null && known.getLease().isClosed()) {
      callback.accept(known.getLease());
    } else {
      readAgain(incarnation, read -> callback.accept(read.lease()));
    }
  }

  public boolean isReading(IncarnationId incarnation) {
    return readers.containsKey(incarnation);
  }

  /** Reads a lease with a request that starts after this call. */
  public void readAgain(IncarnationId incarnation, Consumer<StoredLease> callback) {
    context
        .leaseBucket()
        .get(Lease.getKey(incarnation), found -> decode(incarnation, found, callback));
  }

  /**
   * Replaces {@code current} by {@code next}. The callback gets the newest known version, which is
   * {@code next} unless another writer came first or later.
   */
  public Cancellable write(StoredLease current, Lease next, Consumer<StoredLease> callback) {
    return ConditionalWriter.createForRecovery(context.leaseBucket())
        .write(
            Lease.getKey(next.incarnation()),
            current.etag(),
            next.encode(),
            outcome -> {
              switch (outcome) {
                case ConditionalWriter.Applied(String etag) ->
                    callback.accept(observe(new StoredLease(next, etag)));
                case ConditionalWriter.Superseded(Found found) ->
                    decode(next.incarnation(), Optional.of(found), callback);
              }
            });
  }

  /** Tells {@code peers} about a version, which saves each of them a read. */
  public void announce(StoredLease stored, Iterable<Peer> peers) {
    context
        .messenger()
        .multicast(peers, Lane.INTERACTIVE, Service.LEASE_NOTICE, stored.write(new ByteWriter()));
  }

  public void sendReport(StoredLease stored, LeaseReport report, Iterable<Peer> peers) {
    ByteWriter notice = report.write(stored.write(new ByteWriter()));
    context.messenger().multicast(peers, Lane.INTERACTIVE, Service.LEASE_NOTICE, notice);
  }

  private void decode(
      IncarnationId incarnation, Optional<Found> found, Consumer<StoredLease> callback) {
    Lease lease;
    try {
      lease = Lease.decode(incarnation, found);
    } catch (MalformedDataException e) {
      LOGGER.error("objects that depend on a damaged lease wait: {}", e.getMessage());
      context.events().recordEvent("lease_damaged");
      context
          .scheduler()
          .schedule(context.config().getRevocationNanos(), () -> readAgain(incarnation, callback));
      return;
    }
    callback.accept(observe(new StoredLease(lease, found.orElseThrow().etag())));
  }
}
