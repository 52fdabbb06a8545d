package dev.tenure.core.object.turn;

import dev.tenure.core.model.Sha256;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.storage.state.StoredResponses;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Identifies the content of a request, so that a stored answer goes only to a repeat of it (R16).
 *
 * <p>The stored form is a hash of the method and the path, then a tag and a digest of the whole
 * request. Format version 1 has only the hash.
 */
final class RequestFingerprint {
  private RequestFingerprint() {}

  static ByteWriter write(Invocation.Http request, int tag, ByteWriter writer) {
    return writer.writeInt(hashTarget(request)).writeByte(tag).writeRaw(computeDigest(request));
  }

  /** Consumes a fingerprint, and returns whether it is that of {@code request}. */
  static boolean readAndCompare(Invocation.Http request, ByteReader reader) {
    boolean hasSameTarget = reader.readInt() == hashTarget(request);
    if (!reader.hasRemaining()
        || reader.getBuffer()[reader.getIndex()] < StoredResponses.DIGEST_TAG) {
      return hasSameTarget;
    }
    reader.skip(1);
    byte[] digest = reader.readRaw(StoredResponses.DIGEST_BYTES);
    // Release 0.3.0 stored a script's digest with the token.
    return Arrays.equals(digest, computeDigest(request))
        || Arrays.equals(digest, computeDigest(request, request.path()));
  }

  private static int hashTarget(Invocation.Http request) {
    return (request.method() + " " + request.path()).hashCode();
  }

  /**
   * The query parameter {@code token} is left out, because it may change between attempts. A
   * script's request has its query in the path. No other path has a question mark.
   */
  private static byte[] computeDigest(Invocation.Http request) {
    String[] parts = request.path().split("\\?", 2);
    String query = parts.length == 1 ? "" : String.join("&", listComparedParameters(parts[1]));
    return computeDigest(request, query.isEmpty() ? parts[0] : parts[0] + "?" + query);
  }

  private static byte[] computeDigest(Invocation.Http request, String path) {
    var writer = new ByteWriter().writeRaw(Sha256.computeDigest(request.body()));
    writer.writeString(request.method()).writeString(path);
    listComparedParameters(request.query()).forEach(writer::writeString);
    return Arrays.copyOf(Sha256.computeDigest(writer.toByteArray()), StoredResponses.DIGEST_BYTES);
  }

  private static List<String> listComparedParameters(String query) {
    return Arrays.stream(query.split("&", -1))
        .filter(parameter -> !parameter.isEmpty() && !parameter.startsWith("token="))
        .toList();
  }
}
