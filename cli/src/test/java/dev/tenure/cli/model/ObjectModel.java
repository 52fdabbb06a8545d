package dev.tenure.cli.model;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one name may hold. Of two observations that follow each other, the later has every write of
 * the earlier and no removed one, unless a {@link Change} between them explains the difference.
 */
final class ObjectModel {
  /** Each earlier observation has been compared with these. */
  private static final int COMPARED_OBSERVATION_COUNT = 12;

  /**
   * A deletion or purge that is known to be finished, and the markers and secrets that it covers.
   */
  private record Erasure(Interval interval, Set<String> values) {}

  private final ObjectId id;
  private final EventLog log;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Write, Interval> confirmations = new TreeMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private final Map<Position, Observation> observationsByPosition = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Erasure> erasures = new ArrayList<>();
  private final List<Interval> damages = new ArrayList<>();
  private final Set<Write> finishedDeletions = new HashSet<>();
  private final Map<String, Long> uploadNanosByValue;
  private final Map<Write, Long> keptSinceNanos = new HashMap<>();
  private final Set<Write> discardedWrites = new HashSet<>();
  private long headWriteNanos;

  /** {@code uploadNanosByValue} tells when each value first was in any key of the bucket. */
  ObjectModel(ObjectId id, EventLog log, Map<String, Long> uploadNanosByValue) {
    this.uploadNanosByValue = uploadNanosByValue;
    this.id = id;
    this.log = log;
  }

  ObjectId getId() {
    return id;
  }

  List<Write> getWrites() {
    return writes;
  }

  Set<Write> getConfirmedWrites() {
    return confirmations.keySet();
  }

  /** Returns the observations whose position names a write. */
  List<Observation> listPositions() {
    return observations.stream()
        .filter(each -> each.position() != null && !each.state().writes().isEmpty())
        .toList();
  }

  void recordWrite(Write write) {
    writes.add(write);
    var interval = new Interval(write.timeNanos(), write.timeNanos());
    if (write.kind() == Write.Kind.DELETE) {
      changes.add(new Change.Deletion(interval));
    } else if (write.kind() == Write.Kind.PURGE) {
      changes.add(new Change.Purge(interval));
    }
  }

  void recordChange(Change change) {
    changes.add(change);
  }

  /** Forgets the changes of a command that was refused. */
  void withdrawChanges(Interval interval) {
    changes.removeIf(change -> change.interval().equals(interval));
  }

  boolean hasChange(Interval interval, Predicate<Change> filter) {
    return changes.stream()
        .anyMatch(
            each -> each.interval().overlaps(interval) && isEffective(each) && filter.test(each));
  }

  void recordDamage(long timeNanos) {
    damages.add(new Interval(timeNanos));
  }

  /** Records a command that has left the object intact. */
  void recordRepair(Interval command) {
    damages.stream()
        .filter(damage -> damage.getStartNanos() < command.getStartNanos())
        .forEach(damage -> damage.closeAt(command.getEndNanos()));
  }

  void recordKeptWrite(Write write, Interval listing) {
    keptSinceNanos.put(write, listing.getStartNanos());
  }

  /** Records a command that applies salvage. Only a damaged object loses a restore. */
  void recordSalvage(Interval command) {
    for (Change change : List.copyOf(changes)) {
      if (change instanceof Change.Restore restore
          && hasChange(
              restore.interval().extendThrough(command), Change.AcceptedLoss.class::isInstance)) {
        changes.add(new Change.SalvagedRestore(command, restore));
      }
    }
  }

  void recordDiscardRequest(Write write) {
    discardedWrites.add(write);
  }

  /** Checks the read after a command that has reported the kept {@code write} as applied. */
  void checkSalvaged(Write write, Interval listing, Observation read) {
    if (!read.state().containsWork(write.workId())
        && !maySalvage(Write.Kind.DELETE, 0)
        && !isResultOfRepeatedTask(write)
        && writes.stream()
            .filter(each -> each.workId().equals(write.workId()))
            .noneMatch(
                each ->
                    mayBeRemoved(
                        each,
                        each.equals(write)
                            ? listing.extendThrough(read.interval())
                            : each.getIntervalThrough(read.interval())))) {
      throw new Violation("salvage", "%s is reported as applied, but is not in %s", write, read);
    }
  }

  void recordHeadWrite(long timeNanos) {
    headWriteNanos = timeNanos;
  }

