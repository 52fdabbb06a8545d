package dev.tenure.core.cluster;

import dev.tenure.core.bucket.BucketAvailability;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the bucket no longer holds this cluster, by reading {@code cluster.json} and the own
 * member key periodically (R17). A renewal does not show that: some stores create a missing key on
 * If-Match.
 *
 * <p>Invariant: while the cluster is lost, the lease counts as expired and every other request to
 * the bucket fails without being sent. The node thus keeps what it has, as in an outage, and
 * changes nothing in a prefix that is being repaired or belongs to another cluster.
 *
 * <p>Thread: the log's loop; any loop may use {@link #guardBucket} and its result.
 */
public final class BucketGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketGuard.class);

  /**
   * The keys of this node's incarnation.
   *
   * @param isRevoked whether the body of a lease is of a state after ACTIVE
   */
  public record OwnKeys(String memberKey, String leaseKey, Predicate<byte[]> isRevoked) {}

  private final Bucket bucket;
  private final Scheduler scheduler;
  private final EventRecorder events;
  private final UUID clusterId;
  private final long intervalNanos;
  private volatile boolean isLost;
  private boolean isRolledBack;
  private @Nullable OwnKeys ownKeys;

  public BucketGuard(
      Bucket bucket,
      Scheduler scheduler,
      EventRecorder events,
      UUID clusterId,
      long intervalNanos) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.events = events;
    this.clusterId = clusterId;
    this.intervalNanos = intervalNanos;
  }

  public void scheduleCheck() {
    scheduler.schedule(intervalNanos, () -> bucket.get(ClusterIdentity.KEY, this::handleResult));
  }

  /** Names the keys of an incarnation once both are stored. */
  public void setOwnKeys(OwnKeys keys) {
    ownKeys = keys;
  }

  public boolean isLost() {
    return isLost;
  }

  /** Treats the cluster as lost until the process ends, since {@code cluster.json} is unchanged. */
  public void markRolledBack(String key) {
    isRolledBack = true;
    markLost(key + " has returned to an earlier version");
  }

  /** Returns a view of {@code target}, whose callbacks run on {@code loop}. */
  public Bucket guardBucket(Bucket target, Scheduler loop) {
    return new GuardedBucket(target, loop);
  }

  private void handleResult(Bucket.GetResult result) {
    scheduleCheck();
    switch (result) {
      case Bucket.Found found -> checkIdentity(found.body());
      case Bucket.Absent _ -> markLost(ClusterIdentity.KEY + " is missing");
      case Bucket.Failure failure when failure.isBucketMissing() -> markLost(failure.reason());
      case Bucket.Failure _ -> {}
    }
  }

  /** A body that cannot be read names no other cluster, so it changes nothing. */
  private void checkIdentity(byte[] stored) {
    UUID storedId;
    try {
      storedId = ClusterIdentity.decode(stored).clusterId();
    } catch (MalformedDataException e) {
      LOGGER.error("no node can start on this bucket: {}", e.getMessage());
      events.recordEvent("cluster_identity_damaged");
      return;
    }
    if (!storedId.equals(clusterId)) {
      markLost(ClusterIdentity.KEY + " names cluster " + storedId);
    } else if (ownKeys == null) {
      markFound();
    } else {
      checkMemberKey(ownKeys);
    }
  }

  private void checkMemberKey(OwnKeys keys) {
    bucket.get(
        keys.memberKey(),
        result -> {
          if (result instanceof Bucket.Found) {
            markFound();
          } else if (result instanceof Bucket.Absent) {
            checkLease(keys);
          }
        });
  }

  /** Only the drain of a revoked lease deletes a member key. */
  private void checkLease(OwnKeys keys) {
    bucket.get(
        keys.leaseKey(),
        result -> {
          if (result instanceof Bucket.Found found && keys.isRevoked().test(found.body())) {
            markFound();
          } else if (!(result instanceof Bucket.Failure)) {
            markLost("the member key of " + keys.leaseKey() + " is missing");
          }
        });
  }

  private void markFound() {
    if (isLost && !isRolledBack) {
      isLost = false;
      LOGGER.warn("the bucket holds this cluster again: clusterId={}", clusterId);
    }
  }

  private void markLost(String cause) {
    if (!isLost) {
      isLost = true;
      events.recordEvent("bucket_lost");
      LOGGER.error(
          "the bucket no longer holds this cluster, so the node pauses; keep it and its disk:"
              + " clusterId={}, cause={}",
          clusterId,
          cause);
    }
  }

  private final class GuardedBucket implements Bucket {
    private final Bucket target;
    private final Scheduler loop;

    GuardedBucket(Bucket target, Scheduler loop) {
      this.target = target;
      this.loop = loop;
    }

    @Override
    public void get(String key, Consumer<GetResult> callback) {
      sendUnlessLost(callback::accept, () -> target.get(key, callback));
    }

    @Override
    public void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
      sendUnlessLost(callback::accept, () -> target.getBounded(key, maxBytes, callback));
    }

    @Override
    public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
      sendUnlessLost(callback::accept, () -> target.getRange(key, offset, length, callback));
    }

    @Override
    public void putConditionally(
        String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
      sendUnlessLost(
          callback::accept, () -> target.putConditionally(key, expectedEtag, body, callback));
    }

    @Override
    public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
      sendUnlessLost(callback::accept, () -> target.list(prefix, startAfter, callback));
    }

    @Override
    public void delete(String key, Consumer<DeleteResult> callback) {
      sendUnlessLost(callback::accept, () -> target.delete(key, callback));
    }

    @Override
    public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
      sendUnlessLost(callback::accept, () -> target.deleteEarlierVersions(key, callback));
    }

    private void sendUnlessLost(Consumer<Failure> onNotSent, Runnable request) {
      if (isLost) {
        loop.schedule(0, () -> onNotSent.accept(BucketAvailability.NOT_SENT));
      } else {
        request.run();
      }
    }
  }
}
