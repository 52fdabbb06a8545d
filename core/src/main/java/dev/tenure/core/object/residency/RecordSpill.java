package dev.tenure.core.object.residency;

import static java.util.Objects.requireNonNull;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.RunSource;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the records that wait for a checkpoint from one shard's heap to files, while its log has a
 * backlog. The journal has them too, but spread over the whole outage, a record in each frame.
 *
 * <p>Invariants: no later incarnation reads the files. If one is unreadable, this incarnation ends,
 * and its recovery takes the records from the log. Thread: the shard.
 */
public final class RecordSpill {
  private static final String FILE_PREFIX = "spill-";
  private static final int MAX_FILE_BYTES = 4 << 20;

  /** Every record in the file has a log offset below {@code endOffset}. */
  private record SpillFile(String name, long endOffset) {}

  private record Location(SpillFile file, int position, int checksum) {}

  private record Content(byte[] bytes, List<Location> locations) {}

  private final class SpilledRun implements RunSource {
    private final Mark previous;
    private final Mark last;
    private final int length;
    private final long endOffset;

    /** Exactly one of these is null. */
    private @Nullable RecordRun heapRun;

    private @Nullable Location location;

    SpilledRun(RecordRun run, long endOffset) {
      this.previous = run.previous();
      this.last = run.last();
      this.length = run.length();
      this.endOffset = endOffset;
      this.heapRun = run;
    }

    @Override
    public Mark previous() {
      return previous;
    }

    @Override
    public Mark last() {
      return last;
    }

    @Override
    public int length() {
      return length;
    }

    @Override
    public boolean isInHeap() {
      return heapRun != null;
    }

    @Override
    public void readRun(Consumer<HistoryResult<RecordRun>> callback) {
      if (location == null) {
        requireNonNull(heapRun).readRun(callback);
      } else {
        readFromFile(this, location, callback);
      }
    }
  }

  private final NodeContext node;
  private final ReplicatedLog log;
  private final TimedDisk disk;
  private final Reservation unwrittenMemory;
  private final ArrayDeque<SpilledRun> unwrittenRuns = new ArrayDeque<>();
  private final ArrayDeque<SpillFile> files = new ArrayDeque<>();
  private long unwrittenBytes;
  private long floorOffset;
  private long fileCount;
  private boolean isWriting;

  public RecordSpill(NodeContext node, ReplicatedLog log) {
    this.node = node;
    this.log = log;
    this.disk = new TimedDisk(node.scheduler(), node.imageDisk());
    this.unwrittenMemory = new Reservation(node.memory().getBudget(), MemoryPurpose.LOG);
  }

  /** Deletes those of {@code fileNames} that an earlier process has spilled. */
  static void deleteLeftovers(NodeContext node, List<String> fileNames) {
    String ownPrefix = getProcessPrefix(node);
    fileNames.stream()
        .filter(name -> node.shardIndex() == 0 && name.startsWith(FILE_PREFIX))
        .filter(name -> !name.startsWith(ownPrefix))
        .forEach(name -> node.imageDisk().deleteFile(name, _ -> {}));
  }

  private static String getProcessPrefix(NodeContext node) {
    return FILE_PREFIX + node.cluster().getLocalPeer().processId();
  }

  /** Returns how much of its records each of this shard's objects may keep in the heap. */
  public long getObjectShareBytes(int objectCount) {
    return log.getRecordHeapBytes() / node.getShardCount() / Math.max(1, objectCount);
  }

  /** Returns a replacement of {@code run}, which leaves the heap with the next file. */
  public RunSource addRun(RecordRun run) {
    var spilled = new SpilledRun(run, log.getAppendedEnd());
    unwrittenRuns.add(spilled);
    unwrittenBytes += run.length();
    return spilled;
  }

