package dev.tenure.cli.model;

import java.util.Set;

/** Something other than a handler that may have changed an object during its interval. */
sealed interface Change {
  Interval interval();

  record Deletion(Interval interval) implements Change {}

  record Restore(Interval interval, State target) implements Change {}

  /** Salvage of the records of a lost {@code restore}, which touch no key of a later write. */
  record SalvagedRestore(Interval interval, Restore restore) implements Change {}

  /** It changes no state, but erases salvaged writes. */
  record Purge(Interval interval) implements Change {}

  /** An import, or a recovery from a backup. Neither replaces a healthy object that has writes. */
  record Creation(Interval interval, Cut cut) implements Change {}

  /** The loss of all disks, which held {@code writes} that were not in the bucket yet. */
  record DiskLoss(Interval interval, Set<Write> writes) implements Change {}

  /** A command by which the operator gives up what a damaged object has lost. */
  record AcceptedLoss(Interval interval) implements Change {}

  default boolean mayRemove(Write write) {
    return switch (this) {
      case Deletion _ -> true;
      case Restore restore -> !restore.target.contains(write);
      case SalvagedRestore(Interval _, Restore restore) ->
          restore.mayRemove(write) && write.timeNanos() <= restore.interval.getEndNanos();
      case Purge _, Creation _ -> false;
      case DiskLoss _, AcceptedLoss _ -> mayLose(write);
    };
  }

  /** Whether {@code write} may leave the history, and so return by salvage. */
  default boolean mayLose(Write write) {
    return switch (this) {
      case DiskLoss loss -> loss.writes.contains(write);
      case AcceptedLoss loss -> write.timeNanos() <= loss.interval.getEndNanos();
      case Deletion _, Restore _, SalvagedRestore _, Purge _, Creation _ -> false;
    };
  }

  default boolean mayAdd(Write write) {
    return switch (this) {
      case Restore restore -> restore.target.contains(write);
      case SalvagedRestore salvaged -> salvaged.restore.mayAdd(write);
      case Creation creation -> creation.cut.getLine(write.objectId()).state().contains(write);
      // The lost part of the history may hold the restore that undid the write.
      case AcceptedLoss _ -> true;
      case Deletion _, Purge _, DiskLoss _ -> false;
    };
  }
}
