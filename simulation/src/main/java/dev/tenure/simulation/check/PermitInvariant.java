package dev.tenure.simulation.check;

import dev.tenure.core.cluster.membership.OwnershipPermit;
import dev.tenure.simulation.port.BucketStore;
import java.util.Objects;

/** P2: no handler runs in an incarnation that a creator would skip for its permit (R18). */
final class PermitInvariant implements Invariant {
  private final BucketStore bucket;

  PermitInvariant(BucketStore bucket) {
    this.bucket = bucket;
  }

  @Override
  public void checkExecution(Execution execution) {
    String key = OwnershipPermit.getKey(Objects.requireNonNull(execution.getLogId()));
    byte[] body = bucket.findBody(key);
    if (body != null && OwnershipPermit.decode(key, body) == OwnershipPermit.State.WITHHELD) {
      throw new Violation("P2", "%s ran although %s is withheld", execution, key);
    }
  }
}
