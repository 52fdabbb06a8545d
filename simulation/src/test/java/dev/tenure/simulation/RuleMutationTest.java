package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.simulation.MutantLoader.Patch;
import dev.tenure.simulation.actor.HeadWitnessTest;
import dev.tenure.simulation.actor.InheritanceTest;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the checks detect a broken protocol: each rule is broken by a patch of the core's
 * source, and a scenario that passes on the real core must then fail with the stated message.
 */
class RuleMutationTest {
  record Mutation(
      String name, Class<?> suite, String scenario, String expectedMessage, Patch... patches) {
    @Override
    public String toString() {
      return name;
    }
  }

  @ParameterizedTest
  @MethodSource({
    "listReplicationMutations",
    "listRecoveryMutations",
    "listObjectMutations",
    "listShardMutations"
  })
  void scenarioFailsWhenTheRuleIsBroken(Mutation mutation) throws Exception {
    Class<?> suite =
        new MutantLoader(List.of(mutation.patches())).loadClass(mutation.suite().getName());
    var constructor = suite.getDeclaredConstructor();
    var scenario = suite.getDeclaredMethod(mutation.scenario());
    constructor.setAccessible(true);
    scenario.setAccessible(true);
    Object instance = constructor.newInstance();

    assertThatThrownBy(() -> scenario.invoke(instance), mutation.name())
        .isInstanceOf(InvocationTargetException.class)
        .cause()
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(mutation.expectedMessage());
  }

  static List<Mutation> listReplicationMutations() {
    Class<?> suite = ReplicationScenarioTest.class;
    return List.of(
        new Mutation(
            "R1: one disk commits",
            suite,
            "recoversAcknowledgedWriteAfterOwnerLosesItsDiskDuringBucketOutage",
            "P1:",
            new Patch(
                "cluster.replication.Ensemble",
                "Math.min(value, getValue.applyAsLong(other))",
                "Math.max(value, getValue.applyAsLong(other))")),
        new Mutation(
            "R2: output does not wait for the commit",
            suite,
            "singleNodeAcknowledgesOnlyWhatIsInTheBucket",
            "P1:",
            new Patch(
                "object.actor.OutputGate",
                "host.addToGateQueue(batch);",
                "host.addToGateQueue(batch); batch.open(0);")),
        new Mutation(
            "R2: a read needs no barrier",
            suite,
            "replacedOwnerAnswersNoRead",
            "P2:",
            new Patch(
                "cluster.replication.OwnerLog",
                "Math.min(startedBarrier, ensemble.getQuorumBarrier())",
                "startedBarrier")),
        new Mutation(
            "R3: an expired lease does not pause",
            suite,
            "pausesInLongBucketOutageAndResumesInTheSameEpoch",
            "writes while the lease is expired",
            new Patch(
                "cluster.lease.OwnLease", "return getRemainingNanos() == 0;", "return false;"),
            new Patch(
                "cluster.lease.OwnLease",
                "writeStartNanos : expiryNanos;",
                "writeStartNanos : expiryNanos + (1L << 60);")),
        new Mutation(
            "R4: the writer does not recognize its own body",
            suite,
            "spuriousConflictsAndUnreportedWritesFenceNobody",
            "a false conflict",
            new Patch(
                "bucket.ConditionalWriter", "Arrays.equals(found.body(), body)", "key.isEmpty()")),
        new Mutation(
            "R5: followers wait for the expiry",
            suite,
            "takesOverLongBeforeTheLeaseExpires",
            "failover after a kill",
            new Patch(
                "cluster.recovery.Revoker",
                "isOwnerLost() && lease.ensemble()",
                "false && lease.ensemble()")),
        new Mutation(
            "R5: an outage counts toward the expiry",
            suite,
            "bucketThatReturnsForOneNodeFirstCausesNoRevocation",
            "revocations",
            new Patch(
                "cluster.recovery.Revoker",
                "context.bucketWorkingNanos().getAsLong()",
                "Long.MAX_VALUE")),
        new Mutation(
            "R6: the ensemble shrinks before its writes are safe",
            suite,
            "keepsDeadFollowerInTheEnsembleUntilItsWritesAreUploaded",
            "P1:",
            new Patch(
                "cluster.replication.Ensemble",
                "hasTargetReached(committedEnd, commitMark, uploadedEnd)",
                "true")),
        new Mutation(
            "R6: there is no joint quorum",
            suite,
            "oldEnsembleAloneCommitsNothingWhileAChangeIsUnresolved",
            "P1:",
            new Patch("cluster.replication.Ensemble", "return isJoint() ?", "return false ?")),
        new Mutation(
            "R7: a later process continues its predecessor's copy",
            suite,
            "restartedFollowerConfirmsNoBarrierOfItsPredecessor",
            "P2:",
            new Patch(
                "cluster.replication.Follower",
                "FollowedLog log = logs.get(append.incarnation());",
                """
                copies.getCopies(append.incarnation()).forEach(copy ->
                    logs.putIfAbsent(append.incarnation(), new FollowedLog(owner, copy)));
                FollowedLog log = logs.get(append.incarnation());\
                """),
            new Patch(
                "cluster.replication.OwnerLog",
                "this.leases = leases;",
                "this.leases = leases; this.members = membership;"),
            new Patch(
                "cluster.replication.OwnerLog",
                "private final CopyStore copies;",
                "private final CopyStore copies; private final Membership members;"),
            new Patch(
                "cluster.replication.OwnerLog",
                "Address.ofLog(remote.getPeer())",
                "Address.ofLog(members.findCurrentProcess(remote.getPeer()))"),
            new Patch(
                "cluster.replication.OwnerLog",
                "processId().equals(sender.processId())",
                "diskId().equals(sender.diskId())")));
  }

