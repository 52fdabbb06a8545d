package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a head that describes the history.
 *
 * <p>Invariant: {@code index} and then {@code inline} hold every record after {@code cut}, without
 * a hole. Levels in {@code index} never ascend, and each level has a bounded number of entries, so
 * the size is logarithmic in the length of the history.
 *
 * @param cut the snapshot at which retention cut the history, or at which an import started it;
 *     null if it starts at sequence 1
 * @param snapshot the latest snapshot. Unless it is permanent, the next one supersedes it.
 * @param permanentSnapshot the latest snapshot that is kept for reading old states
 * @param pinned the snapshots of the {@link Pins} that precede {@code cut}
 */
public record Manifest(
    @Nullable SnapshotRef cut,
    List<IndexEntry> index,
    @Nullable SnapshotRef snapshot,
    @Nullable SnapshotRef permanentSnapshot,
    RecordRun inline,
    EpochTable epochs,
    List<SnapshotRef> pinned) {
  public static final Manifest EMPTY = createStartingAt(null);

  /** Returns a manifest without records; a null {@code start} stands for the empty state. */
  public static Manifest createStartingAt(@Nullable SnapshotRef start) {
    return new Manifest(
        start,
        List.of(),
        start,
        start,
        RecordRun.createEmpty(SnapshotRef.getMark(start)),
        EpochTable.EMPTY,
        List.of());
  }

  /** Returns a manifest with only {@code run}, from which a writer stores a part of a history. */
  public static Manifest createFragment(RecordRun run) {
    return new Manifest(null, List.of(), null, null, run, EpochTable.EMPTY, List.of());
  }

  public Mark getLast() {
    return inline.last();
  }

  public Manifest withEpochs(EpochTable table) {
    return new Manifest(cut, index, snapshot, permanentSnapshot, inline, table, pinned);
  }

  /** Whether it has another start or other pins than {@code previous}. */
  public boolean isCutFrom(Manifest previous) {
    return !Objects.equals(previous.cut, cut) || !previous.pinned.equals(pinned);
  }

  /** Returns the mark after which records are available. */
  public Mark getStart() {
    return SnapshotRef.getMark(cut);
  }

  /**
   * Whether an import continued an exported sequence: the object was empty before its first record.
   */
  public boolean startsAtImport() {
    return cut != null && cut.isEmpty();
  }

  /** Returns the sequence at which the blobs end and the inline records start. */
  public long getBlobSequence() {
    return inline.previous().sequence();
  }

  /** Returns the sequence of the latest snapshot, or 0. */
  public long getSnapshotSequence() {
    return SnapshotRef.getMark(snapshot).sequence();
  }

  /** Returns an upper estimate of the bytes of the records after {@code sequence}. */
  public long estimateBytesAfter(long sequence) {
    long byteCount = inline.last().sequence() > sequence ? inline.length() : 0;
    for (IndexEntry entry : index) {
      byteCount += entry.last().sequence() > sequence ? entry.byteCount() : 0;
    }
    return byteCount;
  }

  /** Whether a checkpoint that adds {@code addedBytes} of records should store a snapshot. */
  public boolean isSnapshotDue(long addedBytes, HistoryConfig config) {
    long sequence = getSnapshotSequence();
    long snapshotBytes = snapshot == null ? 0 : snapshot.byteCount();
    long recordBytes = estimateBytesAfter(sequence) + addedBytes;
    return recordBytes >= Math.max(config.minSnapshotIntervalBytes(), snapshotBytes)
        || selectAfter(index, sequence).size()
            >= config.maxChunkCount() + snapshotBytes / config.chunkBytes();
  }

  /** Adds {@code runs}, which are of one epoch and continue the history, to the inline records. */
  public Manifest appendInline(List<RecordRun> runs, int maxEpochCount) {
    if (RecordRun.sumLengths(runs) == 0) {
      return this;
    }
    var allRuns = new ArrayList<>(List.of(inline));
    allRuns.addAll(runs);
    var first = new Position(runs.getLast().last().position().epoch(), getLast().sequence() + 1);
    return new Manifest(
        cut,
        index,
        snapshot,
        permanentSnapshot,
        RecordRun.concatenate(allRuns),
        epochs.add(first, maxEpochCount),
        pinned);
  }

  /** Returns the inline records after {@code sequence}, which does not precede them. */
  public RecordRun getInlineAfter(long sequence) {
    return inline.splitAfter(sequence).getLast();
  }

  /** Returns the manifest without the records up to {@code newCut}, a permanent snapshot. */
  public Manifest cutAt(SnapshotRef newCut) {
    List<IndexEntry> remaining = selectAfter(index, newCut.mark().sequence());
    return new Manifest(newCut, remaining, snapshot, permanentSnapshot, inline, epochs, pinned);
  }

  Manifest withoutTemporarySnapshot() {
    return new Manifest(cut, index, permanentSnapshot, permanentSnapshot, inline, epochs, pinned);
  }

  public Manifest withPinned(List<SnapshotRef> snapshots) {
    return new Manifest(cut, index, snapshot, permanentSnapshot, inline, epochs, snapshots);
  }

  /** Returns the entries that have records after the cut. A page may list earlier ones. */
  public List<IndexEntry> dropExpired(List<IndexEntry> entries) {
    return selectAfter(entries, getStart().sequence());
  }

  static List<IndexEntry> selectAfter(List<IndexEntry> entries, long sequence) {
    return entries.stream().filter(entry -> entry.last().sequence() > sequence).toList();
  }

  void write(ByteWriter writer) {
    Fields.writeOptional(writer, cut, SnapshotRef::write);
    Fields.writeList(writer, index, IndexEntry::write);
    Fields.writeOptional(writer, snapshot, SnapshotRef::write);
    Fields.writeOptional(writer, permanentSnapshot, SnapshotRef::write);
    inline.write(writer);
    epochs.write(writer);
    Fields.writeList(writer, pinned, SnapshotRef::write);
  }

  static Manifest read(ByteReader reader) {
    var manifest =
        new Manifest(
            Fields.readOptional(reader, SnapshotRef::read),
            IndexEntry.readContiguous(reader),
            Fields.readOptional(reader, SnapshotRef::read),
            Fields.readOptional(reader, SnapshotRef::read),
            RecordRun.read(reader),
            EpochTable.read(reader),
            reader.getFormatVersion() >= 2
                ? Fields.readList(reader, SnapshotRef::read)
                : List.of());
    Mark indexEnd = manifest.getStart();
    if (!manifest.index.isEmpty()) {
      indexEnd = manifest.index.getLast().last();
      long firstSequence = manifest.index.getFirst().previous().sequence() + 1;
      if (firstSequence > manifest.getStart().sequence() + 1) {
        throw new MalformedDataException("history has a hole before sequence " + firstSequence);
      }
    }
    manifest.inline.previous().checkEquals(indexEnd, "start of the inline records");
    return manifest;
  }
}
