package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two processes from running on copies of one data directory. The directory lock cannot, and
 * R5 and R7 assume that every other process with this disk id has ended.
 *
 * <p>Invariants: a process revokes nothing and votes for nothing until each listed process with its
 * disk id is gone or has stopped renewing. A duplicate is reported only on proof that both
 * processes ran at the same time, so a restart is never refused. Thread: the log's loop.
 */
public final class DuplicateDiskGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateDiskGuard.class);

  /** One renewal can be a write of an ended process that landed late, but two cannot (R4). */
  private static final int PROVING_RENEWAL_COUNT = 2;

  private final ClusterContext context;
  private final PeerNetwork network;

  private final Membership membership;
  private final Consumer<String> onDuplicate;
  private final Pending<List<Member>> predecessors = new Pending<>();
  private @Nullable UUID lastRevokerId;

  /** {@code onDuplicate} gets a message for the operator, and must end the process. */
  public DuplicateDiskGuard(
      ClusterContext context,
      PeerNetwork network,
      Membership membership,
      Consumer<String> onDuplicate) {
    this.context = context;
    this.network = network;

    this.membership = membership;
    this.onDuplicate = onDuplicate;
  }

  /** Finds the other processes with this disk id. One that had this process's address has ended. */
  public void listPredecessors() {
    context
        .leaseBucket()
        .listAll(
            MemberKeys.PREFIX,
            entries ->
                predecessors.complete(
                    entries.stream()
                        .flatMap(entry -> MemberKeys.parseKey(entry.key()).stream())
                        .filter(member -> hasLocalDiskId(member.peer()))
                        .filter(
                            member ->
                                !member.peer().address().equals(context.localPeer().address()))
                        .toList()));
  }

  /** Runs {@code onEnded} once no predecessor can be running. The network needs its listener. */
  public void waitForPredecessors(Runnable onEnded) {
    predecessors.await(
        members ->
            Countdown.runAll(
                members, (member, onDone) -> new Probe(member, onDone).poll(), onEnded));
  }

  /**
   * Remembers who revoked a lease of this process. Two duplicates that started at the same moment
   * pass the probes, and then revoke each other's leases.
   */
  public void handleLeaseState(Lease lease) {
    if (lease.state() == Lease.State.REVOKED && lease.owner().equals(context.localPeer())) {
      lastRevokerId = lease.writerId();
    }
  }

  /** Reports a duplicate if the last revoker, which a listing may name only later, is one. */
  public void checkLastRevoker() {
    if (lastRevokerId != null) {
      membership.getListedMembers().stream()
          .map(Member::peer)
          .filter(peer -> peer.processId().equals(lastRevokerId) && hasLocalDiskId(peer))
          .findFirst()
          .ifPresent(this::reportDuplicate);
    }
  }

  private boolean hasLocalDiskId(Peer peer) {
    return peer.diskId().equals(context.localPeer().diskId()) && !peer.equals(context.localPeer());
  }

  private void reportDuplicate(Peer other) {
    lastRevokerId = null;
    context.events().recordEvent("duplicate_disk");
    onDuplicate.accept(
        ("node %s is running with the same disk id %s, so one data directory is a copy of the"
                + " other; keep the original, and start the other node on an empty directory")
            .formatted(other, other.diskId()));
  }

  /** Follows one predecessor through the bucket, which also works across a partition. */
  private final class Probe {
    private final Member member;
    private final Runnable onEnded;
    private final PeerNetwork.Watch watch;
    private @Nullable Cancellable read;
    private @Nullable String lastEtag;
    private long lastChangeNanos;
    private long renewalIntervalNanos = context.config().getRenewalIntervalNanos();
    private long firstCounter;
    private boolean isDone;

    Probe(Member member, Runnable onEnded) {
      this.member = member;
      this.onEnded = onEnded;
      this.watch = network.watch(member.peer());
    }

    void poll() {
      if (watch.isRefused()) {
        finish(onEnded);
      } else if (!isDone) {
        if (read == null) {
          read = context.leaseBucket().get(Lease.getKey(member.incarnation()), this::handleRead);
        }
        context.scheduler().schedule(ClusterContext.TICK_NANOS, this::poll);
      }
    }

    /** Compares ETags, because a lease that is damaged or missing is not being renewed either. */
    private void handleRead(Optional<Bucket.Found> found) {
      read = null;
      String etag = found.map(Bucket.Found::etag).orElse("");
      if (!etag.equals(lastEtag)) {
        lastEtag = etag;
        lastChangeNanos = context.getNowNanos();
        try {
          checkLease(Lease.decode(member.incarnation(), found));
        } catch (MalformedDataException e) {
          LOGGER.error("an earlier process on this disk has a damaged lease: {}", e.getMessage());
        }
      } else if (context.getNowNanos() - lastChangeNanos > renewalIntervalNanos * 3 / 2) {
        finish(onEnded);
      }
    }

    private void checkLease(Lease lease) {
      if (firstCounter == 0) {
        firstCounter = lease.counter();
      }
      renewalIntervalNanos =
          ClusterConfig.getRenewalIntervalNanos(Duration.ofMillis(lease.durationMillis()));
      if (lease.state() != Lease.State.ACTIVE) {
        finish(onEnded);
      } else if (lease.counter() >= firstCounter + PROVING_RENEWAL_COUNT) {
        finish(() -> reportDuplicate(member.peer()));
      }
    }

    private void finish(Runnable outcome) {
      if (!isDone) {
        isDone = true;
        if (read != null) {
          read.cancel();
        }
        watch.cancel();
        outcome.run();
      }
    }
  }
}
