package dev.tenure.core.log;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** A segment boundary: the segments in the slots below {@code slot} end at {@code offset}. */
public record LogPoint(long offset, long slot) {
  public static final LogPoint START = new LogPoint(0, 0);

  public LogPoint max(LogPoint other) {
    return other.slot > slot ? other : this;
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(offset).writeVarint(slot);
  }

  public static LogPoint read(ByteReader reader) {
    return new LogPoint(reader.readVarint(), reader.readVarint());
  }
}
