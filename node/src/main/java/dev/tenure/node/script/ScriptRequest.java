package dev.tenure.node.script;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A request to a script's entry or to one of its objects.
 *
 * @param method an HTTP method, or {@link #RPC_METHOD}
 * @param origin the URL up to its path; it is not compared when an idempotency key is repeated
 * @param target the path and the query, or the name of a remote method
 * @param bodyStream takes the place of {@code body}
 * @param acceptsStream whether the response may be streamed
 */
public record ScriptRequest(
    String method,
    String origin,
    String target,
    List<Map.Entry<String, String>> headers,
    byte[] body,
    @Nullable BodyStream bodyStream,
    boolean acceptsStream) {
  /** It has a space, so no HTTP client can send it. */
  private static final String RPC_METHOD = "remote call";

  /** A script may write in any request, so routing must not take one for a repeatable GET. */
  private static final String METHOD_PREFIX = "script ";

  private static final String ORIGIN_HEADER = ":origin";
  private static final Pattern HOST_PATTERN = Pattern.compile("[\\w.:\\[\\]-]+");

  /** Creates a request whose body and response are complete. */
  public ScriptRequest(
      String method,
      String origin,
      String target,
      List<Map.Entry<String, String>> headers,
      byte[] body) {
    this(method, origin, target, headers, body, null, false);
  }

  /** Returns this request from a caller that has streams, with {@code stream} as its body. */
  public ScriptRequest withStreams(@Nullable BodyStream stream) {
    return new ScriptRequest(method, origin, target, headers, body, stream, true);
  }

  /** {@code host} is a client's header, which must not add to the path. */
  public static String formatOrigin(boolean isTls, @Nullable String host) {
    boolean isValid = host != null && HOST_PATTERN.matcher(host).matches();
    return (isTls ? "https://" : "http://") + (isValid ? host : "localhost");
  }

  public static String formatTarget(String path, String query) {
    return (path.isEmpty() ? "/" : path) + (query.isEmpty() ? "" : "?" + query);
  }

  static ScriptRequest createRemoteCall(String methodName, byte[] body) {
    return new ScriptRequest(RPC_METHOD, "", methodName, List.of(), body);
  }

  static ScriptRequest read(JsonNode request, Frame frame) {
    String url = request.required("url").stringValue();
    boolean isRpc = request.has("isRpc");
    int pathIndex = isRpc ? 0 : Math.max(0, url.indexOf('/', url.indexOf("//") + 2));
    return new ScriptRequest(
        isRpc ? RPC_METHOD : request.required("method").stringValue(),
        url.substring(0, pathIndex),
        url.substring(pathIndex),
        ScriptResponse.readHeaders(request),
        frame.copyBytes(request.required("body")),
        frame.streams().readProperty(request, false),
        request.has("acceptsStream"));
  }

  static ScriptRequest fromInvocation(Invocation.Http invocation) {
    List<Map.Entry<String, String>> headers = invocation.headers();
    return new ScriptRequest(
        invocation.method().substring(METHOD_PREFIX.length()),
        String.valueOf(invocation.findHeader(ORIGIN_HEADER)),
        invocation.path(),
        headers.stream().filter(header -> !header.getKey().equals(ORIGIN_HEADER)).toList(),
        invocation.body(),
        invocation.bodyStream(),
        invocation.allowsStreamedResponse());
  }

  public Invocation.Http createInvocation(
      Principal principal, @Nullable String idempotencyKey, @Nullable Position lastPosition) {
    var extended = new ArrayList<>(headers);
    extended.add(Map.entry(ORIGIN_HEADER, origin));
    return new Invocation.Http(
        principal,
        METHOD_PREFIX + method,
        target,
        "",
        extended,
        body,
        idempotencyKey,
        lastPosition,
        bodyStream,
        acceptsStream);
  }

  /** Writes the property {@code request}. */
  void writeTo(FrameWriter frame) {
    JsonGenerator json = frame.getJson().writeObjectPropertyStart("request");
    boolean isRpc = method.equals(RPC_METHOD);
    json.writeStringProperty("method", isRpc ? "POST" : method);
    json.writeStringProperty("url", origin + target).writeArrayPropertyStart("headers");
    for (Map.Entry<String, String> header : headers) {
      json.writeStartArray().writeString(header.getKey()).writeString(header.getValue());
      json.writeEndArray();
    }
    json.writeEndArray();
    if (isRpc) {
      json.writeBooleanProperty("isRpc", true);
    }
    if (acceptsStream) {
      json.writeBooleanProperty("acceptsStream", true);
    }
    frame.writeBody(body, bodyStream);
    json.writeEndObject();
  }
}
