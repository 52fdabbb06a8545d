package dev.tenure.emulator.storage;

import java.util.HexFormat;

/**
 * The metadata of one stored body.
 *
 * @param blobId the file that holds the body, or {@link #INLINE} if its log record does
 */
public record ObjectVersion(int size, long modifiedMillis, long md5High, long md5Low, long blobId) {
  static final long INLINE = 0;

  /** Returns the quoted MD5 of the body, which is what S3 returns for a single-part upload. */
  public String getEtag() {
    return '"' + HexFormat.of().toHexDigits(md5High) + HexFormat.of().toHexDigits(md5Low) + '"';
  }
}
