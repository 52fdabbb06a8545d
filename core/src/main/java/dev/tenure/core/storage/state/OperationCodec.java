package dev.tenure.core.storage.state;

import dev.tenure.core.storage.state.Operation.AddOutboxEntry;
import dev.tenure.core.storage.state.Operation.Append;
import dev.tenure.core.storage.state.Operation.ClientMessage;
import dev.tenure.core.storage.state.Operation.Delete;
import dev.tenure.core.storage.state.Operation.DeleteAlarm;
import dev.tenure.core.storage.state.Operation.DeleteRange;
import dev.tenure.core.storage.state.Operation.IdempotentRequest;
import dev.tenure.core.storage.state.Operation.Put;
import dev.tenure.core.storage.state.Operation.RemoveOutboxEntry;
import dev.tenure.core.storage.state.Operation.SetAlarm;
import dev.tenure.core.storage.state.Operation.SystemDelete;
import dev.tenure.core.storage.state.Operation.SystemPut;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;

/** The stored form of an {@link Operation}: a tag byte, then its fields in declaration order. */
final class OperationCodec {
  private static final int PUT = 1;
  private static final int APPEND = 2;
  private static final int DELETE = 3;
  private static final int DELETE_RANGE = 4;
  private static final int SET_ALARM = 5;
  private static final int DELETE_ALARM = 6;
  private static final int ADD_OUTBOX_ENTRY = 7;
  private static final int REMOVE_OUTBOX_ENTRY = 8;
  private static final int CLIENT_MESSAGE = 9;
  private static final int IDEMPOTENT_REQUEST = 10;
  private static final int SYSTEM_PUT = 11;
  private static final int SYSTEM_DELETE = 12;
  private static final int EXPIRED_REQUEST_PARTITION = 13;
  private static final int OVERWRITE = 14;
  private static final int ERASE_REPLIES = 15;

  private OperationCodec() {}

  static void write(Operation operation, ByteWriter writer) {
    switch (operation) {
      case Put put -> writer.writeByte(PUT).writeString(put.key()).writeBytes(put.value());
      case ClientMessage message -> {
        writer.writeByte(CLIENT_MESSAGE).writeString(message.clientId());
        writer.writeVarint(message.number()).writeVarint(message.confirmedThrough());
        writer.writeBytes(message.outcome());
      }
      case Append append ->
          writer.writeByte(APPEND).writeString(append.key()).writeBytes(append.suffix());
      case Operation.Overwrite(String key, long offset, byte[] bytes) ->
          writer.writeByte(OVERWRITE).writeString(key).writeVarint(offset).writeBytes(bytes);
      case Delete delete -> writer.writeByte(DELETE).writeString(delete.key());
      case DeleteRange(String startKey, String endKey) -> {
        writer.writeByte(DELETE_RANGE).writeString(startKey).writeBoolean(endKey != null);
        if (endKey != null) {
          writer.writeString(endKey);
        }
      }
      case SetAlarm(String name, long timeMillis, byte[] payload) ->
          writer.writeByte(SET_ALARM).writeString(name).writeVarint(timeMillis).writeBytes(payload);
      case DeleteAlarm(String name) -> writer.writeByte(DELETE_ALARM).writeString(name);
      case AddOutboxEntry(long id, byte[] payload) ->
          writer.writeByte(ADD_OUTBOX_ENTRY).writeVarint(id).writeBytes(payload);
      case RemoveOutboxEntry(long id) -> writer.writeByte(REMOVE_OUTBOX_ENTRY).writeVarint(id);
      case IdempotentRequest(String key, byte[] response) ->
          writer.writeByte(IDEMPOTENT_REQUEST).writeString(key).writeBytes(response);
      case SystemPut(String key, byte[] value) ->
          writer.writeByte(SYSTEM_PUT).writeString(key).writeBytes(value);
      case SystemDelete(String key) -> writer.writeByte(SYSTEM_DELETE).writeString(key);
      case Operation.EraseReplies(long throughSequence) ->
          writer.writeByte(ERASE_REPLIES).writeVarint(throughSequence);
      case Operation.ExpiredRequestPartition(byte partition, byte[] fingerprints) ->
          writer.writeByte(EXPIRED_REQUEST_PARTITION).writeByte(partition).writeBytes(fingerprints);
    }
  }

  static Operation read(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case PUT -> new Put(reader.readString(), reader.readBytes());
      case APPEND -> new Append(reader.readString(), reader.readBytes());
      case OVERWRITE ->
          new Operation.Overwrite(reader.readString(), reader.readVarint(), reader.readBytes());
      case DELETE -> new Delete(reader.readString());
      case DELETE_RANGE ->
          new DeleteRange(reader.readString(), reader.readBoolean() ? reader.readString() : null);
      case SET_ALARM -> new SetAlarm(reader.readString(), reader.readVarint(), reader.readBytes());
      case DELETE_ALARM -> new DeleteAlarm(reader.readString());
      case ADD_OUTBOX_ENTRY -> new AddOutboxEntry(reader.readVarint(), reader.readBytes());
      case REMOVE_OUTBOX_ENTRY -> new RemoveOutboxEntry(reader.readVarint());
      case CLIENT_MESSAGE ->
          new ClientMessage(
              reader.readString(), reader.readVarint(), reader.readVarint(), reader.readBytes());
      case IDEMPOTENT_REQUEST -> new IdempotentRequest(reader.readString(), reader.readBytes());
      case SYSTEM_PUT -> new SystemPut(reader.readString(), reader.readBytes());
      case SYSTEM_DELETE -> new SystemDelete(reader.readString());
      case ERASE_REPLIES -> new Operation.EraseReplies(reader.readVarint());
      case EXPIRED_REQUEST_PARTITION ->
          new Operation.ExpiredRequestPartition((byte) reader.readByte(), reader.readBytes());
      default -> throw new MalformedDataException("unknown operation tag " + tag);
    };
  }
}
