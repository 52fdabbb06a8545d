package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two processes from running on copies of one data directory. The directory lock cannot, and
 * R5 and R7 assume that every other process with this disk id has ended.
 *
 * <p>Invariants: a process revokes nothing and votes for nothing until each listed process with its
 * disk id is gone or has stopped renewing, and it has replaced their {@link DiskClaim}. A duplicate
 * is reported only if the other process renews, or its port stays open without an answer. Thread:
 * the log's loop.
 */
public final class DuplicateDiskGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateDiskGuard.class);

  /** One renewal can be a write of an ended process that landed late, but two cannot (R4). */
  private static final int PROVING_RENEWAL_COUNT = 2;

  /** The time that a predecessor's machine has to accept a connection. */
  private static final long ACCEPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Below the timeout of a handshake, which ends the connection. */
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ClusterContext context;
  private final PeerNetwork network;

  private final Consumer<String> onDuplicate;
  private final Pending<List<Member>> predecessors = new Pending<>();
  private final Pending<Optional<Bucket.Found>> previousClaim = new Pending<>();
  private final String claimKey;
  private final boolean isFileCopy;
  private long claimCounter;

  /** {@code onDuplicate} gets a message for the operator, and must end the process. */
  public DuplicateDiskGuard(
      ClusterContext context,
      PeerNetwork network,
      boolean isFileCopy,
      Consumer<String> onDuplicate) {
    this.claimKey = DiskClaim.getKey(context.localPeer().diskId());
    this.isFileCopy = isFileCopy;
    this.context = context;
    this.network = network;

    this.onDuplicate = onDuplicate;
  }

  /** Finds the other processes with this disk id. */
  public void listPredecessors() {
    context.leaseBucket().get(claimKey, previousClaim::complete);
    MemberKeys.listMembers(
        context.leaseBucket(),
        members ->
            predecessors.complete(
                members.stream().filter(member -> mayBeDuplicate(member.peer())).toList()));
  }

  /**
   * Runs {@code onClaimed} once no predecessor can be running, and the disk's claim names {@code
   * first}. The network needs its listener.
   */
  public void claimDisk(Member first, Runnable onClaimed) {
    predecessors.await(
        members ->
            previousClaim.await(
                found -> {
                  var probed = new ArrayList<>(members);
                  DiskClaim.decode(claimKey, found)
                      .map(DiskClaim::member)
                      .filter(member -> mayBeDuplicate(member.peer()) && !members.contains(member))
                      .ifPresent(probed::add);
                  replaceClaim(probed, found, first, onClaimed);
                }));
  }

  private void replaceClaim(
      List<Member> probed, Optional<Bucket.Found> found, Member first, Runnable onClaimed) {
    claimCounter = DiskClaim.decode(claimKey, found).map(DiskClaim::counter).orElse(0L) + 1;
    byte[] body = Json.encode(new DiskClaim(first, claimCounter));
    Consumer<ConditionalWriter.Outcome> onOutcome =
        outcome -> {
          if (outcome instanceof ConditionalWriter.Superseded(Bucket.Found winner)) {
            Optional<Bucket.Found> current = Optional.of(winner);
            replaceClaim(
                DiskClaim.decode(claimKey, current).map(DiskClaim::member).stream().toList(),
                current,
                first,
                onClaimed);
          } else {
            onClaimed.run();
          }
        };
    Countdown.runAll(
        probed,
        (member, onDone) -> new Probe(member, onDone).poll(),
        () ->
            new ConditionalWriter(context.leaseBucket())
                .write(claimKey, found.map(Bucket.Found::etag).orElse(null), body, onOutcome));
  }

  /**
   * Runs {@code onValid} unless a later process has claimed the disk, as a copy does while this
   * process is paused. In that case it reports a duplicate.
   */
  public void checkClaim(Runnable onValid) {
    context
        .leaseBucket()
        .get(
            claimKey,
            found ->
                DiskClaim.decode(claimKey, found)
                    .filter(claim -> claim.counter() > claimCounter)
                    .ifPresentOrElse(claim -> reportDuplicate(claim.member().peer()), onValid));
  }

  /** A process that had this one's address has ended, unless a copy has taken that address too. */
  private boolean mayBeDuplicate(Peer peer) {
    return hasLocalDiskId(peer) && (isFileCopy || !hasLocalAddress(peer));
  }

  private boolean hasLocalAddress(Peer peer) {
    return peer.address().equals(context.localPeer().address());
  }

  private boolean hasLocalDiskId(Peer peer) {
    return peer.diskId().equals(context.localPeer().diskId()) && !peer.equals(context.localPeer());
  }

  private void reportDuplicate(Peer other) {

    context.events().recordEvent("duplicate_disk");
    onDuplicate.accept(
        ("node %s is running with the same disk id %s, so one data directory is a copy of the"
                + " other; keep the original, and start the other node on an empty directory")
            .formatted(other, other.diskId()));
  }

  /** A proxy can hold a connection open too, so an operator can state that the process is gone. */
  private void reportPausedProcess(Peer other, Runnable onGivenUp) {
    AbandonedDisks.findAbandoned(
        context.leaseBucket(),
        List.of(other.diskId()),
        abandoned -> {
          if (!abandoned.isEmpty()) {
            onGivenUp.run();
            return;
          }
          context.events().recordEvent("duplicate_disk");
          onDuplicate.accept(
              ("node %s has the same disk id %s and seems paused: %s accepts connections without"
                      + " answering. Keep the original, and start this node on an empty directory;"
                      + " or, if that process no longer exists, run 'tenure give-up-disk %2$s'")
                  .formatted(other, other.diskId(), other.address()));
        });
  }

  /** Follows one predecessor through the bucket, which also works across a partition. */
  private final class Probe {
    private final Member member;
    private final Runnable onEnded;

    /** Null if this process has the address, which then shows nothing about the other. */
    private final PeerNetwork.@Nullable Watch watch;

    private @Nullable Cancellable read;
    private @Nullable String lastEtag;
    private long lastChangeNanos;
    private long renewalIntervalNanos = context.config().getRenewalIntervalNanos();
    private long firstCounter;
    private final long startNanos = context.getNowNanos();
    private long unansweredSinceNanos = startNanos;
    private boolean hasStoppedRenewing;
    private boolean isDone;

    Probe(Member member, Runnable onEnded) {
      this.member = member;
      this.onEnded = onEnded;
      this.watch = hasLocalAddress(member.peer()) ? null : network.watch(member.peer());
    }

    void poll() {
      long nowNanos = context.getNowNanos();
      boolean isUnanswered = watch != null && watch.isUnanswered();
      unansweredSinceNanos = isUnanswered ? unansweredSinceNanos : nowNanos;
      if (watch != null && watch.isRefused()) {
        finish(onEnded);
      } else if (hasStoppedRenewing && nowNanos - unansweredSinceNanos > ANSWER_TIMEOUT_NANOS) {
        finish(() -> reportPausedProcess(member.peer(), onEnded));
      } else if (hasStoppedRenewing
          && !isUnanswered
          && nowNanos - startNanos > ACCEPT_TIMEOUT_NANOS) {
        finish(onEnded);
      } else if (!isDone) {
        if (read == null && !hasStoppedRenewing) {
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
          // A claim precedes its lease.
          if (found.isPresent()) {
            checkLease(Lease.decode(member.incarnation(), found));
          }
        } catch (MalformedDataException e) {
          LOGGER.error("an earlier process on this disk has a damaged lease: {}", e.getMessage());
        }
      } else if (context.getNowNanos() - lastChangeNanos > renewalIntervalNanos * 3 / 2) {
        stopReading();
      }
    }

    private void checkLease(Lease lease) {
      if (firstCounter == 0) {
        firstCounter = lease.counter();
      }
      renewalIntervalNanos = context.config().getRevocationNanos(lease.durationMillis()) / 10;
      if (lease.state() != Lease.State.ACTIVE) {
        stopReading();
      } else if (lease.counter() >= firstCounter + PROVING_RENEWAL_COUNT) {
        finish(() -> reportDuplicate(member.peer()));
      }
    }

    private void stopReading() {
      hasStoppedRenewing = true;
      if (watch == null) {
        finish(onEnded);
      }
    }

    private void finish(Runnable outcome) {
      if (!isDone) {
        isDone = true;
        if (read != null) {
          read.cancel();
        }
        if (watch != null) {
          watch.cancel();
        }
        outcome.run();
      }
    }
  }
}
