package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BlobCodec;
import dev.tenure.core.storage.history.BlobId;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.ImportedEpochs;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An index of what the bucket has of a damaged object: the remaining head, the witness, every
 * readable chunk and full snapshot, and the salvaged writes. It retains no chunk's records.
 *
 * <p>Thread: the event loop.
 */
final class HistoryRemains {
  private static final int MAX_CONCURRENT_READS = 8;

  interface RecordSource {
    void readRecords(Consumer<HistoryResult<List<WriteRecord>>> callback);
  }

  /**
   * Consecutive records of one epoch.
   *
   * @param wholeSequence the last sequence that is not inside a restore or an import, or 0
   */
  record Range(
      Position first, Position last, long wholeSequence, boolean isSalvaged, RecordSource source) {
    void readRecords(Consumer<HistoryResult<List<WriteRecord>>> callback) {
      source.readRecords(
          HistoryResult.map(
              callback,
              all -> all.stream().filter(record -> contains(record.position())).toList()));
    }

    /** Returns the records after {@code sequence}, which is below the last one. */
    Range selectAfter(long sequence) {
      return first.sequence() > sequence
          ? this
          : new Range(
              new Position(first.epoch(), sequence + 1),
              last,
              wholeSequence > sequence ? wholeSequence : 0,
              isSalvaged,
              source);
    }

    private boolean contains(Position position) {
      return Positions.WRITE_ORDER.compare(first, position) <= 0
          && Positions.WRITE_ORDER.compare(position, last) <= 0;
    }
  }

  private record DecodedRun(Mark previous, List<WriteRecord> records) {
    DecodedRun(RecordRun run) {
      this(run.previous(), run.listEncodedRecords().stream().map(WriteRecord::decode).toList());
    }
  }

  private final HistoryStore store;
  private final ObjectKey objectKey;
  private final Head head;
  private final HeadWitness witness;

  private final ErasureLimit erasureLimit;

  /** The epoch of the latest loss, at which a recovery may have replaced the history; or 0. */
  private final long forkEpoch;

  private final List<Range> ranges = new ArrayList<>();
  private final List<SnapshotRef> snapshots = new ArrayList<>();
  private final NavigableMap<Long, Position> predecessors = new TreeMap<>();

  /** The sequence that each record requests a purge through, or 0 if it completes that purge. */
  private final NavigableMap<Position, Long> purgeMarks = new TreeMap<>(Positions.WRITE_ORDER);

  /**
   * Each has only the records of an import, some of them under the principals of stored answers.
   */
  private final Set<Long> importEpochs = new HashSet<>();

  /** The last record of each run that the erasure limit keeps out of the salvage. */
  private final List<Position> erasedEnds = new ArrayList<>();

  private boolean hasChunks;

  HistoryRemains(HistoryStore store, ObjectKey objectKey, HeadStatus status) {
    this.store = store;
    this.objectKey = objectKey;
    head = status.getHead();
    witness = status instanceof HeadStatus.Intact ? HeadWitness.of(head) : status.witness();
    erasureLimit = head.erasureLimit().mergeWith(witness.erasureLimit());
    forkEpoch =
        Stream.concat(witness.losses().stream(), head.claim().losses().stream())
            .mapToLong(LossEntry::epoch)
            .max()
            .orElse(0);
  }

  /** {@code salvagedWrites} are in the order of their positions. */
  void readRemains(List<WriteRecord> salvagedWrites, Runnable onDone) {
    addEpochs(head.manifest().epochs(), head.getLastPosition(), head.epoch());
    addEpochs(witness.epochs(), witness.lastPosition(), witness.epoch());
    var inline = new DecodedRun(head.manifest().inline());
    addRun(
        inline,
        head.epoch() < forkEpoch ? 0 : forkEpoch,
        callback -> callback.accept(new Success<>(inline.records())));
    addRanges(salvagedWrites, true, callback -> callback.accept(new Success<>(salvagedWrites)));
    store
        .getBucket()
        .listAll(
            HistoryKeys.getBlobPrefix(objectKey),
            entries ->
                Countdown.runAll(
                    entries,
                    MAX_CONCURRENT_READS,
                    (entry, onRead) -> addBlob(entry.key(), onRead),
                    onDone));
  }

