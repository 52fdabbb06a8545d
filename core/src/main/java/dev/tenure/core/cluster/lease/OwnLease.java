package dev.tenure.core.cluster.lease;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Succession;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Creates and renews the lease of this node's incarnation.
 *
 * <p>Invariant: one write is unresolved at a time (R4), and the lease is valid for its duration
 * from when the last successful write was first sent (R3). Thread: the log's loop.
 */
public final class OwnLease {
  /** The part of a lease that the log decides. */
  public record Content(
      List<Lease.Copy> ensemble,
      long settledCopyId,
      LogPoint floor,
      LogPoint uploaded,
      long uploadedThroughMillis,
      long checkpointedEnd) {}

  public interface Holder {
    /** Returns the content of the next write, which may be applied from this call on. */
    Content createContent();

    void handlePublished(StoredLease stored);

    /** Another node has written the lease, which means that it is revoked. */
    void handleSuperseded();
  }

  private final ClusterContext context;
  private final IncarnationId incarnation;
  private final Holder holder;
  private @Nullable StoredLease published;
  private Cancellable pending = Cancellable.NONE;
  private boolean permitsHeirs;
  private boolean writing;
  private boolean renewalRequested;
  private long writeStartNanos;
  private long expiryNanos;
  private long workingSinceNanos;

  public OwnLease(ClusterContext context, IncarnationId incarnation, Holder holder) {
    this.context = context;
    this.incarnation = incarnation;
    this.holder = holder;
    this.expiryNanos = context.getNowNanos();
  }

  /** Writes the lease now, or as soon as the unresolved write is resolved. */
  public void renew() {
    renewalRequested = writing;
    if (writing) {
      return;
    }
    pending.cancel();
    writing = true;
    writeStartNanos = context.getNowNanos();
    Content content = holder.createContent();
    var lease =
        new Lease(
            incarnation,
            context.localPeer(),
            context.config().applicationVersion(),
            context.config().leaseDuration().toMillis(),
            Lease.State.ACTIVE,
            context.localPeer().processId(),
            published == null ? 1 : published.lease().counter() + 1,
            content.ensemble(),
            content.settledCopyId(),
            content.floor(),
            content.uploaded(),
            content.uploadedThroughMillis(),
            content.checkpointedEnd(),
            null,
            permitsHeirs ? Succession.NONE : null);
    pending =
        new ConditionalWriter(context.ownLeaseBucket())
            .write(
                Lease.getKey(incarnation),
                published == null ? null : published.etag(),
                lease.encode(),
                outcome -> {
                  switch (outcome) {
                    case ConditionalWriter.Applied(String etag) ->
                        completeWrite(new StoredLease(lease, etag));
                    case ConditionalWriter.Superseded(Found found) -> handleOtherVersion(found);
                  }
                });
  }

  /** States from the next version on that the log has every stop record (R23). */
  public void permitHeirs() {
    permitsHeirs = true;
  }

  public void renewIfOlderThan(long nanos) {
    if (!writing && context.getNowNanos() - writeStartNanos >= nanos) {
      renew();
    }
  }

  public boolean isCreated() {
    return published != null;
  }

  public void stop() {
    pending.cancel();
    writing = true;
  }

  public boolean isExpired() {
    return getRemainingNanos() == 0;
  }

  /**
   * Returns the monotonic time at which the lease expires unless it is renewed. It is in the past
   * while the bucket does not hold this cluster (R17).
   */
  public long getExpiryNanos() {
    return context.bucketGuard().isLost() ? writeStartNanos : expiryNanos;
  }

  public long getRemainingNanos() {
    return Math.max(0, getExpiryNanos() - context.getNowNanos());
  }

  /** Returns for how long this node's lease writes have succeeded without an interruption. */
  public long getBucketWorkingNanos() {
    return published == null || isInterrupted() ? 0 : context.getNowNanos() - workingSinceNanos;
  }

  /** Whether a write has been unresolved for longer than {@code nanos}. */
  public boolean isWriteSlowerThan(long nanos) {
    return writing && context.getNowNanos() - writeStartNanos > nanos;
  }

  /** True after a bucket failure, and after a stall of this process. */
  private boolean isInterrupted() {
    long renewedNanos = getExpiryNanos() - context.config().getLeaseNanos();
    return context.getNowNanos() - renewedNanos > context.config().getRevocationNanos() / 3;
  }

  /**
   * After a rollback the write stays unresolved: a new incarnation would serve the earlier heads.
   */
  private void handleOtherVersion(Found found) {
    if (isEarlierVersion(found)) {
      context.bucketGuard().markRolledBack(Lease.getKey(incarnation));
    } else {
      holder.handleSuperseded();
    }
  }

  private boolean isEarlierVersion(Found found) {
    try {
      return published != null
          && Lease.decode(incarnation, Optional.of(found)).counter() < published.lease().counter();
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private void completeWrite(StoredLease stored) {
    long nowNanos = context.getNowNanos();
    if (published == null || isInterrupted()) {
      workingSinceNanos = nowNanos;
    }
    published = stored;
    writing = false;
    expiryNanos = writeStartNanos + context.config().getLeaseNanos();
    long delayNanos = writeStartNanos + context.config().getRenewalIntervalNanos() - nowNanos;
    pending =
        context.scheduler().schedule(renewalRequested ? 0 : Math.max(0, delayNanos), this::renew);
    holder.handlePublished(stored);
  }
}
