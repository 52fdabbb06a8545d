package dev.tenure.core.cluster;

import dev.tenure.api.Position;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import java.util.Optional;
import java.util.function.Consumer;

/** The operations of the cluster layer. They run on the log's loop, where shards send them. */
public interface ClusterServices {
  /** What logs say about an object. A later constant overrides an earlier one. */
  enum LogEvidence {
    NO_RECORD,
    /** A log waits for disks, or for the repair of a segment. */
    UNREADABLE,
    /** A log has turned out to be that of an active member, which must be asked itself. */
    ACTIVE,
    HAS_RECORD
  }

  /**
   * Determines the state of an incarnation that a head names. For a revoked one it waits for the
   * recovery, and runs it if no other node does. It reads the lease unless the incarnation is known
   * to be closed, or was seen active within the last 100 ms; concurrent calls share the read. The
   * callback may run inside this call.
   */
  void resolveIncarnation(IncarnationId incarnation, Consumer<Cluster.Resolution> callback);

  /**
   * Reports the heirs of a log without waiting for its recovery. It reads the lease unless that is
   * known to be closed.
   */
  void readSuccession(IncarnationId incarnation, Consumer<Succession> callback);

  /**
   * Reports the uploaded end of a lease if this node knows that it is REVOKED, has expired on its
   * owner's clock too (R3), and can get no heir (R22). If only the last is missing, it writes that
   * to the lease for a later call.
   */
  void findUploadedEndIfExpired(IncarnationId incarnation, Consumer<Optional<LogPoint>> callback);

  /** Looks for {@code objectKey} in the undrained logs of former members. It has no timeout. */
  void searchRevokedLogs(ObjectKey objectKey, Consumer<LogEvidence> callback);

  /** Asks the members on other disks, together with the questions of all shards. */
  void findOwner(OwnerQuery query, Consumer<OwnerQuery.Result> callback);

  /** Reports that {@code member} does not answer, so that its lease is watched for expiry (R5). */
  void reportUnreachable(Member member);

  /**
   * Fetches an object's records in a closed log that have the epoch of {@code after} and a higher
   * sequence, in order and up to {@code maxBytes}. If the log is drained, the page is empty and the
   * last. {@link Position#START} selects the object's first epoch in the log.
   */
  void fetchTail(
      IncarnationId incarnation,
      ObjectKey objectKey,
      Position after,
      long maxBytes,
      Consumer<TailPage> callback);
}