  /**
   * Stores the checkpointed writes that are {@code isLost} as salvage, apart from imports and
   * unfinished restores. In each epoch, they are the last ones.
   */
  void salvageWrites(Predicate<Position> isLost, Consumer<HistoryResult<List<Boolean>>> onDone) {
    Map<Long, Long> wholeSequences = findWholeSequences();
    Predicate<Position> isSelected =
        isLost.and(
            position -> position.sequence() <= wholeSequences.getOrDefault(position.epoch(), 0L));
    List<Range> laterRanges =
        ranges.stream()
            .filter(range -> !range.isSalvaged() && isLost.test(range.last()))
            .filter(range -> !isImportedOrDeleted(range.last().epoch()))
            .toList();
    Parallel.<Range, Boolean>map(
        laterRanges,
        1,
        (range, callback) ->
            range.readRecords(
                chain(
                    callback,
                    records ->
                        new SalvageStore(store)
                            .storeRecords(
                                objectKey,
                                records.stream()
                                    .filter(record -> isSelected.test(record.position()))
                                    .map(WriteRecord::encode)
                                    .toList(),
                                () -> callback.accept(new Success<>(true))))),
        onDone);
  }

  /** Returns the last readable write of {@code lineage} that salvage would not keep. */
  Position findLastUnsalvageable(Map<Long, Long> lineage) {
    return Stream.concat(
            erasedEnds.stream(),
            ranges.stream().map(Range::last).filter(last -> isImportedOrDeleted(last.epoch())))
        .filter(last -> lineage.containsKey(last.epoch()))
        .map(
            last ->
                new Position(
                    last.epoch(),
                    Math.min(last.sequence(), lineage.getOrDefault(last.epoch(), 0L))))
        .max(Positions.WRITE_ORDER)
        .orElse(Position.START);
  }

  /** Returns the last write of an intact head's history whose record is not readable. */
  Position findLastMissingWrite() {
    Position last = head.getLastPosition();
    Comparator<Range> order = Comparator.comparing(Range::first, Positions.WRITE_ORDER);
    for (Range range : ranges.stream().sorted(order.reversed()).toList()) {
      if (range.contains(last)) {
        long sequence = range.first().sequence() - 1;
        Position predecessor = predecessors.get(last.epoch());
        last =
            predecessor != null && predecessor.sequence() == sequence
                ? predecessor
                : new Position(last.epoch(), sequence);
      }
    }
    return last.sequence() > head.manifest().getStart().sequence() ? last : Position.START;
  }

  boolean isImported(long epoch) {
    return importEpochs.contains(epoch);
  }

  private boolean isImportedOrDeleted(long epoch) {
    return isImported(epoch) || epoch <= getBaseEpoch();
  }

  /** Returns for each epoch the last sequence that is known not to be inside a restore. */
  private Map<Long, Long> findWholeSequences() {
    var sequences = new HashMap<Long, Long>();
    Stream.of(
            ranges.stream().map(range -> new Position(range.last().epoch(), range.wholeSequence())),
            predecessors.values().stream(),
            Stream.of(head.getLastPosition(), witness.lastPosition()))
        .flatMap(positions -> positions)
        .forEach(position -> sequences.merge(position.epoch(), position.sequence(), Math::max));
    return sequences;
  }

  /**
   * Returns the last sequence that the purges have erased whose records match {@code isInHistory}.
   */
  long findPurgedSequence(Predicate<Position> isInHistory) {
    long requested = 0;
    long purged = 0;
    for (Map.Entry<Position, Long> mark : purgeMarks.entrySet()) {
      if (isInHistory.test(mark.getKey())) {
        requested = Math.max(requested, mark.getValue());
        purged = mark.getValue() == 0 ? requested : purged;
      }
    }
    return purged;
  }

  /** Whether a chunk or a snapshot is readable. */
  boolean hasBlobs() {
    return hasChunks || !snapshots.isEmpty();
  }

  Head getHead() {
    return head;
  }

  HeadWitness getWitness() {
    return witness;
  }

  /** Epochs through it are of earlier objects of the name, unless a later one follows them. */
  long getBaseEpoch() {
    return Math.max(witness.baseEpoch(), head.claim().baseEpoch());
  }

  List<Range> getRanges() {
    return ranges;
  }

  /** Returns the full snapshots, and the empty states at which imports start. */
  List<SnapshotRef> getSnapshots() {
    return snapshots;
  }

  /** Returns the end of the history at the start of each epoch for which that is proven. */
  NavigableMap<Long, Position> getPredecessors() {
    return predecessors;
  }

