package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.history.Head;

/** Finds whether the owner that a head names can still add writes to it. Thread: any. */
public final class HeadOwners {
  private HeadOwners() {}

  /** A head goes on naming a drained log that had no tail for it. */
  public static boolean hasOwner(BucketSession session, Head head) {
    if (head.owner() == null) {
      return false;
    }
    String leaseKey = Lease.getKey(head.owner());
    return session
        .readKey(leaseKey, body -> Lease.decode(leaseKey, body).state() != Lease.State.DRAINED)
        .orElse(true);
  }

  /**
   * Like {@link #checkNoOwner}, and also throws if any owner's disks may still bring writes back.
   */
  public static void checkNoLateWrites(BucketSession session, Head head) {
    checkNoOwner(session, head);
    if (head.owner() != null) {
      checkNoPossibleLoss(session, head.owner());
    }
    head.claim().losses().forEach(loss -> checkNoPossibleLoss(session, loss.incarnation()));
  }

  /** The loss entry of a restored backup names no lease, and passes. */
  private static void checkNoPossibleLoss(BucketSession session, IncarnationId log) {
    String leaseKey = Lease.getKey(log);
    if (session
        .readKey(leaseKey, body -> Lease.decode(leaseKey, body).getClosure().verdict())
        .filter(Verdict.POSSIBLE_LOSS::equals)
        .isPresent()) {
      throw new BucketSession.HistoryException(
          "may have lost writes with the log %s. Start its disks to salvage them, or delete the object to discard them"
              .formatted(log));
    }
  }

  /** Throws a {@link BucketSession.HistoryException} if {@link #hasOwner} is true. */
  public static void checkNoOwner(BucketSession session, Head head) {
    if (hasOwner(session, head)) {
      throw new BucketSession.HistoryException(
          "is open on a node; stop its clients, and run this again after the node's idle timeout");
    }
  }
}
