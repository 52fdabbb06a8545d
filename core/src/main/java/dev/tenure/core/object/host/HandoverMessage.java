package dev.tenure.core.object.host;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a handover, in the order in which they are sent. Each is answered with the id that
 * the target has drawn for the offer, or with {@link #DECLINED}.
 */
sealed interface HandoverMessage {
  long DECLINED = 0;

  record Offer(ObjectId id, int schemaVersion, long stateBytes, long load, boolean isForBalance)
      implements HandoverMessage {}

  record Part(ObjectId id, long offerId, byte[] encoded) implements HandoverMessage {}

  /**
   * The sender has written {@code head} since the offer was accepted, and still runs the object.
   */
  record Prepare(ObjectId id, long offerId, IncarnationId target, Head head)
      implements HandoverMessage {}

  /** {@code head} is null if the sender does not know the current head. */
  record Released(ObjectId id, @Nullable StoredHead head) implements HandoverMessage {}

  ObjectId id();

  default ByteWriter encode() {
    var writer = new ByteWriter();
    ObjectIdCodec.writeObjectId(id(), writer);
    switch (this) {
      case Offer offer -> {
        writer.writeByte(0).writeVarint(offer.schemaVersion).writeVarint(offer.stateBytes);
        writer.writeVarint(offer.load).writeBoolean(offer.isForBalance);
      }
      case Part part -> writer.writeByte(1).writeVarint(part.offerId).writeBytes(part.encoded);
      case Prepare prepare ->
          prepare
              .head
              .toBaselineFormat()
              .write(
                  writer
                      .writeByte(3)
                      .writeVarint(prepare.offerId)
                      .writeUuid(prepare.target.value()));
      case Released released -> {
        // A message has only the baseline layout, so the target reads any other head itself.
        StoredHead stored =
            released.head != null
                    && released.head.head().getFormatVersion() == FormatVersion.BASELINE
                ? released.head
                : null;
        writer.writeByte(2).writeBoolean(stored != null);
        if (stored != null) {
          stored.head().write(writer);
          writer.writeString(requireNonNull(stored.etag()));
        }
      }
    }
    return writer;
  }

  static HandoverMessage decode(ByteReader reader) {
    ObjectId id = ObjectIdCodec.readObjectId(reader);
    int tag = reader.readByte();
    return switch (tag) {
      case 0 ->
          new Offer(
              id,
              reader.readCount(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readBoolean());
      case 1 -> new Part(id, reader.readVarint(), reader.readBytes());
      case 2 ->
          new Released(
              id,
              reader.readBoolean() ? new StoredHead(Head.read(reader), reader.readString()) : null);
      case 3 ->
          new Prepare(
              id, reader.readVarint(), new IncarnationId(reader.readUuid()), Head.read(reader));
      default -> throw new MalformedDataException("unknown handover message tag " + tag);
    };
  }
}