  /** Deletes what lies below {@code newFloorOffset}, and writes the runs that have been added. */
  public void advanceFloor(long newFloorOffset) {
    floorOffset = Math.max(floorOffset, newFloorOffset);
    while (!files.isEmpty() && files.getFirst().endOffset() <= floorOffset) {
      node.imageDisk().deleteFile(files.remove().name(), _ -> {});
    }
    writeFileIfDue();
  }

  /** A file is due once it takes a quarter of the shard's share, so that files are few. */
  private void writeFileIfDue() {
    if (isWriting) {
      return;
    }
    while (!unwrittenRuns.isEmpty() && unwrittenRuns.getFirst().endOffset <= floorOffset) {
      unwrittenBytes -= unwrittenRuns.remove().length;
    }
    unwrittenMemory.resizeTo(unwrittenBytes);
    if (unwrittenBytes <= Math.min(MAX_FILE_BYTES, getObjectShareBytes(1) / 4)) {
      log.setSpillFailing(false);
      return;
    }

    var runs = new ArrayList<RecordRun>();
    long byteCount = 0;
    for (var iterator = unwrittenRuns.iterator();
        iterator.hasNext() && byteCount < MAX_FILE_BYTES; ) {
      runs.add(requireNonNull(iterator.next().heapRun));
      byteCount += runs.getLast().length();
    }
    unwrittenMemory.resizeTo(unwrittenBytes + byteCount);
    isWriting = true;
    var file =
        new SpillFile(
            "%s-%s-%d-%d"
                .formatted(
                    getProcessPrefix(node), log.getIncarnation(), node.shardIndex(), fileCount),
            log.getAppendedEnd());
    node.scheduler()
        .runInBackground(() -> encodeFile(file, runs), content -> writeFile(file, content));
  }

  private static Content encodeFile(SpillFile file, List<RecordRun> runs) {
    var writer = new ByteWriter(Math.toIntExact(RecordRun.sumLengths(runs)));
    var locations = new ArrayList<Location>();
    for (RecordRun run : runs) {
      locations.add(
          new Location(
              file, writer.size(), Envelope.computeChecksum(run.bytes(), 0, run.length())));
      writer.writeRaw(run.bytes(), 0, run.length());
    }
    return new Content(writer.getBuffer(), locations);
  }

  private void writeFile(SpillFile file, Content content) {
    disk.writeFile(
        file.name(),
        content.bytes(),
        result -> {
          isWriting = false;
          if (result instanceof Disk.Failure<?>) {
            // The write may still take effect, and the next attempt has the same name.
            node.imageDisk().deleteFile(file.name(), _ -> {});
            node.events().recordEvent("record_spill_failed");
            log.setSpillFailing(true);
            if (floorOffset == Long.MAX_VALUE) {
              writeFileIfDue();
            }
            return;
          }

          node.events().recordEvent("records_spilled");
          log.setSpillFailing(false);
          fileCount++;
          files.add(file);
          for (Location location : content.locations()) {
            SpilledRun run = unwrittenRuns.remove();
            unwrittenBytes -= run.length;
            run.location = location;
            run.heapRun = null;
          }
          advanceFloor(floorOffset);
        });
  }

  private void readFromFile(
      SpilledRun run, Location location, Consumer<HistoryResult<RecordRun>> callback) {
    SpillFile file = location.file();
    node.imageDisk()
        .readRange(
            file.name(),
            location.position(),
            run.length,
            result -> {
              if (result instanceof Disk.Success(byte[] bytes)
                  && Envelope.computeChecksum(bytes, 0, bytes.length) == location.checksum()) {
                new RecordRun(run.previous, run.last, bytes, bytes.length).readRun(callback);
                return;
              }
              // Below the floor a head has the records, and the reader starts again from it.
              if (run.endOffset > floorOffset) {
                log.abandonLog("the records in " + file.name() + " are unreadable");
              }
              callback.accept(
                  new HistoryResult.Failure<>(
                      HistoryResult.Cause.MOVED, "the object is changing its owner"));
            });
  }
}
