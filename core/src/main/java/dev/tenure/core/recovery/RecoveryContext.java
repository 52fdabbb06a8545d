package dev.tenure.core.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.journal.CopyStore;
import dev.tenure.core.lease.LeaseDirectory;
import dev.tenure.core.membership.FailureDetector;
import dev.tenure.core.membership.Membership;
import java.util.function.LongSupplier;

/**
 * What the steps of revocation and recovery share.
 *
 * @param bucketWorkingNanos for how long this node's own lease writes have succeeded
 */
public record RecoveryContext(
    ClusterContext cluster,
    LeaseDirectory leases,
    Membership membership,
    FailureDetector detector,
    CopyStore copies,
    LongSupplier bucketWorkingNanos) {}
