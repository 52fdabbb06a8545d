package dev.tenure.core.cluster.replication;

import dev.tenure.core.cluster.lease.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The copies that count for commits and barriers, and the steps of changing them (R6).
 *
 * <p>Invariant: whichever ensemble the lease in the bucket names, every committed offset is in the
 * bucket or on two of its disks. They are in two zones if the fleet had several at the commit.
 * Thread: the log's loop.
 */
final class Ensemble {
  enum Phase {
    STABLE,
    /** New copies open and catch up. They count for nothing yet. */
    RECRUITING,
    /** A quorum is needed in both ensembles. The change can still be abandoned. */
    JOINT,
    /** The next lease write names the target. */
    PROPOSED,
    /** A lease write that names the target is unresolved. */
    SENT
  }

  private List<Replica> current = List.of();
  private List<Replica> target = List.of();
  private List<RemoteReplica> remotes = List.of();
  private Phase phase = Phase.STABLE;
  private boolean requiresTwoZones;
  private long offeredMark;

  void setRequiresTwoZones(boolean isRequired) {
    requiresTwoZones = isRequired;
  }

  Phase getPhase() {
    return phase;
  }

  List<Replica> getCurrent() {
    return current;
  }

  /** Equals the current ensemble in phase STABLE. */
  List<Replica> getTarget() {
    return target;
  }

  /** Returns the followers of both ensembles, which all receive appends. */
  List<RemoteReplica> getRemotes() {
    return remotes;
  }

  long getQuorumEnd() {
    return getJointValue(this::getQuorumEnd);
  }

  private long getQuorumEnd(List<Replica> replicas) {
    return getPairValue(replicas, Replica::getSyncedEnd, requiresTwoZones);
  }

  /**
   * Returns the end of the entries that the rollback of one disk cannot hide: all three disks have
   * them, or two have them with a commit mark, by which either reveals their loss (R11).
   */
  long getProvenEnd() {
    return getJointValue(Ensemble::computeProvenEnd);
  }

  private static long computeProvenEnd(List<Replica> replicas) {
    long commonEnd = replicas.size() == Lease.MAX_COPY_COUNT ? Long.MAX_VALUE : 0;
    for (int index = 0; index < replicas.size(); index++) {
      commonEnd = Math.min(commonEnd, replicas.get(index).getSyncedEnd());
    }
    return Math.max(
        commonEnd,
        getPairValue(
            replicas, copy -> Math.min(copy.getSyncedEnd(), copy.getSyncedCommitMark()), false));
  }

  boolean isOnThreeDisks(long endOffset) {
    return current.size() == Lease.MAX_COPY_COUNT
        && current.stream().allMatch(copy -> copy.getSyncedEnd() >= endOffset);
  }

  /** Tells the current followers how far the owner's disk has synced, if that disk counts (R1). */
  void offerCommitMark() {
    if (!isJoint() && !current.isEmpty() && current.getFirst() instanceof Replica.Local local) {
      offeredMark = local.getSyncedEnd();
      for (Replica replica : current) {
        if (replica instanceof RemoteReplica remote) {
          remote.offerCommitMark(offeredMark);
        }
      }
    }
  }

  long getQuorumBarrier() {
    return getJointValue(replicas -> getPairValue(replicas, Replica::getConfirmedBarrier, false));
  }

  /** Whether disks alone can commit. */
  boolean hasQuorumSize() {
    return getJointValue(replicas -> getPairValue(replicas, _ -> 1, requiresTwoZones)) > 0;
  }

  void beginChange(List<Replica> newTarget) {
    transitionTo(Phase.RECRUITING, current, newTarget);
  }

  /** Gives up a change whose lease write cannot have been sent. */
  void abandonChange() {
    transitionTo(Phase.STABLE, current, current);
  }

  /** Moves a change on as far as it can, and returns whether the lease must now be written. */
  boolean advanceChange(long committedEnd, long commitMark, long uploadedEnd) {
    if (phase == Phase.RECRUITING && haveRecruitsCaughtUp()) {
      phase = Phase.JOINT;
    }
    if (phase == Phase.JOINT && hasTargetReached(committedEnd, commitMark, uploadedEnd)) {
      phase = Phase.PROPOSED;
      return true;
    }
    return false;
  }

  /** Returns the ensemble for a lease write that is about to be sent. */
  List<Lease.Copy> createLeaseEnsemble() {
    if (phase == Phase.PROPOSED) {
      phase = Phase.SENT;
    }
    return (phase == Phase.SENT ? target : current)
        .stream()
            .map(copy -> new Lease.Copy(copy.getCopyId(), copy.getPeer(), copy.getSyncedEnd()))
            .toList();
  }

  /** Reports that the last lease write succeeded, and returns whether that completed a change. */
  boolean handleLeasePublished() {
    if (phase != Phase.SENT) {
      return false;
    }
    transitionTo(Phase.STABLE, target, target);
    return true;
  }

  void close() {
    transitionTo(Phase.STABLE, List.of(), List.of());
  }

  /** A commit mark beyond what a recovery of the target finds would declare a false loss. */
  private boolean hasTargetReached(long committedEnd, long commitMark, long uploadedEnd) {
    return Math.max(uploadedEnd, getQuorumEnd(target)) >= Math.max(commitMark, offeredMark)
        && Math.max(uploadedEnd, computeProvenEnd(target)) >= committedEnd;
  }

  private boolean isJoint() {
    return phase != Phase.STABLE && phase != Phase.RECRUITING;
  }

  private boolean haveRecruitsCaughtUp() {
    return remotes.stream().allMatch(remote -> current.contains(remote) || remote.hasCaughtUp());
  }

  private long getJointValue(ToLongFunction<List<Replica>> getValue) {
    long value = getValue.applyAsLong(current);
    return isJoint() ? Math.min(value, getValue.applyAsLong(target)) : value;
  }

  /** Returns the highest value that two of {@code replicas} have reached, or 0 without a pair. */
  private static long getPairValue(
      List<Replica> replicas, ToLongFunction<Replica> getValue, boolean spansZones) {
    long highest = 0;
    for (int index = 1; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      long value = getValue.applyAsLong(replica);
      for (int otherIndex = 0; otherIndex < index; otherIndex++) {
        Replica other = replicas.get(otherIndex);
        if (!spansZones || !replica.getPeer().zone().equals(other.getPeer().zone())) {
          highest = Math.max(highest, Math.min(value, getValue.applyAsLong(other)));
        }
      }
    }
    return highest;
  }

  private void transitionTo(Phase newPhase, List<Replica> newCurrent, List<Replica> newTarget) {
    phase = newPhase;
    current = newCurrent;
    target = newTarget;
    var newRemotes = new ArrayList<RemoteReplica>();
    for (List<Replica> replicas : List.of(current, target)) {
      for (Replica replica : replicas) {
        if (replica instanceof RemoteReplica remote && !newRemotes.contains(remote)) {
          newRemotes.add(remote);
        }
      }
    }
    remotes.stream().filter(remote -> !newRemotes.contains(remote)).forEach(RemoteReplica::close);
    remotes = newRemotes;
  }
}
