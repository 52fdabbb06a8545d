package dev.tenure.cli.admin;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.Output;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.Liveness;
import dev.tenure.core.cluster.startup.FormatProposal;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Raises the enabled format, by the protocol that {@link FormatProposal} describes. */
@Command(
    name = "enable-format",
    description = {
      "Lets the nodes write a newer stored format, if every node supports it.",
      "Afterwards no release that lacks the format can run on this cluster."
    })
public final class EnableFormatCommand implements Callable<Integer> {
  @Parameters(paramLabel = "VERSION", description = "The format version; see 'tenure status'.")
  private int version;

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  private record Result(int previousFormat, int enabledFormat) {}

  @Override
  public Integer call() {
    try (var session = BucketSession.open(bucket)) {
      int previous = session.getEnabledFormat();
      if (previous >= FormatVersion.MIN_ENABLED) {
        session.checkWritable();
      }
      if (session.readClusterIdentity().isEmpty()) {
        throw new OperatorException(session + " holds no cluster");
      }
      checkVersion(previous);
      if (version > previous) {
        enableFormat(session, previous < FormatVersion.MIN_ENABLED);
      }
      output.print(
          new Result(previous, version),
          "Stored format %d is %s."
              .formatted(version, version > previous ? "enabled" : "already enabled"));
      return ExitCode.OK;
    }
  }

  private void checkVersion(int enabledVersion) {
    if (version < enabledVersion && version >= FormatVersion.MIN_ENABLED) {
      throw new OperatorException(
          "cannot enable format %d: format %d is enabled, and its data may be stored already"
              .formatted(version, enabledVersion));
    }
    if (version < FormatVersion.MIN_ENABLED || version > SupportedVersions.LOCAL.maxFormat()) {
      throw new OperatorException(
          "cannot enable format %d: this release writes formats %d to %d"
              .formatted(version, FormatVersion.MIN_ENABLED, SupportedVersions.LOCAL.maxFormat()));
    }
  }

  /**
   * A node that is down is an obstacle, because it may return with any release. That does not hold
   * if the enabled format {@code isOutdated}: this release starts no node on it, so this command
   * revokes the leases of a stopped cluster.
   */
  private void enableFormat(BucketSession session, boolean isOutdated) {
    BucketStatus status = session.probeBucketStatus(_ -> true);
    if (isOutdated) {
      status.leases().stream()
          .filter(lease -> status.liveness().get(lease.incarnation()) == Liveness.DOWN)
          .forEach(lease -> revokeLease(session, lease.incarnation()));
    }
    BucketClient client = session.getBucketClient();
    List<String> memberObstacles =
        session.await(callback -> FormatProposal.findObstacles(client, version, callback));
    checkObstacles(
        Stream.of(
                status.errors().stream(),
                status.findUndecidedPeers().stream()
                    .map(peer -> peer.name() + " " + BucketStatus.UNDECIDED_REASON),
                memberObstacles.stream(),
                status.findDownNodes().stream()
                    .filter(_ -> !isOutdated)
                    .map(node -> node.name() + " is down, so start it or run 'tenure forget-node'"))
            .flatMap(messages -> messages)
            .distinct()
            .sorted()
            .toList());
    checkObstacles(
        session.await(
            callback ->
                FormatProposal.enableFormat(
                    client, session.getStore().getRandom(), version, callback)));
  }

  /** The node may only be paused. It then needs a new incarnation, which checks the format. */
  private static void revokeLease(BucketSession session, IncarnationId incarnation) {
    String key = Lease.getKey(incarnation);
    Optional<Bucket.Found> found = session.readKey(key);
    UUID writerId = CommandEnvironment.getCurrent().createUuid();
    // A lease that was renewed meanwhile stays active, and is an obstacle.
    Lease.decodeIfActive(incarnation, found)
        .map(lease -> lease.transitionTo(Lease.State.REVOKED, writerId, null).encode())
        .ifPresent(body -> session.writeKey(key, found.orElseThrow().etag(), body));
  }

  private void checkObstacles(List<String> obstacles) {
    if (!obstacles.isEmpty()) {
      throw new OperatorException(
          "cannot enable format %d: %s".formatted(version, String.join("; ", obstacles)));
    }
  }
}
