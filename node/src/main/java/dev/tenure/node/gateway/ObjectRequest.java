package dev.tenure.node.gateway;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.RequestTokens;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The head of an HTTP request or WebSocket upgrade that is addressed to an object. It is immutable.
 *
 * @param objectKey null on a node with one shard, which may not need the hash
 * @param shardIndex the object's shard on this node
 * @param headers with lower-case names
 */
record ObjectRequest(
    ObjectId objectId,
    @Nullable ObjectKey objectKey,
    int shardIndex,
    String method,
    String path,
    String query,
    List<Map.Entry<String, String>> headers,
    @Nullable String idempotencyKey,
    @Nullable Position lastPosition) {
  /** The node sets it, in place of any that the client has sent. */
  static final AsciiString CLIENT_ADDRESS = AsciiString.cached("tenure-client-address");

  static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString LAST_POSITION = AsciiString.cached("tenure-last-position");

  static ObjectRequest parse(HttpRequest request, RequestTarget target, int shardCount)
      throws RequestRejectedException {
    ObjectId objectId = target.parseObjectId();
    ObjectKey objectKey = shardCount == 1 ? null : ObjectKey.of(objectId);
    return new ObjectRequest(
        objectId,
        objectKey,
        objectKey == null ? 0 : objectKey.getShardIndex(shardCount),
        request.method().name(),
        target.getPathInObject(),
        target.query(),
        listHeaders(request),
        parseIdempotencyKey(request.headers().get(IDEMPOTENCY_KEY)),
        parseLastPosition(request.headers().get(LAST_POSITION)));
  }

  /** Returns the request with which a socket joins the object that has accepted it. */
  static ObjectRequest createAttachment(ObjectId objectId, String path, int shardCount) {
    ObjectKey objectKey = ObjectKey.of(objectId);
    return new ObjectRequest(
        objectId,
        objectKey,
        objectKey.getShardIndex(shardCount),
        "GET",
        path,
        "",
        List.of(),
        null,
        null);
  }

  /** Returns a new list, with lower-case names. */
  static List<Map.Entry<String, String>> listHeaders(HttpRequest request) {
    var headers = new ArrayList<Map.Entry<String, String>>(request.headers().size());
    for (var iterator = request.headers().iteratorCharSequence(); iterator.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = iterator.next();
      headers.add(
          Map.entry(
              header.getKey().toString().toLowerCase(Locale.ROOT), header.getValue().toString()));
    }
    return headers;
  }

  private static @Nullable String parseIdempotencyKey(@Nullable String key)
      throws RequestRejectedException {
    // Netty decodes one character per byte.
    if (key != null && (key.isEmpty() || key.length() > Limits.MAX_IDEMPOTENCY_KEY_BYTES)) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST,
          "Idempotency-Key must have 1 to %d bytes, got %d"
              .formatted(Limits.MAX_IDEMPOTENCY_KEY_BYTES, key.length()));
    }
    return key;
  }

  private static @Nullable Position parseLastPosition(@Nullable String text)
      throws RequestRejectedException {
    try {
      return text == null ? null : Position.parse(text);
    } catch (IllegalArgumentException e) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST, "invalid Tenure-Last-Position: " + e.getMessage());
    }
  }

  Invocation.Http createInvocation(Principal principal, byte[] body) {
    return new Invocation.Http(
        principal, method, path, query, headers, body, idempotencyKey, lastPosition);
  }

  /**
   * Creates the question for an access rule. An empty {@code frameToken} falls back to the
   * Authorization header, and then to the query. Throws {@link RefusedException} for a bad query.
   */
  AccessRequest createAccessRequest(String frameToken, boolean isWebSocket) {
    var joinedHeaders = new HashMap<String, String>();
    for (Map.Entry<String, String> header : headers) {
      joinedHeaders.merge(header.getKey(), header.getValue(), (left, right) -> left + ", " + right);
    }
    var request = new Request(method, path, query, joinedHeaders, new byte[0]);
    String token = frameToken.isEmpty() ? RequestTokens.findToken(request) : frameToken;
    return new AccessRequest(objectId, request, token, isWebSocket, Instant.now());
  }
}