  boolean mayBeDamaged(Interval interval) {
    return damages.stream().anyMatch(interval::overlaps);
  }

  boolean mayBeLost(Write write) {
    return hasChange(new Interval(0), change -> change.mayLose(write));
  }

  /** Whether salvage may apply a write of {@code kind} that ran at or after {@code timeNanos}. */
  boolean maySalvage(Write.Kind kind, long timeNanos) {
    return writes.stream()
        .anyMatch(each -> each.kind() == kind && each.timeNanos() >= timeNanos && mayBeLost(each));
  }

  boolean mayBeRemoved(Write write, Interval interval) {
    return hasChange(interval, change -> change.mayRemove(write))
        || maySalvage(Write.Kind.DELETE, write.timeNanos());
  }

  /** Whether someone has asked for something that leaves {@code write} neither applied nor kept. */
  boolean mayBeDiscarded(Write write) {
    // Salvage skips a write whose work has run again, also if that run was undone since.
    return isResultOfRepeatedTask(write)
        || writes.stream()
            .filter(each -> each.workId().equals(write.workId()) && each.id() >= write.id())
            .anyMatch(this::mayDiscardRun);
  }

  /** Salvage skips a lost request that its client has repeated, and so the result of its task. */
  private boolean isResultOfRepeatedTask(Write write) {
    return writes.stream()
        .filter(start -> start.kind() == Write.Kind.TASK && mayBeLost(start))
        .filter(start -> start.getFollowUpId().equals(write.workId()))
        .anyMatch(
            start ->
                writes.stream()
                    .anyMatch(
                        each -> each.workId().equals(start.workId()) && each.id() > start.id()));
  }

  private boolean mayDiscardRun(Write write) {
    var since = new Interval(keptSinceNanos.getOrDefault(write, write.timeNanos()));
    boolean mayBePurged =
        hasChange(since, Change.Purge.class::isInstance) || maySalvage(Write.Kind.PURGE, 0);
    return hasChange(since, each -> !(each instanceof Change.DiskLoss) && each.mayRemove(write))
        || maySalvage(Write.Kind.DELETE, write.timeNanos())
        || hasUnfinishedSelfDeletion(write.timeNanos(), since)
        || discardedWrites.contains(write)
        || (mayBePurged && mayBeLost(write));
  }

  /** An object that deletes itself erases its salvage only once its outbox is empty. */
  private boolean hasUnfinishedSelfDeletion(long minTimeNanos, Interval interval) {
    return writes.stream()
        .filter(each -> each.kind() == Write.Kind.DELETE && each.timeNanos() >= minTimeNanos)
        .anyMatch(
            deletion -> streamErasuresBefore(deletion.getMarker(), interval).findAny().isEmpty());
  }

  private Stream<Erasure> streamErasuresBefore(String value, Interval interval) {
    return erasures.stream()
        .filter(erasure -> erasure.interval.precedes(interval) && erasure.values.contains(value));
  }

  /** Records a finished deletion, which covers every write that ran before {@code interval}. */
  void recordDeletion(Interval interval) {
    recordErasure(
        interval,
        writes.stream()
            .filter(write -> write.timeNanos() <= interval.getStartNanos())
            .flatMap(write -> Stream.of(write.getMarker(), write.getSecret())));
  }

  /** Records a finished purge before {@code start}. The read {@code next} has followed it. */
  void recordPurge(Interval interval, Observation start, Observation next) {
    Interval between = start.interval().extendThrough(next.interval());
    if (hasChange(between, change -> !(change instanceof Change.Purge))) {
      return;
    }
    // An epoch is the time of its activation, so these writes are from earlier epochs.
    long epochNanos = (start.position().epoch() - World.START_WALL_MILLIS - 1000) * 1_000_000;
    Stream<String> removedValues =
        writes.stream()
            .filter(write -> write.timeNanos() < epochNanos && !next.state().contains(write))
            .flatMap(write -> Stream.of(write.getMarker(), write.getSecret()));
    Stream<String> overwrittenValues =
        start.state().writes().stream()
            .filter(write -> !write.equals(start.state().secretWrite()))
            .map(Write::getSecret);
    recordErasure(interval, Stream.concat(removedValues, overwrittenValues));
  }

  private void recordErasure(Interval interval, Stream<String> values) {
    erasures.add(new Erasure(interval, values.collect(Collectors.toSet())));
  }

