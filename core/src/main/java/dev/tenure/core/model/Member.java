package dev.tenure.core.model;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** An incarnation and the process that runs it. */
public record Member(IncarnationId incarnation, Peer peer) {
  public void write(ByteWriter writer) {
    peer.write(writer.writeUuid(incarnation.value()));
  }

  public static Member read(ByteReader reader) {
    return new Member(new IncarnationId(reader.readUuid()), Peer.read(reader));
  }
}