  static List<Mutation> listRecoveryMutations() {
    Class<?> suite = RecoveryScenarioTest.class;
    return List.of(
        new Mutation(
            "R8: one disk of three is a quorum",
            suite,
            "waitsForASecondDiskHoweverOldTheLeaseIs",
            "P1:",
            new Patch(
                "cluster.recovery.CopyCollector",
                "getMissingDisks().size() <= 1",
                "getMissingDisks().size() <= 2")),
        new Mutation(
            "R8: a corrupt copy votes",
            suite,
            "corruptCopyDoesNotVote",
            "P1:",
            new Patch("log.journal.LogCopy", "return !damaged &&", "return")),
        new Mutation(
            "R8: a rolled-back copy votes",
            suite,
            "copyThatIsShorterThanTheLeaseSaysDoesNotVote",
            "P1:",
            new Patch("log.journal.LogCopy", ">= expectedEnd", ">= 0")),
        new Mutation(
            "R8: a damaged last write passes for a torn one",
            DiskDamageScenarioTest.class,
            "copyWithADamagedLastWriteDoesNotVote",
            "P1:",
            new Patch("log.journal.JournalLoader", "if (hasDamagedEnd)", "if (false)")),
        new Mutation(
            "R1: two disks commit without a commit mark",
            DiskDamageScenarioTest.class,
            "returningDiskDeclaresAndSalvagesItsLastWriteAfterARollback",
            "P4:",
            new Patch(
                "cluster.replication.OwnerLog", "Math.min(commitMark, provenEnd)", "commitMark")),
        new Mutation(
            "R1: the owner offers a mark that its disk has not reached",
            DiskDamageScenarioTest.class,
            "writeThatOnlyOneFollowerSyncedDeclaresNoLoss",
            "P4: loss declared within the fault budget",
            new Patch(
                "cluster.replication.Ensemble",
                "local.getSyncedEnd()",
                "local.copy().getEndOffset()")),
        new Mutation(
            "R9: the drain deletes the fence",
            suite,
            "fenceStopsAnOwnerThatReturnsAfterItsLogIsDrained",
            "P2:",
            new Patch("cluster.recovery.LogDrain", "key.compareTo(fenceKey) < 0", "true")),
        new Mutation(
            "R10: there is no grace period",
            suite,
            "waitsForASecondDiskHoweverOldTheLeaseIs",
            "loss declared within the fault budget",
            new Patch(
                "cluster.recovery.LogRecovery", "cluster.config().recoveryGrace().toNanos()", "0")),
        new Mutation(
            "R10: a loss is declared without the margin after the expiry",
            LossScenarioTest.class,
            "declaresNoLossUntilTheLeaseHasExpiredWithAMargin",
            "the delay of the declaration",
            new Patch(
                "cluster.recovery.LogRecovery",
                "!observation.isExpiredForOwner(nowNanos)",
                "false")),
        new Mutation(
            "R10: a loss is not declared",
            LossScenarioTest.class,
            "declaresTheLossAndTellsTheClient",
            "P1:",
            new Patch(
                "cluster.recovery.LogRecovery",
                "fenceSlots(Verdict.POSSIBLE_LOSS)",
                "fenceSlots(Verdict.COMPLETE)")),
        new Mutation(
            "R11: a late copy is dropped",
            LossScenarioTest.class,
            "appliesSalvageFromADiskThatReturnsLate",
            "was not salvaged",
            new Patch(
                "cluster.recovery.Salvage",
                ".readBatch(endOffset, provesLoss);",
                ".onDone.run();")));
  }

