package dev.tenure.core.session.endpoint;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to an object that has one answer. */
public sealed interface Invocation {
  /** Whether routing may run it again after an attempt with an unknown outcome. */
  boolean isRepeatable();

  byte[] body();

  /**
   * An HTTP request. GET and HEAD are repeated freely, so the object runs them read-only.
   *
   * @param path the rest of the URL path after the object's name, still percent-encoded: empty or
   *     starting with a slash
   * @param query the URL's query without the question mark, still percent-encoded
   * @param headers with lower-case names
   * @param bodyStream takes the place of {@code body}. Whoever has submitted the request aborts it
   *     when the response is complete.
   * @param acceptsStream whether the response may have a stream, unless it has to be stored
   */
  record Http(
      Principal principal,
      String method,
      String path,
      String query,
      List<Map.Entry<String, String>> headers,
      byte[] body,
      @Nullable String idempotencyKey,
      @Nullable Position lastPosition,
      @Nullable BodyStream bodyStream,
      boolean acceptsStream)
      implements Invocation {
    /** Creates a request whose body and response are complete. */
    public Http(
        Principal principal,
        String method,
        String path,
        String query,
        List<Map.Entry<String, String>> headers,
        byte[] body,
        @Nullable String idempotencyKey,
        @Nullable Position lastPosition) {
      this(
          principal, method, path, query, headers, body, idempotencyKey, lastPosition, null, false);
    }

    /** Returns this request from a caller that has streams, with {@code stream} as its body. */
    public Http withStreams(@Nullable BodyStream stream) {
      return new Http(
          principal,
          method,
          path,
          query,
          headers,
          body,
          idempotencyKey,
          lastPosition,
          stream,
          true);
    }

    /** Returns this request with the content of its stream. */
    public Http withCollectedBody(byte[] content) {
      return new Http(
          principal,
          method,
          path,
          query,
          headers,
          content,
          idempotencyKey,
          lastPosition,
          null,
          acceptsStream);
    }

    /** Whether its response may be streamed. That to an idempotency key is stored whole. */
    public boolean allowsStreamedResponse() {
      return acceptsStream && (idempotencyKey == null || isReadOnly());
    }

    /** Returns the first value of the header with the lower-case {@code name}. */
    public @Nullable String findHeader(String name) {
      for (Map.Entry<String, String> header : headers) {
        if (header.getKey().equals(name)) {
          return header.getValue();
        }
      }
      return null;
    }

    public boolean isReadOnly() {
      return method.equals("GET") || method.equals("HEAD");
    }

    @Override
    public boolean isRepeatable() {
      return bodyStream == null && (idempotencyKey != null || isReadOnly());
    }
  }

  /**
   * A call from another object or from the host, such as an outbox delivery or a wake-up. Clients
   * cannot make one. The actor layer defines the operations and their bodies.
   */
  record Call(String operation, byte[] body, boolean isRepeatable) implements Invocation {
    /** The one operation that fails with {@code not_found} instead of creating its target. */
    public static final String WAKE_UP_OPERATION = "wake-up";
  }
}
