package dev.tenure.core.storage.history;

import dev.tenure.core.model.ObjectKey;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bucket keys of heads, witnesses and history blobs. */
public final class HistoryKeys {
  public static final String HEAD_PREFIX = "heads/";
  public static final String BLOB_PREFIX = "history/";

  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern HEAD_PATTERN = Pattern.compile("heads/([0-9a-f]{32})");
  private static final Pattern BLOB_PATTERN =
      Pattern.compile("history/([0-9a-f]{32})/([0-9a-f]{16})-([0-9a-f]{16})[.].+");

  private HistoryKeys() {}

  public static String getHeadKey(ObjectKey objectKey) {
    return HEAD_PREFIX + objectKey;
  }

  public static String getWitnessKey(ObjectKey objectKey) {
    return HeadWitness.PREFIX + objectKey;
  }

  /** Returns the object of a head's key; empty for a key that Tenure did not write. */
  public static Optional<ObjectKey> parseHeadKey(String key) {
    Matcher matcher = HEAD_PATTERN.matcher(key);
    return matcher.matches() ? Optional.of(ObjectKey.parse(matcher.group(1))) : Optional.empty();
  }

  public static String getBlobPrefix(ObjectKey objectKey) {
    return BLOB_PREFIX + objectKey + "/";
  }

  public static String getEntryKey(ObjectKey objectKey, IndexEntry entry) {
    return entry.isChunk()
        ? getChunkKey(objectKey, entry.id())
        : getBlobKey(objectKey, entry.id(), "index");
  }

  public static String getChunkKey(ObjectKey objectKey, BlobId id) {
    return getBlobKey(objectKey, id, "chunk");
  }

  public static String getPartKey(ObjectKey objectKey, BlobId snapshotId, int partIndex) {
    return getBlobKey(objectKey, snapshotId, "snapshot." + partIndex);
  }

  /**
   * Returns the revision of the head that a blob's writer had read. That of a first import is
   * {@link Head#ABSENT}'s.
   */
  public static long parseBaseRevision(String blobKey) {
    return parseBlobKey(blobKey).map(BlobId::baseRevision).orElse(Head.ABSENT.revision());
  }

  /** Returns the object of a blob's key; empty for a key that Tenure did not write. */
  public static Optional<ObjectKey> parseObjectOfBlob(String key) {
    Matcher matcher = BLOB_PATTERN.matcher(key);
    return matcher.matches() ? Optional.of(ObjectKey.parse(matcher.group(1))) : Optional.empty();
  }

  public static Optional<BlobId> parseBlobKey(String key) {
    Matcher matcher = BLOB_PATTERN.matcher(key);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new BlobId(
            HexFormat.fromHexDigitsToLong(matcher.group(2)),
            HexFormat.fromHexDigitsToLong(matcher.group(3))));
  }

  private static String getBlobKey(ObjectKey objectKey, BlobId id, String suffix) {
    String name = HEX.toHexDigits(id.baseRevision()) + "-" + HEX.toHexDigits(id.nonce());
    return getBlobPrefix(objectKey) + name + "." + suffix;
  }
}