  static List<Mutation> listShardMutations() {
    Class<?> suite = ShardScenarioTest.class;
    return List.of(
        new Mutation(
            "R2: a read shares a barrier that is under way",
            suite,
            "barrierThatStartedBeforeAReadDoesNotReleaseIt",
            "P2:",
            new Patch(
                "shard.ShardLog",
                "requestedBarrier = sentBarrier + 1;",
                "requestedBarrier = progress.completedBarrier() + 1;")),
        new Mutation(
            "R3: a shard waits to be told of the expiry",
            suite,
            "shardPausesByItsOwnClockWhileTheLogIsStalled",
            "turns after the expiry",
            new Patch(
                "shard.ShardLog",
                "scheduler.getMonotonicNanos() - progress.leaseExpiryNanos() >= 0",
                "false")),
        new Mutation(
            "R3: the fence reaches a shard through its queue",
            suite,
            "commitThatIsQueuedForAShardReleasesNoOutputAfterTheFence",
            "after the fence",
            new Patch("shard.ShardLog", "intake.hasEnded() ||", "")),
        new Mutation(
            "R3: the fence reaches a socket through its shard's queue",
            suite,
            "commitThatIsQueuedForAShardConfirmsNoSendAfterTheFence",
            "after the fence",
            new Patch("shard.ShardLog", "intake.hasEnded() ||", "")),
        new Mutation(
            "R14: a release ignores the queue to the log",
            suite,
            "releaseWaitsForARecordThatIsStillQueuedForTheLog",
            "owner before the commit",
            new Patch(
                "shard.ShardLog", "return progress.committedEnd();", "return getAppendedEnd();")),
        new Mutation(
            "R14: the floor ignores a stalled shard",
            suite,
            "stalledShardHoldsTheFloorAndDelaysNoOtherShard",
            "P2:",
            new Patch(
                "shard.ShardSet",
                "Math.min(floor, writer.intake.getLogFloor())",
                "writer.intake.getLogFloor()")));
  }

