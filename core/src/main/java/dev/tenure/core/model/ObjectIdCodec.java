package dev.tenure.core.model;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;

/** The encoding of an object's id in stored data and in peer messages. */
public final class ObjectIdCodec {
  private ObjectIdCodec() {}

  public static void writeObjectId(ObjectId objectId, ByteWriter writer) {
    writer.writeString(objectId.type()).writeString(objectId.name());
  }

  public static ObjectId readObjectId(ByteReader reader) {
    try {
      return new ObjectId(reader.readString(), reader.readString());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid object id: " + e.getMessage(), e);
    }
  }
}