  private void addBlob(String key, Runnable onDone) {
    BlobId id = HistoryKeys.parseBlobKey(key).orElse(null);
    if (id != null && key.equals(HistoryKeys.getChunkKey(objectKey, id))) {
      RecordSource source =
          callback -> store.readBlob(key, stored -> decodeChunk(id, stored).records(), callback);
      store.readBlob(
          key,
          stored -> decodeChunk(id, stored),
          skipIfDamaged(
              run -> {
                addRun(run, forkEpoch, source);
                hasChunks = true;
              },
              onDone));
    } else if (id != null && key.equals(HistoryKeys.getPartKey(objectKey, id, 0))) {
      store.readBlob(
          key,
          stored -> BlobCodec.findFullSnapshot(objectKey, id, stored),
          result -> {
            if (result instanceof Success<Optional<SnapshotRef>>(var found) && found.isPresent()) {
              addIfReadable(found.get(), onDone);
            } else {
              onDone.run();
            }
          });
    } else {
      onDone.run();
    }
  }

  private void addIfReadable(SnapshotRef snapshot, Runnable onDone) {
    Parallel.<String, Integer>map(
        snapshot.listPartKeys(objectKey),
        1,
        (key, onRead) ->
            store.readBlob(key, stored -> Envelope.checkIntegrity(stored).getRemaining(), onRead),
        skipIfDamaged(_ -> snapshots.add(snapshot), onDone));
  }

  private DecodedRun decodeChunk(BlobId id, byte[] stored) {
    return new DecodedRun(BlobCodec.decodeChunk(objectKey, id, stored, _ -> {}));
  }

  private static <T> Consumer<HistoryResult<T>> skipIfDamaged(
      Consumer<T> onValue, Runnable onDone) {
    return result -> {
      if (result instanceof Success<T>(T value)) {
        onValue.accept(value);
      }
      onDone.run();
    };
  }

  private void addEpochs(EpochTable table, Position lastPosition, long claimedEpoch) {
    long previousEpoch = 0;
    for (Position first : table.firstPositions()) {
      if (previousEpoch > 0 || first.sequence() == 1) {
        predecessors.put(first.epoch(), new Position(previousEpoch, first.sequence() - 1));
      }
      previousEpoch = first.epoch();
    }
    if (claimedEpoch > lastPosition.epoch()) {
      predecessors.put(claimedEpoch, lastPosition);
    }
  }

  /**
   * A recovered history has writes that the purges of its predecessor cover, so those before {@code
   * firstPurgeEpoch} count only by their marks.
   */
  private void addRun(DecodedRun run, long firstPurgeEpoch, RecordSource source) {
    ErasureLimit limit = erasureLimit.withoutPurgesThrough(firstPurgeEpoch - 1);
    Position previous = run.previous().position();
    SnapshotRef importStart = SnapshotRef.createEmpty(previous);
    if (previous.sequence() > 0 && run.previous().equals(importStart.mark())) {
      snapshots.add(importStart);
    }
    for (WriteRecord record : run.records()) {
      if (record.position().epoch() > previous.epoch()) {
        predecessors.put(record.position().epoch(), previous);
      }
      previous = record.position();
      addPurgeMark(record);
    }
    run.records().reversed().stream()
        .filter(record -> erasureLimit.covers(record.toStamp()))
        .findFirst()
        .ifPresent(record -> erasedEnds.add(record.position()));
    addRanges(
        run.records().stream().dropWhile(record -> limit.isPurged(record.toStamp())).toList(),
        false,
        source);
  }

  private void addPurgeMark(WriteRecord record) {
    for (Operation operation : record.operations()) {
      if (operation instanceof Operation.SystemPut(String key, byte[] value)
          && key.equals(LifecycleMarks.PURGE)) {
        purgeMarks.put(record.position(), new ByteReader(value).readVarint());
      } else if (operation.equals(new Operation.SystemDelete(LifecycleMarks.PURGE))) {
        purgeMarks.put(record.position(), 0L);
      }
    }
  }

  private void addRanges(List<WriteRecord> records, boolean isSalvaged, RecordSource source) {
    Position expected = Position.START;
    for (WriteRecord record : records) {
      Position position = record.position();
      if (position.sequence() == 1) {
        predecessors.put(position.epoch(), Position.START);
      }
      Range earlier =
          position.equals(expected)
              ? ranges.removeLast()
              : new Range(position, position, 0, isSalvaged, source);
      if (record.principal().equals(ObjectImporter.PRINCIPAL)
          || ImportedEpochs.find(record).isPresent()) {
        importEpochs.add(position.epoch());
      }
      boolean isPartial =
          RestoreMarks.leavesPartialRestore(record) || importEpochs.contains(position.epoch());
      long wholeSequence = isPartial ? earlier.wholeSequence() : position.sequence();
      ranges.add(new Range(earlier.first(), position, wholeSequence, isSalvaged, source));
      expected = new Position(position.epoch(), position.sequence() + 1);
    }
  }
}