  /** Whether {@code value} was erased before {@code interval}, and no earlier copy was put back. */
  boolean isErased(String value, Interval interval) {
    return streamErasuresBefore(value, interval)
        .anyMatch(
            erasure ->
                !hasChange(
                    erasure.interval.extendThrough(interval),
                    change ->
                        change instanceof Change.Creation(Interval _, Cut cut)
                            && cut.interval().getEndNanos() < interval.getEndNanos()
                            && uploadNanosByValue.getOrDefault(value, Long.MAX_VALUE)
                                <= cut.interval().getEndNanos()
                            && !isErased(value, cut.interval())));
  }

  /** Checks a client's read, which also shows that the object is neither damaged nor deleting. */
  void checkRead(Observation read) {
    checkObservation(read);
    if (headWriteNanos < read.interval().getStartNanos()) {
      damages.stream()
          .filter(damage -> damages.getLast().getStartNanos() < headWriteNanos)
          .forEach(damage -> damage.closeAt(read.interval().getEndNanos()));
    }
    confirmations.forEach(
        (write, confirmation) -> {
          if (write.kind() == Write.Kind.DELETE
              && confirmation.precedes(read.interval())
              && finishedDeletions.add(write)
              && !mayBeLost(write)) {
            recordDeletion(write.getIntervalThrough(read.interval()));
          }
        });
    if (read.state().isDeleting()) {
      throw new Violation("erased", "%s answers %s after its deletion: %s", id, read, read.state());
    }
  }

  void checkObservation(Observation observation) {
    log.print("%s: %s has %s", id, observation, observation.state());
    checkPosition(observation);
    checkContent(observation);
    observations.reversed().stream()
        .filter(earlier -> earlier.interval().precedes(observation.interval()))
        .limit(COMPARED_OBSERVATION_COUNT)
        .forEach(
            earlier -> {
              checkNothingIsMissing(earlier, observation);
              checkNothingReturns(earlier, observation);
            });
    observations.add(observation);
  }

  /** Checks the read after a creation that has succeeded, or has found its work already done. */
  void checkCreation(State created, Interval command, Observation read) {
    Interval firstAttempt =
        changes.stream()
            .filter(
                each ->
                    each instanceof Change.Creation(Interval _, Cut cut)
                        && cut.getLine(id).state().equals(created))
            .findFirst()
            .orElseThrow()
            .interval();
    checkNothingIsMissing(
        new Observation("the creation", created, null, firstAttempt.extendThrough(command)), read);
  }

  /**
   * Checks that {@code cut} has the object as it was, if only operators have erased it, and after
   * {@code holdNanos}.
   */
  void checkHeldState(Observation cut, long holdNanos) {
    Observation earlier =
        observations.reversed().stream()
            .filter(each -> each.interval().precedes(cut.interval()))
            .findFirst()
            .orElse(null);
    if (earlier == null || earlier.state().isDeleting() || maySalvage(Write.Kind.DELETE, 0)) {
      return;
    }
    Interval between = earlier.interval().extendThrough(cut.interval());
    boolean hasOtherCause =
        mayBeDamaged(between)
            || hasChange(
                between,
                change ->
                    !(change instanceof Change.Purge)
                        && !(change instanceof Change.Deletion
                            && change.interval().getStartNanos() > holdNanos))
            || writes.stream()
                .anyMatch(
                    write ->
                        write.isSelfDeletion() && write.timeNanos() >= between.getStartNanos());
    if (hasOtherCause) {
      return;
    } else if (cut.state().isDeleting()
        || !cut.state().writes().containsAll(earlier.state().writes())) {
      throw new Violation(
          "cut",
          "%s has %s of %s, which was %s before its deletion",
          cut,
          cut.state(),
          id,
          earlier.state());
    } else if (hasChange(between, Change.Deletion.class::isInstance)) {
      log.countPath("cut_beside_deletion");
    }
  }

  private void checkNothingIsMissing(Observation earlier, Observation later) {
    Interval between = earlier.interval().extendThrough(later.interval());
    for (Write write : earlier.state().writes()) {
      if (!later.state().contains(write)
          && !earlier.state().isDeleting()
          && !mayBeRemoved(write, between)) {
        throw new Violation(
            mayBeDamaged(between) ? "damaged" : "durable",
            "%s is in %s, but not in %s",
            write,
            earlier,
            later);
      }
    }
  }