  static List<Mutation> listObjectMutations() {
    Class<?> suite = ObjectScenarioTest.class;
    return List.of(
        new Mutation(
            "R12: a claim omits the tail",
            ReplicationScenarioTest.class,
            "recoversAcknowledgedWriteAfterOwnerLosesItsDiskDuringBucketOutage",
            "P2:",
            new Patch(
                "object.activation.Takeover",
                "Tail.decode(head, records,",
                "Tail.decode(head, records.subList(0, 0),")),
        new Mutation(
            "R22: a claim omits the tail of the heir",
            InheritanceTest.class,
            "claimReadsBothLogsAfterTheHeirHasCrashed",
            "a=123",
            new Patch("object.activation.Takeover", "nextLog = heirLog;", "nextLog = null;")),
        new Mutation(
            "R18: a claim precedes the permit",
            HeadWitnessTest.class,
            "claimsNothingAfterAWithdrawalUntilItsPermitIsStored",
            "Expecting empty",
            new Patch("object.claim.Ownership", "host.cluster().mayOwnObjects()", "true")),
        new Mutation(
            "R18: an owner's permit stays withheld",
            ReplicationScenarioTest.class,
            "recoversAcknowledgedWriteAfterOwnerLosesItsDiskDuringBucketOutage",
            "is withheld",
            new Patch(
                "cluster.membership.OwnershipPermit",
                "new Body(mayOwnObjects)",
                "new Body(false)")),
        new Mutation(
            "R23: an heir ignores stop records",
            InheritanceTest.class,
            "doesNotInheritBesideAReleaseThatLandsLate",
            "Expecting empty",
            new Patch(
                "object.activation.Inheritances",
                "callback.accept(page.isLast());",
                "callback.accept(true);")),
        new Mutation(
            "R12: a claim keeps the epoch",
            suite,
            "idleObjectIsReleasedAndContinuesInANewEpoch",
            "P3:",
            new Patch(
                "storage.history.Claim",
                "Math.max(epoch + 1, minEpoch)",
                "epoch > baseEpoch ? epoch : minEpoch"),
            new Patch(
                "storage.head.HeadTransitions",
                "return \"a new owner needs a higher epoch\";",
                "return null;")),
        new Mutation(
            "R13: an image is used without the epoch table",
            LossScenarioTest.class,
            "ignoresAnImageOfLostWrites",
            "corrupt_data",
            new Patch("storage.history.History", "return isKnownToContain(position) &&", "return")),
        new Mutation(
            "a script keeps its copy of the state through a salvage",
            LossScenarioTest.class,
            "appliesSalvagedPagesToAnUnchangedDatabase",
            "P3: a commit applies to another state",
            new Patch(
                "object.actor.ScriptPipeline", "work instanceof SalvageWork", "work == null")),
        new Mutation(
            "salvage applies pages to a changed object",
            LossScenarioTest.class,
            "keepsSalvagedPagesFromADatabaseThatHasDiverged",
            "execution",
            new Patch(
                "object.turn.SalvageWork",
                "this.isObjectUnchanged = isObjectUnchanged;",
                "this.isObjectUnchanged = true;")),
        new Mutation(
            "R14: an object is dropped without a checkpoint",
            suite,
            "idleObjectIsReleasedAndContinuesInANewEpoch",
            "P2:",
            new Patch(
                "object.claim.HeadUpdates",
                "checkpointer.writeCheckpoint(request, isWritten -> handleReleased(isWritten,"
                    + " last));",
                "handleReleased(true, null);"),
            new Patch(
                "object.claim.ClaimedObject",
                "prepareRelease(releaseIfIdle);",
                "releaseIfIdle.run();")),
        new Mutation(
            "R15: only the sequence of a position is compared",
            LossScenarioTest.class,
            "declaresTheLossAndTellsTheClient",
            "P3: socket-1 holds keys",
            new Patch(
                "storage.history.Lineage",
                "Position findSurvivingPosition(Position position) {",
                """
                Position findSurvivingPosition(Position position) {
                  if (position.sequence() <= last.sequence()) return position;\
                """)),
        new Mutation(
            "R16: a client's state is not in the record",
            suite,
            "resendAfterFailoverIsAppliedOnce",
            "P6:",
            new Patch(
                "storage.state.Transaction",
                "operations.add(operation);",
                "if (!(operation instanceof Operation.ClientMessage)) operations.add(operation);")),
        new Mutation(
            "R16: a repeat is not compared with the first request",
            suite,
            "anotherRequestUnderAUsedKeyIsRefused",
            "P6:",
            new Patch(
                "object.turn.RequestFingerprint",
                "Sha256.computeDigest(request.body())",
                "new byte[0]")),
        new Mutation(
            "R16: a deletion forgets what has been applied",
            suite,
            "repeatedDeletionIsAppliedOnce",
            "P6:",
            new Patch("object.claim.Tombstones", ".addState(last)", "")),
        new Mutation(
            "R16: an idempotency key is not stored",
            suite,
            "repeatedIdempotentRequestGetsTheFirstAnswer",
            "P6:",
            new Patch(
                "storage.state.Deduplication",
                "tree.put(key, request.response(), position);",
                "")));
  }
}
