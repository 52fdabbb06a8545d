package dev.tenure.simulation.check;

import dev.tenure.core.lease.Lease;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the damage to disks is within the fault budget: no log that is still open has
 * more than one member whose disk was wiped, corrupted or rolled back since it joined.
 */
public final class FaultBudget implements Invariant {
  private final NoSilentLossInvariant losses;
  private final Map<String, Lease> leases = new TreeMap<>();
  private final Set<UUID> damagedProcessIds = new HashSet<>();

  FaultBudget(NoSilentLossInvariant losses) {
    this.losses = losses;
  }

  /** Returns the current version of every lease in the bucket. */
  public Collection<Lease> getLeases() {
    return Collections.unmodifiableCollection(leases.values());
  }

  /** Whether the budget would hold if the data of {@code processIds} were destroyed now. */
  public boolean allowsDamage(Collection<UUID> processIds) {
    return leases.values().stream().noneMatch(lease -> isExceeded(lease, processIds));
  }

  public void recordDamage(Collection<UUID> processIds) {
    damagedProcessIds.addAll(processIds);
    if (!allowsDamage(List.of())) {
      losses.allowLoss();
    }
  }

  /** States that disks may stay away for longer than the recovery grace period. */
  public void allowLoss() {
    losses.allowLoss();
  }

  public boolean isLossAllowed() {
    return losses.isLossAllowed();
  }

  @Override
  public void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body != null && key.startsWith(Lease.PREFIX)) {
      Lease lease = Lease.decode(key, body);
      leases.put(key, lease);
      // An ensemble change that was in flight can name a disk that has been damaged meanwhile.
      if (isExceeded(lease, List.of())) {
        losses.allowLoss();
      }
    }
  }

  private boolean isExceeded(Lease lease, Collection<UUID> furtherProcessIds) {
    int damagedCount = 0;
    for (Lease.Copy copy : lease.ensemble()) {
      UUID processId = copy.peer().processId();
      if (damagedProcessIds.contains(processId) || furtherProcessIds.contains(processId)) {
        damagedCount++;
      }
    }
    return damagedCount > 1 && !lease.isClosed();
  }
}
