package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.util.List;

/** An operation that the host itself runs on an object's owner. */
public sealed interface ObjectCommand {
  /**
   * Appends the state at {@code point} as new writes. Only if {@code isForced} may it replace a
   * restore whose {@code onRestore} has not committed.
   */
  record Restore(HistoryPoint point, boolean isForced) implements ObjectCommand {
    public Restore(HistoryPoint point) {
      this(point, false);
    }
  }

  /** Deletes the object at once, without its application. */
  record Delete() implements ObjectCommand {}

  /** Deletes the object after its owner has run {@code onDelete}, and finished its outbox. */
  record RequestDeletion() implements ObjectCommand {}

  /** Makes the history start with the state at {@code point}. */
  record Purge(HistoryPoint point) implements ObjectCommand {}

  /** Passes encoded salvaged records to the application (R11). */
  record DeliverSalvage(List<byte[]> records) implements ObjectCommand {}

  /**
   * Applies the salvaged records that the object kept. Only if {@code isForced} may they overwrite
   * newer writes.
   *
   * @param selection empty for all of them
   */
  record ApplySalvage(boolean isForced, List<PositionRange> selection) implements ObjectCommand {
    public ApplySalvage(boolean isForced) {
      this(isForced, List.of());
    }
  }

  /** Gives up the claim of an object without sockets, so that a recovery can replace its head. */
  record Release() implements ObjectCommand {}

  sealed interface Result {}

  /** {@code position} is the end of the object's history after the command. */
  record Done(Position position) implements Result {}

  record Failed(HostError error) implements Result {}

  default void write(ByteWriter writer) {
    switch (this) {
      case Restore(HistoryPoint point, boolean isForced) ->
          point.write(writer.writeByte(isForced ? 8 : 0));
      case Purge(HistoryPoint point) -> point.write(writer.writeByte(1));
      case Delete _ -> writer.writeByte(2);
      case DeliverSalvage(List<byte[]> records) ->
          Fields.writeList(
              writer.writeByte(3), records, (record, target) -> target.writeBytes(record));
      case ApplySalvage(boolean isForced, var selection) when selection.isEmpty() ->
          writer.writeByte(4).writeBoolean(isForced);
      // A node that ignored a trailing selection would apply every write.
      case ApplySalvage(boolean isForced, var selection) ->
          Fields.writeList(
              writer.writeByte(6).writeBoolean(isForced), selection, PositionRange::write);
      case RequestDeletion _ -> writer.writeByte(5);
      case Release _ -> writer.writeByte(7);
    }
  }

  static ObjectCommand read(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Restore(HistoryPoint.read(reader));
      case 1 -> new Purge(HistoryPoint.read(reader));
      case 2 -> new Delete();
      case 3 -> new DeliverSalvage(Fields.readList(reader, ByteReader::readBytes));
      // Peer protocol 3 neither writes nor reads the field.
      case 4 -> new ApplySalvage(reader.readBoolean());
      case 5 -> new RequestDeletion();
      case 6 ->
          new ApplySalvage(reader.readBoolean(), Fields.readList(reader, PositionRange::read));
      case 7 -> new Release();
      case 8 -> new Restore(HistoryPoint.read(reader), true);
      default -> throw new MalformedDataException("unknown object command tag " + tag);
    };
  }

  /** Returns how many of {@code records} fit in one command; at least one if there is any. */
  static int countFittingRecords(List<byte[]> records) {
    int count = 0;
    for (long byteCount = 0; count < records.size() && byteCount < 8 << 20; count++) {
      byteCount += records.get(count).length + Integer.BYTES;
    }
    return count;
  }
}
