package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** The positions from {@code first} through {@code last}, by epoch and then by sequence. */
public record PositionRange(Position first, Position last) {
  private static final String SEPARATOR = "-";

  /** Parses {@code POSITION} or {@code FIRST-LAST}, or throws {@link IllegalArgumentException}. */
  public static PositionRange parse(String text) {
    List<Position> ends = Stream.of(text.split(SEPARATOR, 2)).map(Position::parse).toList();
    if (Positions.WRITE_ORDER.compare(ends.getFirst(), ends.getLast()) > 0) {
      throw new IllegalArgumentException("expected FIRST-LAST in ascending order, got: " + text);
    }
    return new PositionRange(ends.getFirst(), ends.getLast());
  }

  /** Whether one of {@code ranges} contains {@code position}. No range at all selects every one. */
  public static boolean isSelected(List<PositionRange> ranges, Position position) {
    return ranges.isEmpty() || ranges.stream().anyMatch(range -> range.containsPosition(position));
  }

  public static PositionRange read(ByteReader reader) {
    return new PositionRange(reader.readPosition(), reader.readPosition());
  }

  public void write(ByteWriter writer) {
    writer.writePosition(first).writePosition(last);
  }

  public boolean containsPosition(Position position) {
    return Positions.WRITE_ORDER.compare(first, position) <= 0
        && Positions.WRITE_ORDER.compare(position, last) <= 0;
  }

  @Override
  public String toString() {
    return first.equals(last) ? first.toString() : first + SEPARATOR + last;
  }
}
