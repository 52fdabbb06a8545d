package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;

/**
 * The start of a snapshot part.
 *
 * @param baseSequence the sequence of the state that a delta applies to; 0 in a full snapshot
 */
public record PartHeader(StateView.Header state, long index, long partCount, long baseSequence) {
  void write(ByteWriter writer) {
    writer.writeByte(FormatVersion.BASELINE).writePosition(state.position());
    writer.writeVarint(state.timeMillis()).writeVarint(state.schemaVersion());
    writer.writeVarint(state.clockMillis()).writeVarint(index).writeVarint(partCount);
    writer.writeVarint(baseSequence);
  }

  /** Reads the fields that follow {@code formatVersion}. */
  public static PartHeader read(ByteReader reader, int formatVersion) {
    return new PartHeader(
        new StateView.Header(
            reader.readPosition(),
            reader.readVarint(),
            WriteRecord.readSchemaVersion(reader),
            reader.readVarint()),
        reader.readVarint(),
        reader.readVarint(),
        formatVersion >= 2 ? reader.readVarint() : 0);
  }

  public Position getPosition() {
    return state.position();
  }

  public long getTimeMillis() {
    return state.timeMillis();
  }

  boolean isLast() {
    return index + 1 == partCount;
  }

  /** Whether {@code next} is the next part of this snapshot, or the first of a delta to it. */
  boolean isFollowedBy(PartHeader next) {
    return isLast()
        ? next.index == 0 && next.partCount > 0 && next.baseSequence == state.position().sequence()
        : next.equals(new PartHeader(state, index + 1, partCount, baseSequence));
  }

  @Override
  public String toString() {
    return "part %d of %d at position %s with baseSequence=%d"
        .formatted(index, partCount, state.position(), baseSequence);
  }
}
