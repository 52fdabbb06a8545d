package dev.tenure.emulator.fault;

import dev.tenure.emulator.s3.S3Response;
import java.time.Duration;

/** What replaces the normal handling of one request. {@code field} is the setting that drew it. */
public record Fault(String field, Action action) {
  public sealed interface Action {}

  /** Answers without executing the request. */
  public record Reject(S3Response response) implements Action {}

  /** Neither executes nor answers. */
  public record Hang() implements Action {}

  /** Resets the connection without executing the request. */
  public record Reset() implements Action {}

  /** Executes the request, then answers with {@code response} instead of its result. */
  public record ExecuteThenReject(S3Response response) implements Action {}

  /** Executes the request after {@code delay}, and never answers. */
  public record ExecuteSilently(Duration delay) implements Action {}

  /** Sends the headers and half of the body, then closes the connection. */
  public record TruncateBody() implements Action {}

  static Fault createError(String field, int status, String code) {
    return new Fault(field, new Reject(createResponse(field, status, code)));
  }

  static S3Response createResponse(String field, int status, String code) {
    return S3Response.createError(status, code, "injected by the fault " + field);
  }
}
