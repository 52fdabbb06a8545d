package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.Positions.WRITE_ORDER;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.HistoryRemains.Range;
import dev.tenure.core.storage.state.AppliedWork;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the latest state of a damaged object that its {@link HistoryRemains} lead to.
 *
 * <p>Invariant: the object has had that state. A record follows one of another epoch only if a
 * head, the witness or a chunk says so, because after a loss or a deletion two epochs can have the
 * same sequences.
 */
final class RepairPlan {
  /**
   * A history without a gap.
   *
   * @param start null for the empty state
   * @param ranges may overlap, and may continue after {@code end}
   * @param lineage the last sequence of each epoch that leads to {@code end} or follows it
   */
  record Chain(
      @Nullable SnapshotRef start,
      List<Range> ranges,
      Position end,
      NavigableMap<Long, Long> lineage) {
    /** Whether the state at {@code end} includes the write at {@code position}. */
    boolean contains(Position position) {
      return isInLineage(lineage, position) && position.sequence() <= end.sequence();
    }
  }

  private final HistoryRemains remains;
  private final HeadWitness witness;
  private final List<Range> sortedRanges;

  private final long baseEpoch;

  private final @Nullable Position latestWrite;
  private final Chain chain;

  RepairPlan(HistoryRemains remains) {
    this(remains, _ -> false);
  }

  /** The history does not end in an epoch that {@code isForeignEpoch}. */
  RepairPlan(HistoryRemains remains, LongPredicate isForeignEpoch) {
    this.remains = remains;
    witness = remains.getWitness();
    baseEpoch = remains.getBaseEpoch();
    latestWrite = findLatestWrite(isForeignEpoch);
    NavigableMap<Long, Long> lineage = traceLineage(getLastKnownPosition());
    // The erasure limit hides a purge of a recovered history behind those of its predecessor.
    long purgedSequence = remains.findPurgedSequence(position -> isInLineage(lineage, position));
    sortedRanges =
        remains.getRanges().stream()
            .filter(range -> range.last().sequence() > purgedSequence)
            .map(range -> range.selectAfter(purgedSequence))
            .sorted(Comparator.comparing(Range::first, WRITE_ORDER))
            .toList();
    chain = selectChain(getLastKnownPosition());
  }

  Chain getChain() {
    return chain;
  }

  /** Returns the end of the lost history, as far as anything shows it. */
  Position getLastKnownPosition() {
    return latestWrite == null ? Position.START : latestWrite;
  }

  /** Whether the lost head was a tombstone. */
  boolean isDeleted() {
    return latestWrite == null && baseEpoch > 0;
  }

  /**
   * Whether the readable blobs may be those of an import or a recovery that followed the deletion.
   * Before format 5, neither replaced the witness of the tombstone.
   */
  boolean mayBeRecreated() {
    return isDeleted() && witness.erasureLimit().deletedEpoch() < baseEpoch && remains.hasBlobs();
  }

  /** Whether readable writes of the history precede a gap before the start of the chain. */
  boolean dropsEarlierWrites() {
    long startSequence = SnapshotRef.getMark(chain.start()).sequence();
    Head head = remains.getHead();
    return sortedRanges.stream()
        .filter(range -> !range.isSalvaged() && range.first().sequence() <= startSequence)
        .filter(range -> range.last().sequence() > head.manifest().getStart().sequence())
        .anyMatch(
            range ->
                range.first().epoch() > baseEpoch || isInLineage(chain.lineage(), range.first()));
  }

  boolean isComplete() {
    return hasAllWrites() && hasAppliedWork();
  }

  /** Whether the repair still knows what the deleted objects of the name have applied (R16). */
  boolean hasAppliedWork() {
    return !witness.contradictsAppliedWork(selectAppliedWork());
  }

  /**
   * Only a head stores it. An import or a recovery since the remaining head may have cleared it.
   */
  AppliedWork selectAppliedWork() {
    return witness.appliedWorkDigest() == AppliedWork.NONE.getDigest()
        ? AppliedWork.NONE
        : remains.getHead().claim().appliedWork();
  }

  /** Whether the witness shows where the lost history ended, and the chain has all of it. */
  boolean hasAllWrites() {
    Position witnessed = witness.lastPosition();
    return isDeleted()
        || (witness.isFromHead()
            && witness.epoch() >= chain.end().epoch()
            && chain.end().equals(latestWrite)
            && !dropsRemainingHead()
            && (witnessed.sequence() == 0 || chain.contains(witnessed)));
  }

  Optional<SnapshotRef> findSnapshot(Position position) {
    return remains.getSnapshots().stream()
        .filter(snapshot -> !snapshot.isEmpty() && snapshot.mark().position().equals(position))
        .findFirst();
  }

  /** Whether the remaining head has writes of another branch than the chain's. */
  boolean dropsRemainingHead() {
    Position last = remains.getHead().getLastPosition();
    return last.epoch() > baseEpoch
        && last.epoch() >= chain.lineage().firstKey()
        && !isInLineage(chain.lineage(), last);
  }

