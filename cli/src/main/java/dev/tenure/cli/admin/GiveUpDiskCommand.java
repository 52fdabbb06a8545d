package dev.tenure.cli.admin;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.Output;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.Liveness;
import dev.tenure.core.cluster.recovery.AbandonedDisks;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends the wait of recoveries for a disk (R10). */
@Command(
    name = "give-up-disk",
    description = {
      "States that a disk will not return, so that recoveries stop waiting for it.",
      "If too few other disks hold a log, a loss is declared."
    })
public final class GiveUpDiskCommand implements Callable<Integer> {

  @Parameters(
      paramLabel = "DISK",
      description = "The disk's id, or the name of the node that had it; see 'tenure status'.")
  private String disk = "";

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  private record Result(UUID diskId, List<String> logsOf) {}

  @Override
  public Integer call() {
    try (var session = BucketSession.open(bucket)) {
      session.checkWritable();
      List<Lease> listedLeases = readStatus(session).leases();
      List<Lease> leases = listedLeases.stream().filter(lease -> !lease.isClosed()).toList();
      UUID diskId = findDiskId(leases);
      // A revoked lease is watched too, which gives a running owner time for its next one.
      Map<IncarnationId, Liveness> liveness =
          session.probeLiveness(
              listedLeases.stream()
                  .filter(lease -> lease.owner().diskId().equals(diskId))
                  .toList());
      checkNoNodeRuns(readStatus(session).withLiveness(liveness), diskId, listedLeases);
      session.<Boolean>await(
          onStored ->
              AbandonedDisks.giveUpDisk(
                  session.getBucketClient(),
                  diskId,
                  CommandEnvironment.getCurrent().getWallMillis(),
                  () -> onStored.accept(true)));
      try {
        checkNoNodeRuns(readStatus(session).withLiveness(liveness), diskId, listedLeases);
      } catch (OperatorException e) {
        // The node has looked for a statement before this one was stored.
        session.runOperation(
            onDone -> AbandonedDisks.reclaimDisk(session.getBucketClient(), diskId, onDone));
        throw e;
      }

      List<String> owners =
          leases.stream()
              .filter(lease -> BucketStatus.getPeers(lease).stream().anyMatch(this::isNamed))
              .map(lease -> lease.owner().name())
              .toList();
      output.print(
          new Result(diskId, owners),
          "Gave up disk %s, which holds logs of: %s".formatted(diskId, String.join(", ", owners)),
          "A recovery ends no earlier than 1.25 lease durations after the owner's last renewal.");
      return ExitCode.OK;
    }
  }

  /** A lease that cannot be read may be that of a running node on the disk. */
  private static BucketStatus readStatus(BucketSession session) {
    BucketStatus status = session.readBucketStatus();
    if (status.errors().stream().anyMatch(error -> error.startsWith(BucketStatus.TIMEOUT_ERROR))) {
      throw new OperatorException(String.join("; ", status.errors()));
    }
    return status;
  }

  private boolean isNamed(Peer peer) {
    return peer.name().equals(disk) || peer.diskId().toString().equalsIgnoreCase(disk);
  }

  private UUID findDiskId(List<Lease> leases) {
    List<UUID> diskIds =
        leases.stream()
            .flatMap(lease -> BucketStatus.getPeers(lease).stream())
            .filter(this::isNamed)
            .map(Peer::diskId)
            .distinct()
            .toList();
    if (diskIds.isEmpty()) {
      throw new OperatorException("no open log depends on a disk or node '" + disk + "'");
    }
    if (diskIds.size() > 1) {
      throw new OperatorException(
          "'%s' has had several disks; name one: %s".formatted(disk, diskIds));
    }
    return diskIds.getFirst();
  }

  private static void checkNoNodeRuns(BucketStatus status, UUID diskId, List<Lease> probedLeases) {
    for (Peer peer : status.findUndecidedPeers()) {
      if (peer.diskId().equals(diskId)) {
        throw new OperatorException(peer.name() + " " + BucketStatus.UNDECIDED_REASON);
      }
    }

    for (Lease lease : status.leases()) {
      if (lease.owner().diskId().equals(diskId)
          && (status.findPossiblyRunningPeers().contains(lease.owner())
              || probedLeases.stream().anyMatch(earlier -> isRenewal(earlier, lease)))) {
        throw new OperatorException(
            "disk %s is in use by the running node %s".formatted(diskId, lease.owner()));
      }
    }
  }

  private static boolean isRenewal(Lease earlier, Lease later) {
    return later.incarnation().equals(earlier.incarnation())
        && later.state() == Lease.State.ACTIVE
        && later.counter() > earlier.counter();
  }
}
