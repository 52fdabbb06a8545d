package dev.tenure.simulation.check;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * A request for one write, as clients, alarms and outboxes send it to the simulated application.
 *
 * @param origin names a sequence of commands that must apply once each and in order
 * @param previousNumber the origin's last earlier command that is not refused, or 0
 * @param argument the alarm's delay in milliseconds, or the index of the outbox target
 */
public record Command(
    String origin, long number, long previousNumber, Kind kind, int argument, int paddingBytes) {
  public static final String OUTBOX_ORIGIN_PREFIX = "outbox-";

  public enum Kind {
    WRITE,
    /** Writes, and then throws. */
    REFUSE,
    /** Writes, and sets an alarm that writes. */
    SET_ALARM,
    /** Writes, and sends a write to another object through the outbox. */
    SEND
  }

  public static Command createWrite(String origin, long number) {
    return new Command(origin, number, number - 1, Kind.WRITE, 0, 0);
  }

  public byte[] encode() {
    var writer = new ByteWriter().writeString(origin).writeVarint(number);
    writer.writeVarint(previousNumber).writeString(kind.name());
    return writer.writeInt(argument).writeInt(paddingBytes).toByteArray();
  }

  public static Command decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    return new Command(
        reader.readString(),
        reader.readVarint(),
        reader.readVarint(),
        Kind.valueOf(reader.readString()),
        reader.readInt(),
        reader.readInt());
  }

  @Override
  public String toString() {
    return origin + "#" + number;
  }
}
