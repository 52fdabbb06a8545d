package dev.tenure.core.cluster;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Verdict;
import java.util.List;
import java.util.function.Consumer;

/** Membership, leases, logs and their recovery, as objects and gateways use them. */
public interface Cluster {
  Peer getLocalPeer();

  void addListener(ClusterListener listener);

  void setLogConsumer(LogConsumer consumer);

  /**
   * Returns the members that are not known to be revoked, this node included, in disk id order. The
   * list is immutable, and is the same instance until the members change. A member may be dead.
   */
  List<Member> getMembers();

  /**
   * Whether this node reaches no peer, and either sees them renewing or has an expired lease. It
   * then holds no object.
   */
  boolean isIsolated();

  /**
   * Determines the state of an incarnation that a head names. For a revoked one it waits for the
   * recovery, and runs it if no other node does. It reads the lease unless the incarnation is known
   * to be closed, or was seen active within the last 100 ms; concurrent calls share the read. The
   * callback may run inside this call.
   */
  void resolveIncarnation(IncarnationId incarnation, Consumer<Resolution> callback);

  /** Reports that {@code member} does not answer, so that its lease is watched for expiry (R5). */
  void reportUnreachable(Member member);

  /**
   * Fetches an object's records in a closed log that have the epoch of {@code after} and a higher
   * sequence, in order. The result is empty if the log is drained.
   */
  void fetchTail(
      IncarnationId incarnation,
      ObjectKey objectKey,
      Position after,
      Consumer<List<byte[]>> callback);

  sealed interface Resolution {}

  record Active(Member owner) implements Resolution {}

  record Closed(Verdict verdict) implements Resolution {}
}
