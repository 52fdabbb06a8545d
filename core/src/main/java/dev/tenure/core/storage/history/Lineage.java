package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells what has become of the write at a position: from the epoch table, and from the deletion and
 * the losses that a head declares (R15, R18). It reads nothing.
 *
 * @param last the end of the history, which may follow {@code manifest} with records of one epoch
 */
public record Lineage(Manifest manifest, Position last, Claim claim) {
  public enum Status {
    /** The history has the write, or the position has sequence 0 and names none. */
    PRESENT,
    /** A deletion has removed the write, or it precedes an import or the cluster. */
    ERASED,
    /** A {@link LossEntry} covers it. */
    DECLARED_LOST,
    /** The history lacks it, and nothing explains that. */
    LOST,
    /** It is older than the epoch table, so only the records can show it. */
    UNKNOWN;

    public boolean isExplainedAbsence() {
      return this == ERASED || this == DECLARED_LOST;
    }
  }

  public Status classifyPosition(Position position) {
    Position surviving = findSurvivingPosition(position);
    if (position.sequence() == 0 || position.equals(surviving)) {
      return Status.PRESENT;
    } else if (position.epoch() <= claim.baseEpoch()) {
      return Status.ERASED;
    } else if (claim.losses().stream().anyMatch(loss -> loss.covers(position))) {
      return Status.DECLARED_LOST;
    }
    // A write that is older than the table has none of the table's epochs.
    return surviving != null || manifest.epochs().coversEpoch(position.epoch())
        ? Status.LOST
        : Status.UNKNOWN;
  }

  public boolean hasLost(Position position) {
    return classifyPosition(position) == Status.LOST;
  }

  /**
   * Returns the last write that is not after {@code position} in epoch or in sequence, or null if
   * that is older than the epoch table.
   */
  public @Nullable Position findSurvivingPosition(Position position) {
    long checkpointedSequence = manifest.getLast().sequence();
    long sequence = Math.min(position.sequence(), last.sequence());
    if (sequence > checkpointedSequence && position.epoch() >= last.epoch()) {
      return new Position(last.epoch(), sequence);
    }
    return manifest.epochs().findSurvivingPosition(position, checkpointedSequence);
  }

  /** Returns the last write that the table shows before the {@code lost} one, or the start. */
  public Position findForkPosition(Position lost) {
    return Objects.requireNonNullElse(findSurvivingPosition(lost), Position.START);
  }

  /**
   * Like {@link #findSurvivingPosition}, for a client's position that is also older than the
   * retained records. Only a deletion or a declared loss is known to have removed it.
   */
  public Position judgeExpiredPosition(Position position) {
    return classifyPosition(position) == Status.ERASED
        ? Position.START
        : claim.losses().stream()
            .filter(loss -> loss.covers(position))
            .map(LossEntry::survivingPosition)
            .findFirst()
            .orElse(position);
  }

  /**
   * The same for a salvaged write, which counts as missing unless the start of the history or a
   * loss entry still names a later write of its epoch.
   */
  Position judgeExpiredSalvage(Position position) {
    return Stream.concat(
            Stream.of(manifest.getStart().position())
                .filter(start -> start.epoch() == position.epoch()),
            claim.losses().stream()
                .filter(
                    loss ->
                        loss.covers(position)
                            || loss.survivingPosition().epoch() == position.epoch())
                .map(LossEntry::survivingPosition))
        .max(Positions.WRITE_ORDER)
        .orElse(Position.START);
  }

  /**
   * Whether a client's {@code position}, which is not in the history, can be a write that was lost
   * without a declaration: by a takeover, or with a head that the bucket lost, whose epochs this
   * history has no write of. An owner that releases its object loses nothing.
   */
  public boolean isUndeclaredLoss(Position position, Position survivingPosition) {
    return (claim.takeovers().count() > 0 || position.epoch() > survivingPosition.epoch())
        && position.epoch() < claim.epoch()
        && position.sequence() > survivingPosition.sequence()
        && !classifyPosition(position).isExplainedAbsence();
  }
}
