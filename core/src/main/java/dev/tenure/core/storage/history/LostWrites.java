package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The salvaged writes that an object's history lacks, and where each of their epochs left it.
 *
 * @param records in the order of their writes
 * @param repeats the records that salvage has made of a write which the history has
 */
public record LostWrites(
    List<WriteRecord> records, Map<Long, Fork> forksByEpoch, Set<Position> repeats) {
  public LostWrites(List<WriteRecord> records, Map<Long, Fork> forksByEpoch) {
    this(records, forksByEpoch, Set.of());
  }

  /**
   * Where an epoch's lost writes diverge from the history.
   *
   * @param surviving the last write in the history that is not after the epoch's lost writes
   * @param firstSequence that of the epoch's first lost write
   * @param importedSequence an import may have brought the epoch's writes through it; 0 if none has
   */
  public record Fork(Position surviving, long firstSequence, long importedSequence) {}

  /** Selects from {@code salvaged}, which is in the order of its writes. Thread: the event loop. */
  public static void select(
      HistoryReader reader,
      History history,
      Claim claim,
      List<WriteRecord> salvaged,
      Consumer<HistoryResult<LostWrites>> callback) {
    var recordsByEpoch = new TreeMap<Long, List<WriteRecord>>();
    for (WriteRecord record : salvaged) {
      recordsByEpoch.computeIfAbsent(record.position().epoch(), _ -> new ArrayList<>()).add(record);
    }
    Set<Position> repeats =
        salvaged.stream()
            .filter(record -> hasOrigin(history, record))
            .map(WriteRecord::position)
            .collect(Collectors.toSet());
    var lost = new LostWrites(new ArrayList<>(), new HashMap<>(), repeats);
    Parallel.<List<WriteRecord>, Position>map(
        List.copyOf(recordsByEpoch.values()),
        1,
        (records, onDone) ->
            findSurvivingPosition(
                reader,
                history,
                claim,
                records.getLast().position(),
                HistoryResult.chain(
                    onDone,
                    surviving -> {
                      lost.addEpoch(history.manifest(), records, surviving);
                      onDone.accept(new Success<>(surviving));
                    })),
        HistoryResult.map(callback, _ -> lost));
  }

  /** Returns the sequence after which the history has the writes that followed the loss. */
  public long getForkSequence(long epoch) {
    Fork fork = Objects.requireNonNull(forksByEpoch.get(epoch));
    return Math.min(fork.surviving.sequence(), fork.firstSequence - 1);
  }

  /** Returns the sequence of the last write of {@code state} before a lost epoch; 0 if unknown. */
  public long getSurvivingSequence(StateView state, long epoch) {
    Fork fork = Objects.requireNonNull(forksByEpoch.get(epoch));
    Position surviving =
        fork.surviving.sequence() == 0
            ? ImportedEpochs.read(state).findLastWrite(epoch)
            : fork.surviving;
    // The writes of an earlier epoch may have the sequences of the lost ones.
    return surviving.epoch() == epoch || surviving.sequence() < fork.firstSequence
        ? surviving.sequence()
        : 0;
  }

  /** Whether an import may have applied the lost {@code record}, and {@code state} does not say. */
  public boolean isPossiblyImported(StateView state, WriteRecord record) {
    Fork fork = Objects.requireNonNull(forksByEpoch.get(record.position().epoch()));
    return SalvageMarks.isPossiblyImported(state, record, fork.importedSequence);
  }

  /**
   * An import continues the exported sequence, so its history and epoch table start after it. A
   * history that was cut starts in the same way. No export has an epoch that follows its import's.
   */
  private static long findImportedSequence(Manifest manifest, long lostEpoch) {
    return manifest.epochs().firstPositions().stream()
        .limit(1)
        .filter(first -> lostEpoch <= first.epoch())
        .mapToLong(first -> Math.min(first.sequence() - 1, manifest.getStart().sequence()))
        .findFirst()
        .orElse(0);
  }

  /** A recovery can bring back a write that an earlier one had lost. */
  private static boolean hasOrigin(History history, WriteRecord record) {
    return SalvageOrigin.listOrigins(record).stream()
        .anyMatch(
            origin ->
                history.isKnownToContain(new Position(origin.epoch(), origin.lastSequence())));
  }

  private void addEpoch(Manifest manifest, List<WriteRecord> salvaged, Position surviving) {
    long epoch = salvaged.getFirst().position().epoch();
    long importedSequence = surviving.sequence() == 0 ? findImportedSequence(manifest, epoch) : 0;
    for (WriteRecord record : salvaged) {
      Position position = record.position();
      if (Positions.WRITE_ORDER.compare(position, surviving) > 0) {
        records.add(record);
        forksByEpoch.putIfAbsent(
            position.epoch(), new Fork(surviving, position.sequence(), importedSequence));
      }
    }
  }

  private static void findSurvivingPosition(
      HistoryReader reader,
      History history,
      Claim claim,
      Position end,
      Consumer<HistoryResult<Position>> callback) {
    Lineage lineage = history.getLineage(claim);
    if (lineage.classifyPosition(end) == Lineage.Status.ERASED) {
      callback.accept(new Success<>(Position.START));
      return;
    }
    reader.findSurvivingPosition(
        history,
        end,
        result ->
            callback.accept(
                result instanceof HistoryResult.Failure<Position> failure
                        && failure.cause() == HistoryResult.Cause.EXPIRED
                    ? new Success<>(lineage.judgeExpiredSalvage(end))
                    : result));
  }
}
