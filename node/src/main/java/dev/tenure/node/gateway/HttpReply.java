package dev.tenure.node.gateway;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.node.app.StaticPage;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * An HTTP response whose headers may still be added to.
 *
 * @param bodyStream takes the place of {@code body}
 */
record HttpReply(
    HttpResponseStatus status, HttpHeaders headers, byte[] body, @Nullable BodyStream bodyStream) {
  private static final AsciiString POSITION = AsciiString.cached("Tenure-Position");
  private static final AsciiString OWNER = AsciiString.cached("Tenure-Owner");
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final Pattern LENGTH = Pattern.compile("[0-9]{1,18}");

  /** An object cannot set these: they frame the message, or are the host's own statements. */
  private static final Set<String> RESERVED_HEADERS =
      Set.of(
          "connection",
          "date",
          "keep-alive",
          "tenure-owner",
          "tenure-position",
          "trailer",
          "transfer-encoding",
          "upgrade");

  static HttpReply create(HttpResponseStatus status, byte[] body) {
    // Without nosniff, a browser could render bytes that a user stored as a page of this origin.
    HttpHeaders headers = new DefaultHttpHeaders().add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    headers.add(HttpHeaderNames.DATE, Date.from(Instant.now()));
    // A cache would serve stale state, and would serve it without the access rule.
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return new HttpReply(status, headers, body, null);
  }

  HttpReply withStream(@Nullable BodyStream stream) {
    return stream == null ? this : new HttpReply(status, headers, body, stream);
  }

  static HttpReply create(HttpResponseStatus status, String contentType, byte[] body) {
    HttpReply reply = create(status, body);
    reply.headers.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    return reply;
  }

  static HttpReply createText(String text) {
    return create(
        HttpResponseStatus.OK, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  /** Answers 304 if the client has the page already. */
  static HttpReply createPage(StaticPage page, HttpHeaders requestHeaders) {
    HttpReply reply = createAnswer(HttpResponseStatus.OK.code(), page.headers(), page.body());
    String tag = reply.headers.get(HttpHeaderNames.ETAG);
    boolean isCached =
        tag != null
            && (requestHeaders.containsValue(HttpHeaderNames.IF_NONE_MATCH, tag, false)
                || requestHeaders.containsValue(HttpHeaderNames.IF_NONE_MATCH, "W/" + tag, false));
    return isCached
        ? createAnswer(HttpResponseStatus.NOT_MODIFIED.code(), page.headers(), new byte[0])
        : reply;
  }

  static HttpReply createFromOutcome(InvocationResult.Final outcome, String ownerName) {
    HttpReply reply =
        switch (outcome) {
          case InvocationResult.Answered answered ->
              createAnswer(answered.status(), answered.headers(), answered.body())
                  .withStream(answered.bodyStream())
                  .addPosition(answered.position());
          case InvocationResult.Failed failed ->
              createProblem(failed.error()).addPosition(failed.position());
          case InvocationResult.Diverged(Position surviving, boolean mayHaveApplied) ->
              createProblem(
                      HostError.of(
                              ErrorCode.HISTORY_DIVERGED,
                              "the write in Tenure-Last-Position is not in the object's history")
                          .withOutcome(mayHaveApplied ? Outcome.UNKNOWN : Outcome.REFUSED),
                      surviving)
                  .addPosition(surviving);
        };
    return reply.addSource(null, ownerName);
  }

  HttpReply addSource(@Nullable Position position, String ownerName) {
    addPosition(position);
    if (!ownerName.isEmpty()) {
      headers.add(OWNER, ownerName);
    }
    return this;
  }

  static HttpReply createAnswer(int status, List<Map.Entry<String, String>> headers, byte[] body) {
    HttpReply reply = create(HttpResponseStatus.valueOf(status), body);
    if (headers.stream()
        .anyMatch(
            header -> HttpHeaderNames.CACHE_CONTROL.contentEqualsIgnoreCase(header.getKey()))) {
      reply.headers.remove(HttpHeaderNames.CACHE_CONTROL);
    }
    for (Map.Entry<String, String> header : headers) {
      if (!RESERVED_HEADERS.contains(header.getKey().toLowerCase(Locale.ROOT))) {
        reply.headers.add(header.getKey(), header.getValue().strip());
      }
    }
    return reply;
  }

  /**
   * Replaces the application's {@code Content-Length} by the body's, unless it describes a body
   * that the response omits: that of a HEAD request, or of status 304.
   */
  void setContentLength(boolean isHead) {
    boolean isNotModified = status.equals(HttpResponseStatus.NOT_MODIFIED);
    String declared = String.join(",", headers.getAll(HttpHeaderNames.CONTENT_LENGTH));
    if ((isHead || isNotModified) && body.length == 0 && LENGTH.matcher(declared).matches()) {
      return;
    }
    headers.remove(HttpHeaderNames.CONTENT_LENGTH);
    long length = bodyStream == null ? body.length : bodyStream.getLength();
    if (!isNotModified && length != BodyStream.UNKNOWN_LENGTH) {
      headers.set(HttpHeaderNames.CONTENT_LENGTH, length);
    }
  }

  static HttpReply createProblem(HostError error) {
    return createProblem(error, null);
  }

  private static HttpReply createProblem(HostError error, @Nullable Position survivingPosition) {
    var status = HttpResponseStatus.valueOf(error.getHttpStatus());
    ObjectNode problem =
        JsonMapper.shared()
            .createObjectNode()
            .put("title", status.reasonPhrase())
            .put("status", status.code())
            .put("code", error.code())
            .put("outcome", error.outcome().getWireName())
            .put("detail", error.message());
    if (survivingPosition != null) {
      problem.put("survivingPosition", survivingPosition.toString());
    }
    HttpReply reply =
        create(status, "application/problem+json", JsonMapper.shared().writeValueAsBytes(problem));
    if (error.isRetryable()) {
      reply.headers.add(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(error.retryAfterMillis(), 1000));
    }
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      reply.headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return reply;
  }

  private HttpReply addPosition(@Nullable Position position) {
    if (position != null) {
      headers.add(POSITION, position.toString());
    }
    return this;
  }
}
