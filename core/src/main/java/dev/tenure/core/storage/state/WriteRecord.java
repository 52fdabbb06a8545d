package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.util.List;

/**
 * One transaction of one object. The stored form is position, format version, time, principal,
 * schema version and operations; the journal, segment or chunk around it holds the checksum.
 *
 * @param timeMillis the owner's wall clock, which can go backwards between records
 */
public record WriteRecord(
    Position position,
    long timeMillis,
    String principal,
    int schemaVersion,
    List<Operation> operations) {

  public WriteRecord withOperations(List<Operation> newOperations) {
    return new WriteRecord(position, timeMillis, principal, schemaVersion, newOperations);
  }

  /** Encodes into a new array. A caller on the write path reuses a writer with {@link #write}. */
  public byte[] encode() {
    var writer = new ByteWriter(384);
    write(writer);
    return writer.toByteArray();
  }

  public void write(ByteWriter writer) {
    writer.writePosition(position).writeByte(getFormatVersion()).writeVarint(timeMillis);
    writer.writeString(principal).writeVarint(schemaVersion).writeVarint(operations.size());
    for (int index = 0; index < operations.size(); index++) {
      OperationCodec.write(operations.get(index), writer);
    }
  }

  /** Returns the lowest stored format that can hold this record. */
  public int getFormatVersion() {
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof Operation.ClientMessage message
          && StoredReplies.keepsFlag(message.outcome())) {
        return FormatVersion.ERASABLE_OUTCOME;
      } else if (operations.get(index) instanceof Operation.IdempotentRequest request
          && StoredResponses.keepsStatus(request.response())) {
        return FormatVersion.ERASABLE_OUTCOME;
      }
    }
    return operations.size() == 1 && operations.getFirst() instanceof Operation.EraseReplies
        ? FormatVersion.REPLY_ERASURE
        : FormatVersion.BASELINE;
  }

  /** Decodes exactly one record, or throws {@link MalformedDataException}. */
  public static WriteRecord decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    WriteRecord record = read(reader);
    reader.expectEnd();
    return record;
  }

  public static WriteRecord read(ByteReader reader) {
    Position position = reader.readPosition();
    FormatVersion.requireReadable(reader.readByte());
    long timeMillis = reader.readVarint();
    String principal = reader.readString();
    int schemaVersion = readSchemaVersion(reader);
    int operationCount = reader.readLength();
    var operations = new OperationList();
    for (int index = 0; index < operationCount; index++) {
      operations.add(OperationCodec.read(reader));
    }
    return new WriteRecord(position, timeMillis, principal, schemaVersion, operations);
  }

  /** Returns the position of an encoded record without decoding its operations. */
  public static Position peekPosition(byte[] encoded) {
    return new ByteReader(encoded).readPosition();
  }

  /** Reads only the position and the time of an encoded record. */
  public static Stamp peekStamp(byte[] encoded) {
    return readStamp(new ByteReader(encoded));
  }

  /** Like {@link #peekStamp}, and leaves {@code reader} inside the record. */
  public static Stamp readStamp(ByteReader reader) {
    Position position = reader.readPosition();
    reader.skip(1);
    return new Stamp(position, reader.readVarint());
  }

  public Stamp toStamp() {
    return new Stamp(position, timeMillis);
  }

  /** What decides whether an erasure covers a write. */
  public record Stamp(Position position, long timeMillis) {}

  static int readSchemaVersion(ByteReader reader) {
    long schemaVersion = reader.readVarint();
    if (schemaVersion > Integer.MAX_VALUE) {
      throw new MalformedDataException("schema version " + schemaVersion + " is out of range");
    }
    return (int) schemaVersion;
  }
}
