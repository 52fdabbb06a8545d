package dev.tenure.simulation.port;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The files of one data directory, which outlive processes, and the faults of its device. It knows
 * which sectors and deletions are not synced, and loses any subset of them with the power.
 */
public final class Volume {
  public static final int SECTOR_BYTES = 512;

  /** Sees the bytes of each write that is synced in full. */
  public interface SyncObserver {
    void handleSynced(Volume volume, byte[] content);
  }

  /** A range that one {@link Disk#writeAndSync} wrote. */
  public record Extent(String fileName, int offset, int length) {}

  private record UnsyncedSector(String fileName, int offset, byte[] durableBytes) {}

  private final World world;
  private final String name;
  private final SyncObserver observer;
  private final TreeMap<String, byte[]> files = new TreeMap<>();
  private final List<UnsyncedSector> unsyncedSectors = new ArrayList<>();
  private final Map<String, byte[]> unsyncedDeletions = new TreeMap<>();
  private final List<Extent> syncedExtents = new ArrayList<>();

  /** New files that would exceed this many bytes in total fail with {@code FULL}. */
  public long capacityBytes = Long.MAX_VALUE;

  /** Whether a process can tell that {@link #replaceFiles} has copied the files. */
  public boolean isFileCopy;

  /** The probability that a write fails with {@code IO_ERROR}. */
  public double failedSyncRate;

  public double maxLatencyMillis = 2;

  public Volume(World world, String name, SyncObserver observer) {
    this.world = world;
    this.name = name;
    this.observer = observer;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(content -> content.length).sum();
  }

  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Returns the synced writes that are still in a file, oldest first. */
  public List<Extent> getSyncedExtents() {
    return List.copyOf(syncedExtents);
  }

  public void clearFaults() {
    capacityBytes = Long.MAX_VALUE;
    failedSyncRate = 0;
    maxLatencyMillis = 2;
  }

  public void losePower() {
    for (UnsyncedSector sector : unsyncedSectors.reversed()) {
      byte[] content = files.get(sector.fileName());
      if (content != null && world.drawChance(0.5)) {
        System.arraycopy(sector.durableBytes(), 0, content, sector.offset(), SECTOR_BYTES);
        world.countEvent(name, "simulated_lost_sector");
      }
    }
    unsyncedSectors.clear();
    unsyncedDeletions.forEach(
        (fileName, content) -> {
          if (world.drawChance(0.5)) {
            files.putIfAbsent(fileName, content);
          }
        });
    unsyncedDeletions.clear();
  }

  public void flipBit(String fileName, int offset) {
    getContent(fileName)[offset] ^= (byte) (1 << world.getRandom().nextInt(Byte.SIZE));
  }

  public int getFileSize(String fileName) {
    return getContent(fileName).length;
  }

  /** Returns a copy of the files, as a backup of the device would hold them. */
  public Map<String, byte[]> copyFiles() {
    var copy = new TreeMap<String, byte[]>();
    files.forEach((fileName, content) -> copy.put(fileName, content.clone()));
    return copy;
  }

  public void replaceFiles(Map<String, byte[]> replacement) {
    files.clear();
    replacement.forEach((fileName, content) -> files.put(fileName, content.clone()));
    unsyncedSectors.clear();
    unsyncedDeletions.clear();
    syncedExtents.clear();
  }

  boolean hasFile(String fileName) {
    return files.containsKey(fileName);
  }

  byte[] syncAndRead(String fileName) {
    byte[] content = getContent(fileName);
    unsyncedSectors.removeIf(sector -> sector.fileName().equals(fileName));
    return content.clone();
  }

  byte[] readRange(String fileName, int offset, int length) {
    byte[] content = getContent(fileName);
    return Arrays.copyOfRange(
        content, Math.min(offset, content.length), Math.min(offset + length, content.length));
  }

  void createFile(String fileName, byte[] content, boolean isBlank) {
    deleteFile(fileName);
    files.put(fileName, content);
    // Creating a file syncs the directory.
    unsyncedDeletions.clear();
    if (!isBlank) {
      observer.handleSynced(this, content);
    }
  }

  void renameFile(String fileName, String newName) {
    byte[] content = getContent(fileName);
    deleteFile(fileName);
    createFile(newName, content, true);
  }

  void writeSynced(String fileName, int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, getContent(fileName), offset, bytes.length);
    unsyncedSectors.removeIf(
        sector ->
            sector.fileName().equals(fileName)
                && sector.offset() >= offset
                && sector.offset() < offset + bytes.length);
    syncedExtents.add(new Extent(fileName, offset, bytes.length));
    observer.handleSynced(this, bytes);
  }

  /** Writes without a sync: all sectors, or any subset of them if {@code isTorn}. */
  void writeUnsynced(String fileName, int offset, byte[] bytes, boolean isTorn) {
    byte[] content = getContent(fileName);
    for (int start = 0; start < bytes.length; start += SECTOR_BYTES) {
      if (!isTorn || world.drawChance(0.5)) {
        int target = offset + start;
        byte[] durableBytes = Arrays.copyOfRange(content, target, target + SECTOR_BYTES);
        unsyncedSectors.add(new UnsyncedSector(fileName, target, durableBytes));
        System.arraycopy(bytes, start, content, target, SECTOR_BYTES);
      }
    }
  }

  void deleteFile(String fileName) {
    byte[] content = files.remove(fileName);
    if (content != null) {
      unsyncedDeletions.put(fileName, content);
      unsyncedSectors.removeIf(sector -> sector.fileName().equals(fileName));
      syncedExtents.removeIf(extent -> extent.fileName().equals(fileName));
    }
  }

  private byte[] getContent(String fileName) {
    return Objects.requireNonNull(files.get(fileName), fileName);
  }

  @Override
  public String toString() {
    return name;
  }
}
