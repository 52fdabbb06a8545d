package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** Asks for up to {@code maxBytes} of an object's records in a closed log. */
record PageRequest(IncarnationId incarnation, ObjectKey key, Position after, long maxBytes) {
  static PageRequest read(ByteReader reader) {
    return new PageRequest(
        new IncarnationId(reader.readUuid()),
        ObjectKey.read(reader),
        reader.readPosition(),
        reader.readVarint());
  }

  ByteWriter encode() {
    var writer = new ByteWriter().writeUuid(incarnation.value());
    key.write(writer);
    return writer.writePosition(after).writeVarint(maxBytes);
  }
}
