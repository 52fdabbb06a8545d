package dev.tenure.simulation.fault;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.AbandonedDisks;
import dev.tenure.core.cluster.replication.LogStatus;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.port.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/** Faults of disks. Those that destroy data are skipped if they would exceed the fault budget. */
final class DiskFaults {
  /** {@code logEnds} has the length of each running log when the backup was taken. */
  private record Backup(
      Map<String, byte[]> journalFiles,
      Map<String, byte[]> imageFiles,
      List<UUID> processIds,
      Map<IncarnationId, Long> logEnds,
      boolean isFileCopy) {}

  private final Fleet fleet;
  private final World world;
  private final Checker checker;
  private final FaultSchedule schedule;
  private final ProcessFaults processes;

  DiskFaults(Fleet fleet, Checker checker, FaultSchedule schedule, ProcessFaults processes) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.checker = checker;
    this.schedule = schedule;
    this.processes = processes;
  }

  /** Returns whether the budget allowed it. */
  boolean wipe(SimulatedNode node) {
    UUID diskId = node.getDirectory().getDiskId();
    if (!crashForDamage(node)) {
      return false;
    }
    node.setDirectory(fleet.createDataDirectory());
    if (diskId != null && world.drawChance(0.3)) {
      schedule.runLater(100, 5000, () -> giveUpDisk(diskId));
    }
    return true;
  }

  /** Flips bits in synced data, often in the last write, where it must not pass for a tear. */
  void corrupt(SimulatedNode node) {
    Volume journal = node.getDirectory().getJournal();
    List<Volume.Extent> extents = journal.getSyncedExtents();
    if (extents.isEmpty() || !crashForDamage(node)) {
      return;
    }
    Volume.Extent extent = world.drawChance(0.3) ? extents.getLast() : world.drawElement(extents);
    int offset = extent.offset() + world.getRandom().nextInt(extent.length());
    if (journal.listFiles().contains(extent.fileName())) {
      journal.flipBit(extent.fileName(), offset);
    }
    Volume images = node.getDirectory().getImages();
    for (String fileName : images.listFiles()) {
      images.flipBit(fileName, world.getRandom().nextInt(images.getFileSize(fileName)));
    }
  }

  /** Damages the last few frames of the journal, so that no valid frame follows them. */
  void corruptLastFrames(SimulatedNode node) {
    Volume journal = node.getDirectory().getJournal();
    if (!crashForDamage(node) || journal.getSyncedExtents().isEmpty()) {
      return;
    }
    Volume.Extent extent = journal.getSyncedExtents().getLast();
    byte[] content = Objects.requireNonNull(journal.copyFiles().get(extent.fileName()));
    int remainingCount = world.getRandom().nextInt(50, 400);
    for (int offset = extent.offset() + extent.length() - 1;
        offset >= 0 && remainingCount > 0;
        offset--) {
      // Padding is skipped, with the checksum that ends each of its sectors.
      boolean isData =
          content[offset] != 0
              && offset % Volume.SECTOR_BYTES < Volume.SECTOR_BYTES - Integer.BYTES;
      if (isData && --remainingCount % 16 == 0) {
        journal.flipBit(extent.fileName(), offset);
      }
    }
  }

  void rollBack(SimulatedNode node) {
    schedule.runLater(500, 15_000, takeBackup(node));
  }

  /** Returns what restores the backup, as a file copy or as a volume. */
  Runnable takeBackup(SimulatedNode node) {
    DataDirectory directory = node.getDirectory();
    var backup =
        new Backup(
            directory.getJournal().copyFiles(),
            directory.getImages().copyFiles(),
            List.copyOf(directory.getProcessIds()),
            getLogEnds(),
            directory.getJournal().isFileCopy);
    return () -> restoreBackup(node, directory, backup);
  }

  void slowDown(SimulatedNode node) {
    Volume journal = node.getDirectory().getJournal();
    journal.maxLatencyMillis = world.drawElement(List.of(50, 400, 4000));
    schedule.runLater(500, 15_000, journal::clearFaults);
  }

  void fill(SimulatedNode node) {
    DataDirectory directory = node.getDirectory();
    for (Volume volume : List.of(directory.getJournal(), directory.getImages())) {
      volume.capacityBytes = world.drawChance(0.5) ? volume.getUsedBytes() : 0;
      schedule.runLater(2000, 20_000, volume::clearFaults);
    }
  }

  void failSyncs(SimulatedNode node) {
    DataDirectory directory = node.getDirectory();
    for (Volume volume : List.of(directory.getJournal(), directory.getImages())) {
      volume.failedSyncRate = world.drawElement(List.of(0.05, 0.3, 1.0));
      schedule.runLater(200, 10_000, volume::clearFaults);
    }
  }

  /** Replaces the disks of {@code nodes} with empty ones. Most of the old ones return later. */
  void removeDisks(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      DataDirectory removed = node.getDirectory();
      replaceDisk(node, fleet.createDataDirectory());
      if (world.drawChance(0.7)) {
        schedule.runLater(8000, 40_000, () -> replaceDisk(node, removed));
      }
    }
  }

  /** Does what {@code tenure give-up-disk} does. For one disk, that must not declare a loss. */
  private void giveUpDisk(UUID diskId) {
    for (SimulatedNode node : fleet.getReadyNodes().stream().limit(1).toList()) {
      BucketClient bucket = node.getCore().getContext().cleanupBucket();
      node.getLoop()
          .runTask(
              () -> AbandonedDisks.giveUpDisk(bucket, diskId, world.getWallMillis(), () -> {}));
    }
  }

  private void replaceDisk(SimulatedNode node, DataDirectory replacement) {
    processes.crash(node);
    node.setDirectory(replacement);
  }

  private void restoreBackup(SimulatedNode node, DataDirectory directory, Backup backup) {
    List<Lease> unrevealed =
        checker.getBudget().getLeases().stream()
            .filter(lease -> !revealsRollback(lease, backup))
            .toList();
    if (node.getDirectory().equals(directory) && crashForDamage(node)) {
      // Only the other disk reveals the rollback of a volume, and beyond the budget it may stay
      // away.
      boolean isFileCopy =
          world.drawChance(0.3) || (!unrevealed.isEmpty() && checker.getBudget().isLossAllowed());
      directory.getJournal().isFileCopy = isFileCopy || backup.isFileCopy();
      if (!directory.getJournal().isFileCopy) {
        unrevealed.forEach(
            lease -> checker.getBudget().recordUndetectedRollback(lease.incarnation()));
      }
      directory.getJournal().replaceFiles(backup.journalFiles());
      directory.getImages().replaceFiles(backup.imageFiles());
    }
  }

  /**
   * Whether {@code lease} states, for each copy of its log in the backup, either a greater length
   * than the backup can hold, or the whole length.
   */
  private boolean revealsRollback(Lease lease, Backup backup) {
    long backupEnd = backup.logEnds().getOrDefault(lease.incarnation(), Long.MAX_VALUE);
    long appendedEnd = getLogEnds().getOrDefault(lease.incarnation(), Long.MAX_VALUE);
    return lease.isClosed()
        || lease.ensemble().stream()
            .filter(copy -> backup.processIds().contains(copy.peer().processId()))
            .allMatch(copy -> copy.syncedEnd() > backupEnd || copy.syncedEnd() >= appendedEnd);
  }

  private Map<IncarnationId, Long> getLogEnds() {
    return fleet.getReadyNodes().stream()
        .map(SimulatedNode::getLogStatus)
        .collect(Collectors.toMap(LogStatus::incarnation, LogStatus::appendedEnd));
  }

  private boolean crashForDamage(SimulatedNode node) {
    DataDirectory directory = node.getDirectory();
    if (!checker.getBudget().allowsDamage(directory.getProcessIds())
        || checker.holdsUnsalvagedWrite(directory.getJournal())) {
      return false;
    }
    world.countEvent(node, "simulated_disk_damage");
    processes.crash(node);
    checker.getBudget().recordDamage(directory.getProcessIds());
    directory.markDamaged();
    return true;
  }
}
