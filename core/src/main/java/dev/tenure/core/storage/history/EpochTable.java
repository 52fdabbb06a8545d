package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first position of each of the latest epochs that have writes (R15). Positions before the
 * table are resolved through the history's index instead, so the table stays bounded.
 */
public record EpochTable(List<Position> firstPositions) {
  public static final EpochTable EMPTY = new EpochTable(List.of());

  /** Returns the table with {@code first} as the start of its epoch, unless it has that epoch. */
  public EpochTable add(Position first, int maxEpochCount) {
    if (!firstPositions.isEmpty() && firstPositions.getLast().epoch() == first.epoch()) {
      return this;
    }
    var positions = new ArrayList<>(firstPositions);
    positions.add(first);
    int startIndex = Math.max(0, positions.size() - maxEpochCount);
    return new EpochTable(List.copyOf(positions.subList(startIndex, positions.size())));
  }

  /** Adds {@code epoch} as the one after {@code last}, whose own start the table may lack. */
  EpochTable addSuccessor(Position last, long epoch) {
    EpochTable table = last.sequence() == 0 ? this : add(last, Integer.MAX_VALUE);
    return table.add(new Position(epoch, last.sequence() + 1), Integer.MAX_VALUE);
  }

  /**
   * Returns the last write that is not after {@code position} in epoch or in sequence, in a history
   * that ends at {@code lastSequence}; or null if that write is older than the table.
   */
  public @Nullable Position findSurvivingPosition(Position position, long lastSequence) {
    long sequence = Math.min(position.sequence(), lastSequence);
    for (Position first : firstPositions.reversed()) {
      if (first.sequence() <= sequence && first.epoch() <= position.epoch()) {
        return new Position(first.epoch(), sequence);
      }
      sequence = Math.min(sequence, first.sequence() - 1);
    }
    return sequence == 0 ? Position.START : null;
  }

  /** Whether the table would list {@code epoch} if the history had a write of it. */
  boolean coversEpoch(long epoch) {
    return !firstPositions.isEmpty() && firstPositions.getFirst().epoch() <= epoch;
  }

  public EpochTable truncateAfter(long sequence) {
    return new EpochTable(
        firstPositions.stream().filter(first -> first.sequence() <= sequence).toList());
  }

  public void write(ByteWriter writer) {
    Fields.writeList(writer, firstPositions, (position, target) -> target.writePosition(position));
  }

  public static EpochTable read(ByteReader reader) {
    List<Position> positions = Fields.readList(reader, ByteReader::readPosition);
    Position previous = Position.START;
    for (Position position : positions) {
      if (position.epoch() <= previous.epoch() || position.sequence() <= previous.sequence()) {
        throw new MalformedDataException(
            "epoch table does not ascend: %s follows %s".formatted(position, previous));
      }
      previous = position;
    }
    return new EpochTable(positions);
  }
}
