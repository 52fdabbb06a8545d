package dev.tenure.emulator.s3;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;

/** A complete response. Its Content-Length is the body's, unless the headers hold one. */
public record S3Response(int status, HttpHeaders headers, byte[] body) {
  public static S3Response createEmpty(int status) {
    return create(status, new byte[0]);
  }

  static S3Response create(int status, byte[] body) {
    return new S3Response(status, new DefaultHttpHeaders(), body);
  }

  public static S3Response createText(int status, String contentType, String text) {
    return create(status, text.getBytes(StandardCharsets.UTF_8))
        .setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
  }

  public static S3Response createError(int status, String code, String message) {
    return new XmlWriter()
        .open("Error")
        .writeElement("Code", code)
        .writeElement("Message", message)
        .close("Error")
        .toResponse(status);
  }

  public static S3Response createPreconditionFailed() {
    return createError(412, "PreconditionFailed", "the precondition does not hold");
  }

  S3Response setHeader(CharSequence name, Object value) {
    headers.set(name, value);
    return this;
  }
}
