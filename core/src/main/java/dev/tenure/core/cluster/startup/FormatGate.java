package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of enabling a stored format; see {@link FormatProposal}. The enabled format is the
 * format version of {@code cluster.json}.
 *
 * <p>Invariant: no incarnation serves in a cluster whose enabled format it cannot read. Thread: the
 * loop.
 */
public final class FormatGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormatGate.class);
  private static final int MAX_FORMAT = SupportedVersions.LOCAL.maxFormat();
  private static final int POLLS_PER_REVOCATION_TIMEOUT = 3;

  private final ClusterContext context;
  private final Consumer<String> onRefused;

  /** {@code onRefused} gets a message for the operator, and must end the process. */
  public FormatGate(ClusterContext context, Consumer<String> onRefused) {
    this.context = context;
    this.onRefused = onRefused;
  }

  /** Returns why this release must not write to the cluster, if it lacks the enabled format. */
  public static Optional<String> findRefusal(byte[] clusterBody) {
    int version = Json.findFormatVersion(clusterBody).orElse(MAX_FORMAT);
    if (version > MAX_FORMAT) {
      return Optional.of(
          "%s: the enabled format version is %d, but this release reads versions up to %d; use a newer release"
              .formatted(ClusterIdentity.KEY, version, MAX_FORMAT));
    }
    if (version < FormatVersion.MIN_ENABLED) {
      return Optional.of(
          "%s: the enabled format version is %d, but this release writes versions from %3$d on; stop all nodes, and run 'tenure enable-format %3$d', which cannot be undone"
              .formatted(ClusterIdentity.KEY, version, FormatVersion.MIN_ENABLED));
    }
    return Optional.empty();
  }

  /** Decides on an incarnation whose member key is stored. */
  public void admitIncarnation(Runnable onAdmitted) {
    context
        .leaseBucket()
        .get(
            ClusterIdentity.KEY,
            found -> found.ifPresentOrElse(stored -> checkFormat(stored, onAdmitted), onAdmitted));
  }

  /** Follows {@code cluster.json} for as long as this release has a format that is not enabled. */
  public void schedulePoll() {
    if (!context.enabledFormat().isEnabled(MAX_FORMAT)) {
      context
          .scheduler()
          .schedule(
              context.config().getRevocationNanos() / POLLS_PER_REVOCATION_TIMEOUT, this::poll);
    }
  }

  private void poll() {
    context
        .leaseBucket()
        .get(
            ClusterIdentity.KEY,
            found -> {
              found.ifPresent(this::adoptVersion);
              schedulePoll();
            });
  }

  private void checkFormat(Bucket.Found stored, Runnable onAdmitted) {
    Optional<String> refusal = findRefusal(stored.body());
    if (refusal.isPresent()) {
      onRefused.accept(refusal.get());
    } else if (FormatProposal.readProposedVersion(stored.body()) > context.config().maxFormat()) {
      byte[] withdrawal =
          FormatProposal.replaceProposal(
              stored.body(), FormatProposal.NONE, RandomIds.createId(context.random()));
      new ConditionalWriter(context.leaseBucket())
          .write(ClusterIdentity.KEY, stored.etag(), withdrawal, _ -> admitIncarnation(onAdmitted));
    } else {
      adoptVersion(stored);
      onAdmitted.run();
    }
  }

  private void adoptVersion(Bucket.Found stored) {
    int version = Json.findFormatVersion(stored.body()).orElse(0);
    if (context.enabledFormat().getVersion() < version && version <= MAX_FORMAT) {
      LOGGER.info("a stored format is enabled: formatVersion={}", version);
      context.enabledFormat().raiseVersion(version);
    }
  }
}
