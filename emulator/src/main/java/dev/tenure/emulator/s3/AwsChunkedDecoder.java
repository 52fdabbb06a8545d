package dev.tenure.emulator.s3;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;

/** Removes the aws-chunked framing that AWS SDKs put around uploads by default. */
final class AwsChunkedDecoder {
  private AwsChunkedDecoder() {}

  /**
   * Returns the payload. Chunk signatures and trailing checksums are not verified.
   *
   * @throws IllegalArgumentException if the framing is malformed
   */
  static byte[] decodeBody(S3Request request) {
    byte[] body = request.body();
    if (!request.headers().get("x-amz-content-sha256", "").startsWith("STREAMING-")) {
      return body;
    }
    var payload = new ByteArrayOutputStream(body.length);
    for (int index = 0; index < body.length; ) {
      int lineEnd = index;
      while (lineEnd < body.length && body[lineEnd] != '\r') {
        lineEnd++;
      }
      String line = new String(body, index, lineEnd - index, StandardCharsets.ISO_8859_1);
      int size = Integer.parseInt(line.split(";", 2)[0], 16);
      if (size == 0) {
        return payload.toByteArray();
      }
      if (size < 0 || size > body.length - lineEnd - 2) {
        break;
      }
      payload.write(body, lineEnd + 2, size);
      index = lineEnd + 2 + size + 2;
    }
    throw new IllegalArgumentException("the aws-chunked body ends before its final chunk");
  }
}
