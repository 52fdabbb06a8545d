package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.Positions.WRITE_ORDER;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.HeadInstaller.Target;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What the bucket has of the history that a recovery or an import replaces.
 *
 * @param end the last position of the replacement
 * @param lineage the last sequence of each epoch
 * @param lastUnsalvageable the last write of the latest readable state that only a snapshot has, or
 *     whose record is erased or imported
 * @param isImportOfEnd whether that write is of an import that continued {@code end}, or of an
 *     unfinished one that may have
 * @param importRanges the readable records of that import, unless it is unfinished
 */
public record ReplacedHistory(
    Position end,
    NavigableMap<Long, Long> lineage,
    Position lastUnsalvageable,
    boolean isImportOfEnd,
    List<HistoryRemains.Range> importRanges) {
  /** Thread: the event loop. */
  public static void readHistory(
      HistoryStore store, Target target, Position end, Consumer<ReplacedHistory> callback) {
    var remains = new HistoryRemains(store, target.key(), target.status());
    remains.readRemains(
        List.of(),
        () -> {
          // An interrupted recovery leaves the blobs of its backup.
          long ownEpoch = Math.max(remains.getWitness().epoch(), remains.getHead().epoch());
          long lastForeignEpoch =
              target.status() instanceof HeadStatus.Intact ? Long.MAX_VALUE : end.epoch();
          RepairPlan.Chain chain =
              new RepairPlan(remains, epoch -> epoch > ownEpoch && epoch <= lastForeignEpoch)
                  .getChain();
          SnapshotRef start = chain.start();
          Position lastInSnapshot =
              start == null || start.isEmpty() ? Position.START : start.mark().position();
          List<Position> unsalvageable =
              List.of(
                  lastInSnapshot,
                  findDeltaBeyond(chain, target.getHead()),
                  remains.findLastUnsalvageable(chain.lineage()),
                  target.status() instanceof HeadStatus.Intact
                      ? target.getHead().manifest().getStart().position()
                      : Position.START,
                  // The last owner's image may still have that write.
                  target.status() instanceof HeadStatus.Intact
                      ? remains.findLastMissingWrite()
                      : Position.START);
          Position last = Collections.max(unsalvageable, WRITE_ORDER);
          boolean isImportOfEnd =
              remains.isImported(last.epoch())
                  && SnapshotRef.getMark(start).sequence() == end.sequence()
                  && (end.sequence() > 0 || last.epoch() > ownEpoch);
          // An import stores no snapshot, so one shows that an owner has run it.
          boolean isFinished =
              last.epoch() <= ownEpoch
                  || last.epoch() < chain.end().epoch()
                  || remains.getSnapshots().stream()
                      .anyMatch(
                          each ->
                              !each.isEmpty() && each.mark().position().epoch() == last.epoch());
          List<HistoryRemains.Range> importRanges =
              chain.ranges().stream()
                  .filter(
                      range -> isImportOfEnd && isFinished && range.last().epoch() == last.epoch())
                  .toList();
          callback.accept(
              new ReplacedHistory(end, chain.lineage(), last, isImportOfEnd, importRanges));
        });
  }

  /**
   * Reports whether {@code newLimit} erases earlier salvage of {@code target} that is not {@code
   * isInReplacement}, which any thread may test. Thread: the event loop.
   */
  public static void checkSalvageErasure(
      HistoryStore store,
      Target target,
      ErasureLimit newLimit,
      Predicate<Position> isInReplacement,
      Consumer<HistoryResult<Boolean>> callback) {

    ErasureLimit limit = target.status().getErasureLimit();
    if (limit.includes(newLimit)) {
      callback.accept(new HistoryResult.Success<>(false));
      return;
    }
    Predicate<WriteRecord.Stamp> isErased =
        write ->
            newLimit.covers(write)
                && !limit.covers(write)
                && !isInReplacement.test(write.position());
    var findings = new HashSet<Boolean>();
    new SalvageStore(store)
        .visitObjectRecords(
            target.key(),
            records -> records.stream().map(WriteRecord::peekStamp).anyMatch(isErased),
            findings::add,
            HistoryResult.map(callback, _ -> findings.contains(true)));
  }

  /** Only the head leads to a delta snapshot, so no chain starts at one. */
  private static Position findDeltaBeyond(RepairPlan.Chain chain, Head head) {
    SnapshotRef snapshot = head.manifest().snapshot();
    return snapshot != null
            && snapshot.parent() != null
            && !chain.contains(snapshot.mark().position())
        ? snapshot.mark().position()
        : Position.START;
  }

  /**
   * Whether a write that {@code isLost} cannot be kept as salvage. The {@code newLimit} of another
   * cluster's history erases epochs that it has never seen.
   */
  public boolean losesWrites(Predicate<Position> isLost, ErasureLimit newLimit) {
    return isLost.test(lastUnsalvageable)
        || lineage.entrySet().stream()
            .map(entry -> new Position(entry.getKey(), entry.getValue()))
            .anyMatch(last -> isLost.test(last) && newLimit.covers(new WriteRecord.Stamp(last, 0)));
  }

  /**
   * Returns a filter for the writes that the replacement lacks. Some precede {@code end} if it is
   * of another branch.
   *
   * @param findSurviving like {@link HistoryReader#findSurvivingPosition} in the replacement, and
   *     empty if that part of it has expired
   * @return empty if nothing shows which writes the replacement has
   */
  public Optional<Predicate<Position>> findLostWrites(
      Function<Position, Optional<Position>> findSurviving) {
    var keptSequencesByEpoch = new HashMap<Long, Long>();
    for (Map.Entry<Long, Long> entry :
        lineage.subMap(0L, false, end.epoch(), true).descendingMap().entrySet()) {
      var last = new Position(entry.getKey(), entry.getValue());
      Position surviving = findSurviving.apply(last).orElse(null);
      if (surviving == null) {
        return Optional.empty();
      } else if (surviving.equals(last)) {
        break;
      } else if (surviving.epoch() == last.epoch()) {
        keptSequencesByEpoch.put(last.epoch(), surviving.sequence());
        break;
      }
      keptSequencesByEpoch.put(last.epoch(), 0L);
    }
    return Optional.of(
        Positions.selectAfter(end)
            .or(
                position ->
                    position.sequence()
                        > keptSequencesByEpoch.getOrDefault(position.epoch(), Long.MAX_VALUE)));
  }
}
