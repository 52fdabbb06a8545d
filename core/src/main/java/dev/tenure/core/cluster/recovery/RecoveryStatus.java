package dev.tenure.core.cluster.recovery;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A running recovery, and the disks that it waits for, named by the processes that had them.
 *
 * @param damage the error of the segment that it waits for, before or after the log's closing
 */
public record RecoveryStatus(
    IncarnationId incarnation,
    String ownerName,
    long waitedMillis,
    List<Peer> missingDisks,
    @Nullable String damage) {
  /** Whether the recovery cannot end until a disk or a segment returns, or a disk is given up. */
  public boolean waitsForRepair() {
    return !missingDisks.isEmpty() || damage != null;
  }
}