  long getLostEpoch() {
    return witness.epoch();
  }

  /** A recovered history has epochs below the base epoch of the witness. */
  Claim createClaim() {
    long firstEpoch =
        chain.lineage().keySet().stream()
            .filter(epoch -> epoch > 0)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    Claim remaining = remains.getHead().claim();
    return (witness.isFromHead() && !witness.losses().isEmpty()
            ? remaining.withLosses(witness.losses())
            : remaining)
        .withBaseEpoch(Math.min(baseEpoch, firstEpoch - 1))
        .withAppliedWork(selectAppliedWork());
  }

  /** Returns the first position of the chain's epochs, also of those before its start. */
  EpochTable createEpochTable(int maxEpochCount) {
    EpochTable table = EpochTable.EMPTY;
    for (long epoch : chain.lineage().keySet()) {
      Position previous = remains.getPredecessors().get(epoch);
      if (previous != null && previous.sequence() < chain.end().sequence()) {
        table = table.add(new Position(epoch, previous.sequence() + 1), maxEpochCount);
      }
    }
    return table;
  }

  /** An epoch without writes ends at its predecessor. It is null if all epochs are deleted. */
  private @Nullable Position findLatestWrite(LongPredicate isForeignEpoch) {
    Stream<Position> claims =
        remains.getPredecessors().headMap(witness.epoch(), true).keySet().stream()
            .map(epoch -> new Position(epoch, 0));
    return Stream.of(streamWholeEnds(true), claims, Stream.of(witness.lastPosition()))
        .flatMap(positions -> positions)
        .filter(position -> position.epoch() > baseEpoch && !isForeignEpoch.test(position.epoch()))
        .max(WRITE_ORDER)
        .map(last -> last.sequence() > 0 ? last : remains.getPredecessors().get(last.epoch()))
        .orElse(null);
  }

  private Stream<Position> streamWholeEnds(boolean includesSalvage) {
    return Stream.concat(
        remains.getRanges().stream()
            .filter(range -> range.wholeSequence() > 0 && (includesSalvage || !range.isSalvaged()))
            .map(range -> new Position(range.first().epoch(), range.wholeSequence())),
        remains.getSnapshots().stream()
            .filter(snapshot -> !snapshot.isEmpty())
            .map(snapshot -> snapshot.mark().position()));
  }

  /**
   * Without a start in the lineage of {@code target}, it tries the last checkpointed write before
   * that lineage. A salvaged one may be of a branch that the object has never continued.
   */
  private Chain selectChain(Position target) {
    NavigableMap<Long, Long> lineage = traceLineage(target);
    return findLongestChain(lineage)
        .orElseGet(
            () ->
                selectChain(
                    streamWholeEnds(false)
                        .filter(end -> end.epoch() > baseEpoch && end.epoch() < lineage.firstKey())
                        .max(WRITE_ORDER)
                        .orElse(Position.START)));
  }

  private NavigableMap<Long, Long> traceLineage(Position target) {
    var lineage = new TreeMap<Long, Long>();
    for (Position end = target; end != null; end = remains.getPredecessors().get(end.epoch())) {
      lineage.put(end.epoch(), end.sequence());
    }
    return lineage;
  }

  private Optional<Chain> findLongestChain(NavigableMap<Long, Long> lineage) {
    var chains = new ArrayList<Chain>();
    if (isInLineage(lineage, Position.START)) {
      chains.add(buildChain(null, lineage));
    }
    for (SnapshotRef start : remains.getSnapshots()) {
      if (isInLineage(lineage, start.mark().position())) {
        Chain candidate = buildChain(start, lineage);
        if (!start.isEmpty() || candidate.end().sequence() > start.mark().sequence()) {
          chains.add(candidate);
        }
      }
    }
    return chains.stream()
        .max(
            Comparator.<Chain>comparingLong(each -> each.end().sequence())
                .thenComparingLong(each -> -SnapshotRef.getMark(each.start()).sequence()));
  }

  private Chain buildChain(@Nullable SnapshotRef start, NavigableMap<Long, Long> lineage) {
    var ranges = new ArrayList<Range>();
    Position end = SnapshotRef.getMark(start).position();
    long sequence = end.sequence();
    for (Range range : sortedRanges) {
      long epoch = range.first().epoch();
      long epochEnd = lineage.getOrDefault(epoch, 0L);
      long lastSequence = Math.min(range.last().sequence(), epochEnd);
      if (range.first().sequence() <= sequence + 1 && sequence < lastSequence) {
        ranges.add(range);
        sequence = lastSequence;
        long wholeSequence = sequence == epochEnd ? sequence : range.wholeSequence();
        end = wholeSequence > end.sequence() ? new Position(epoch, wholeSequence) : end;
      }
    }
    return new Chain(start, ranges, end, lineage);
  }

  private static boolean isInLineage(NavigableMap<Long, Long> lineage, Position position) {
    return position.sequence() <= lineage.getOrDefault(position.epoch(), -1L);
  }
}
