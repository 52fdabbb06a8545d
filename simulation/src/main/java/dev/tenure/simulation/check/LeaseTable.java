package dev.tenure.simulation.check;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.simulation.port.Volume;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** The current version of every lease in the bucket, and the log and disk of every process. */
final class LeaseTable {
  private final Map<IncarnationId, Lease> leases = new LinkedHashMap<>();
  private final Map<UUID, NavigableMap<Long, IncarnationId>> logsByProcess = new HashMap<>();
  private final Map<UUID, Volume> journalByProcess = new HashMap<>();

  void recordLease(Lease lease, long nowNanos) {
    if (leases.put(lease.incarnation(), lease) == null) {
      logsByProcess
          .computeIfAbsent(lease.owner().processId(), _ -> new TreeMap<>())
          .put(nowNanos, lease.incarnation());
    }
  }

  void recordProcess(UUID processId, Volume journal) {
    journalByProcess.put(processId, journal);
  }

  Collection<Lease> getLeases() {
    return Collections.unmodifiableCollection(leases.values());
  }

  Lease getLease(IncarnationId logId) {
    return Objects.requireNonNull(leases.get(logId), "the log has no lease");
  }

  /** Returns the log whose lease was the newest of the process at {@code timeNanos}. */
  IncarnationId getLogAt(UUID processId, long timeNanos) {
    var logs = Objects.requireNonNull(logsByProcess.get(processId), "the process has no lease");
    return Objects.requireNonNull(logs.floorEntry(timeNanos), "the lease is later").getValue();
  }

  Volume getJournal(Lease.Copy copy) {
    return Objects.requireNonNull(journalByProcess.get(copy.peer().processId()));
  }
}
