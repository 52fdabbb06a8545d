package dev.tenure.node.clock;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The latest readings of the peers' clocks. A slow peer keeps its vote.
 *
 * <p>Invariant: at most one former member votes, and only while no current one does, because one
 * machine that starts on empty directories leaves a former member each time.
 *
 * <p>Thread: the log's loop.
 */
final class PeerOffsets {
  private static final long LIFETIME_MILLIS = Duration.ofMinutes(10).toMillis();

  private record Reading(long monotonicMillis, long offsetMillis) {}

  private final Map<UUID, Reading> readingsByDisk = new HashMap<>();
  private List<UUID> voterDiskIds = List.of();

  void setVoters(List<UUID> diskIds, long monotonicMillis) {
    voterDiskIds = diskIds;
    readingsByDisk
        .values()
        .removeIf(reading -> monotonicMillis - reading.monotonicMillis() > LIFETIME_MILLIS);
  }

  void recordOffset(UUID diskId, long monotonicMillis, long offsetMillis) {
    readingsByDisk.put(diskId, new Reading(monotonicMillis, offsetMillis));
  }

  List<Long> listOffsets() {
    List<Reading> current =
        voterDiskIds.stream().filter(readingsByDisk::containsKey).map(readingsByDisk::get).toList();
    return (current.isEmpty()
            ? readingsByDisk.values().stream()
                .max(Comparator.comparingLong(Reading::monotonicMillis))
                .stream()
            : current.stream())
        .map(Reading::offsetMillis)
        .toList();
  }
}
