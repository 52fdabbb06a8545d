package dev.tenure.cli.admin;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.startup.FormatProposal;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.wire.SupportedVersions;
import java.util.List;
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
      session.checkWritable();
      if (session.readClusterIdentity().isEmpty()) {
        throw new OperatorException(session + " holds no cluster");
      }
      Bucket.Found current = session.readKey(ClusterIdentity.KEY).orElseThrow();
      int previous = Json.findFormatVersion(current.body()).orElseThrow();
      checkVersion(previous);
      if (version > previous) {
        checkNodes(session, session.probeBucketStatus(_ -> true));
        session.requireFormat(version);
      }
      output.print(
          new Result(previous, version),
          "Stored format %d is %s."
              .formatted(version, version > previous ? "enabled" : "already enabled"));
      return ExitCode.OK;
    }
  }

  private void checkVersion(int enabledVersion) {
    if (version < enabledVersion) {
      throw new OperatorException(
          "cannot enable format %d: format %d is enabled, and its data may be stored already"
              .formatted(version, enabledVersion));
    }
    if (version > SupportedVersions.LOCAL.maxFormat()) {
      throw new OperatorException(
          "cannot enable format %d: this release supports formats up to %d"
              .formatted(version, SupportedVersions.LOCAL.maxFormat()));
    }
  }

  /** A node that is down counts as an obstacle, because it may return with any release. */
  private void checkNodes(BucketSession session, BucketStatus status) {
    List<String> memberObstacles =
        session.await(
            callback -> FormatProposal.findObstacles(session.getBucketClient(), version, callback));

    List<String> obstacles =
        Stream.of(
                status.errors().stream(),
                status.findUndecidedPeers().stream()
                    .map(peer -> peer.name() + " " + BucketStatus.UNDECIDED_REASON),
                memberObstacles.stream(),
                status.findDownNodes().stream()
                    .map(node -> node.name() + " is down, so start it or run 'tenure forget-node'"))
            .flatMap(messages -> messages)
            .distinct()
            .sorted()
            .toList();
    if (!obstacles.isEmpty()) {
      throw new OperatorException(
          "cannot enable format %d: %s".formatted(version, String.join("; ", obstacles)));
    }
  }
}
