package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Arrays;

/**
 * What a purge leaves of the stored answer to an idempotency key. The byte after the request's hash
 * is the tag of the layout; see docs/internals/formats.md.
 */
public final class StoredResponses {
  /** Precedes the request's digest. Format version 1 has the answer's tag, 0 or 1, there. */
  public static final int DIGEST_TAG = 2;

  /** As {@link #DIGEST_TAG}, but a purge keeps the digest, the answer's tag and its status. */
  public static final int ERASABLE_TAG = 3;

  public static final int DIGEST_BYTES = 16;

  private static final int ERASED_TAG = 4;
  private static final int TAG_INDEX = Integer.BYTES;
  private static final int STATUS_INDEX = TAG_INDEX + 1 + DIGEST_BYTES + 1;

  /** Ends with a status of two bytes, and two lengths of 0. */
  private static final int EMPTY_RESPONSE_BYTES = STATUS_INDEX + 4;

  /** A request's hash without an answer. */
  private static final byte[] FULLY_ERASED = new byte[Integer.BYTES];

  private StoredResponses() {}

  /** Whether a purge has erased all of {@code response}, as in format version 3. */
  public static boolean isFullyErased(byte[] response) {
    return Arrays.equals(response, FULLY_ERASED);
  }

  /** Whether a purge has replaced what follows the status with the answer's position. */
  public static boolean isContentErased(byte[] response) {
    return getTag(response) == ERASED_TAG;
  }

  /** Whether {@code response} has a layout of format version 4. */
  static boolean keepsStatus(byte[] response) {
    return getTag(response) == ERASABLE_TAG || isContentErased(response);
  }

  /** An empty value marks a request whose answer is under a second key. */
  static boolean isErasable(byte[] response) {
    int tag = getTag(response);
    boolean isEmptyResponse =
        response.length == EMPTY_RESPONSE_BYTES && (tag == DIGEST_TAG || tag == ERASABLE_TAG);
    return response.length > 0 && !isEmptyResponse;
  }

  /** The result includes {@code position}, because the entry gets the position of the erasure. */
  static byte[] eraseContent(byte[] response, Position position) {
    if (isContentErased(response)) {
      return response;
    } else if (!keepsStatus(response)) {
      return FULLY_ERASED;
    }
    var reader = new ByteReader(response);
    byte[] prefix = reader.readRaw(STATUS_INDEX);
    prefix[TAG_INDEX] = ERASED_TAG;
    ByteWriter writer = new ByteWriter().writeRaw(prefix).writeVarint(reader.readVarint());
    return writer.writePosition(position).toByteArray();
  }

  /** Returns {@code response} without a layout of version 4, which an importer may lack. */
  static byte[] convertForExport(byte[] response) {
    if (!keepsStatus(response)) {
      return response;
    } else if (isContentErased(response)) {
      return FULLY_ERASED;
    }
    byte[] converted = response.clone();
    converted[TAG_INDEX] = DIGEST_TAG;
    return converted;
  }

  private static int getTag(byte[] response) {
    return response.length > STATUS_INDEX ? response[TAG_INDEX] : 0;
  }
}
