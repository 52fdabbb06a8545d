package dev.tenure.simulation.check;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * A request for one write, as clients, alarms and outboxes send it to the simulated application.
 *
 * @param origin names a sequence of commands that must apply once each and in order
 * @param number rises within the origin
 * @param argument the alarm's delay in milliseconds, or the index of the target object
 */
public record Command(String origin, long number, Kind kind, int argument, int paddingBytes) {

  public enum Kind {
    WRITE,
    /** Writes, and then throws. */
    REFUSE,
    /** Writes, and sets an alarm that writes. */
    SET_ALARM,
    /** Writes, and sends a write to another object through the outbox. */
    SEND,
    /** Writes, calls another object that writes, and writes again when it has the reply. */
    CALL,
    /** Writes, and starts a task whose result writes. */
    START_TASK,
    /** Writes, and deletes the object. */
    DELETE
  }

  public static Command createWrite(String origin, long number) {
    return new Command(origin, number, Kind.WRITE, 0, 0);
  }

  public byte[] encode() {
    var writer = new ByteWriter().writeString(origin).writeVarint(number);
    writer.writeString(kind.name());
    return writer.writeInt(argument).writeInt(paddingBytes).toByteArray();
  }

  public static Command decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    return new Command(
        reader.readString(),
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