  /** Checks a read that has presented the position of {@code earlier}, and was not refused. */
  void checkContinuation(Observation earlier, Observation later) {
    Interval between = earlier.interval().extendThrough(later.interval());
    for (Write write : earlier.state().writes()) {
      if (!later.state().contains(write)
          && !hasChange(
              between,
              each ->
                  (each instanceof Change.Restore || each instanceof Change.SalvagedRestore)
                      && each.mayRemove(write))) {
        throw new Violation("divergence", "%s continues %s without %s", later, earlier, write);
      }
    }
  }

  /** Checks that the position of {@code earlier} may have left the history. */
  void checkDivergence(Observation earlier, Interval request) {
    if (!earlier.state().isDeleting()
        && !maySalvage(Write.Kind.DELETE, 0)
        && !hasChange(
            earlier.interval().extendThrough(request),
            each ->
                (each instanceof Change.Deletion
                    || each instanceof Change.DiskLoss
                    || each instanceof Change.AcceptedLoss))) {
      throw new Violation("divergence", "%s has diverged from %s without a cause", id, earlier);
    }
  }

  private void checkNothingReturns(Observation earlier, Observation later) {
    Interval between = earlier.interval().extendThrough(later.interval());
    for (Write write : later.state().writes()) {
      if (!earlier.state().contains(write)
          && confirmations.get(write).precedes(earlier.interval())
          && !hasChange(between, change -> change.mayAdd(write))
          && !mayBeKeptAgain(write, between)
          && !mayAwaitSalvage(write, earlier.interval())) {
        throw new Violation(
            "once", "%s was removed before %s, and is back in %s", write, earlier, later);
      }
    }
  }

  /** A creation from a cut that precedes the salvage of {@code write} leaves it to be applied. */
  private boolean mayBeKeptAgain(Write write, Interval interval) {
    return hasChange(
        interval,
        change ->
            change instanceof Change.Creation(Interval _, Cut cut)
                && mayAwaitSalvage(write, cut.interval()));
  }

  /**
   * Whether {@code write} was not observed between its loss, or a creation, and {@code interval}.
   */
  private boolean mayAwaitSalvage(Write write, Interval interval) {
    return mayBeLost(write)
        && hasChange(
            new Interval(0, interval.getEndNanos()),
            loss ->
                (loss.mayLose(write) || loss instanceof Change.Creation)
                    && observations.stream()
                        .filter(each -> loss.interval().precedes(each.interval()))
                        .filter(each -> each.interval().precedes(interval))
                        .noneMatch(each -> each.state().contains(write)));
  }

  private void checkPosition(Observation observation) {
    if (observation.position() != null) {
      Observation first = observationsByPosition.putIfAbsent(observation.position(), observation);
      if (first != null && !first.state().equals(observation.state())) {
        throw new Violation(
            "position",
            "%s has %s in %s, and %s in %s",
            id,
            first.state(),
            first,
            observation.state(),
            observation);
      }
    }
  }

  private void checkContent(Observation observation) {
    for (Write write : observation.state().writes()) {
      if (!write.objectId().equals(id)) {
        throw new Violation("position", "%s of %s has %s", observation, id, write);
      } else if (isErased(write.getMarker(), observation.interval())) {
        throw new Violation("erased", "the erased %s is back in %s", write, observation);
      } else if (!confirmations.containsKey(write)) {
        confirmations.keySet().stream()
            .filter(other -> other.workId().equals(write.workId()))
            .forEach(other -> checkRepetition(other, write));
        confirmations.put(write, observation.interval());
      }
    }
  }

  /** Work runs again only if the object has gone back to a state that does not record it. */
  private void checkRepetition(Write first, Write second) {
    if (first.id() > second.id()) {
      checkRepetition(/* first= */ second, /* second= */ first);
    } else if (mayBeLost(first)
        || hasChange(
            new Interval(first.timeNanos(), second.timeNanos()),
            change -> change instanceof Change.Creation && !change.mayAdd(first))) {
      log.countPath("work_repeated_after_rewind");
    } else {
      throw new Violation("once", "both %s and %s were applied", first, second);
    }
  }

  /** A command accepts a loss only if the object is damaged. */
  private boolean isEffective(Change change) {
    return !(change instanceof Change.AcceptedLoss) || mayBeDamaged(change.interval());
  }
}
