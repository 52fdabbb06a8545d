package dev.tenure.core.model;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.UUID;

/**
 * One node process.
 *
 * @param processId random for each start
 * @param diskId random for each data directory
 * @param address the peer port, as HOST:PORT
 * @param fingerprint the SHA-256 of the process's certificate, in hexadecimal
 */
public record Peer(
    UUID processId, UUID diskId, String name, String zone, String address, String fingerprint) {

  public void write(ByteWriter writer) {
    writer.writeUuid(processId).writeUuid(diskId).writeString(name).writeString(zone);
    writer.writeString(address).writeString(fingerprint);
  }

  public static Peer read(ByteReader reader) {
    return new Peer(
        reader.readUuid(),
        reader.readUuid(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString());
  }

  @Override
  public int hashCode() {
    return processId.hashCode();
  }

  @Override
  public String toString() {
    return name + "@" + address;
  }
}
