package dev.tenure.core.model;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.PeerProtocol;
import dev.tenure.wire.SupportedVersions;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * One node process.
 *
 * @param processId random for each start, except for its last 52 bits: {@code PROTOCOL_MARKER}, 8
 *     bits for the highest peer protocol and 4 for the number of shards. So whoever knows a peer
 *     knows both without a connection.
 * @param diskId random for each data directory
 * @param address the peer port, as HOST:PORT
 * @param fingerprint the SHA-256 of the process's certificate, in hexadecimal
 */
public record Peer(
    UUID processId, UUID diskId, String name, String zone, String address, String fingerprint) {

  public static final int MAX_SHARD_COUNT = 16;

  private static final long SHARD_COUNT_MASK = MAX_SHARD_COUNT - 1;

  /**
   * Tells an id that states its protocol from that of protocol 4, in which these bits are random.
   */
  private static final long PROTOCOL_MARKER = 0x7e_9a_d3_51_c7L;

  private static final long MARKER_MASK = (1L << 40) - 1;
  private static final int MARKER_SHIFT = 12;
  private static final int PROTOCOL_SHIFT = 4;

  public static UUID createProcessId(RandomGenerator random, int shardCount) {
    return createProcessId(random, shardCount, SupportedVersions.LOCAL.maxPeerProtocol());
  }

  public static UUID createProcessId(RandomGenerator random, int shardCount, int maxProtocol) {
    Objects.checkIndex(shardCount - 1, MAX_SHARD_COUNT);
    UUID id = RandomIds.createId(random);
    long randomBits = id.getLeastSignificantBits() >>> MARKER_SHIFT & ~MARKER_MASK;
    return new UUID(
        id.getMostSignificantBits(),
        (randomBits | PROTOCOL_MARKER) << MARKER_SHIFT
            | (long) maxProtocol << PROTOCOL_SHIFT
            | (shardCount - 1));
  }

  /** Returns whether this process understands the messages of a {@link PeerProtocol} version. */
  public boolean speaksProtocol(int version) {
    long bits = processId.getLeastSignificantBits();
    boolean hasMarker = (bits >>> MARKER_SHIFT & MARKER_MASK) == PROTOCOL_MARKER;
    return version <= (hasMarker ? bits >>> PROTOCOL_SHIFT & 0xff : PeerProtocol.V4);
  }

  public int getShardCount() {
    return 1 + (int) (processId.getLeastSignificantBits() & SHARD_COUNT_MASK);
  }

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
