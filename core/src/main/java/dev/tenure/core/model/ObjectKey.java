package dev.tenure.core.model;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The first 128 bits of the SHA-256 of {@code TYPE/NAME}. Logs and bucket keys hold no names. */
public record ObjectKey(long high, long low) {
  private static final long STOP_MARKER = 0x544e53544f505245L;

  public static ObjectKey of(ObjectId objectId) {
    byte[] text = objectId.toString().getBytes(StandardCharsets.UTF_8);
    return read(new ByteReader(Sha256.computeDigest(text)));
  }

  /** Parses the 32 hexadecimal digits of {@link #toString}. */
  public static ObjectKey parse(String text) {
    return read(new ByteReader(HexFormat.of().parseHex(text)));
  }

  public static ObjectKey read(ByteReader reader) {
    return new ObjectKey(reader.readLong(), reader.readLong());
  }

  /** Returns the index of the shard that runs this object on a node with {@code shardCount}. */
  public int getShardIndex(int shardCount) {
    return Math.floorMod(high, shardCount);
  }

  public static int getShardIndex(ObjectId objectId, int shardCount) {
    return shardCount == 1 ? 0 : of(objectId).getShardIndex(shardCount);
  }

  /** Returns the key under which logs hold this object's stop records (R23). */
  public ObjectKey getStopKey() {
    return new ObjectKey(high, STOP_MARKER);
  }

  public boolean isStopKey() {
    return low == STOP_MARKER;
  }

  public void write(ByteWriter writer) {
    writer.writeLong(high).writeLong(low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
