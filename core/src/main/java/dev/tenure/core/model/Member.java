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

  /** Whether this member runs on the disk of {@code other}: as that process, or as another. */
  public boolean isOnDiskOf(Peer other) {
    return peer.diskId().equals(other.diskId());
  }
}
