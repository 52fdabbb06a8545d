package dev.tenure.node.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Response;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A script's response, or the failure in its place. It allows more than a {@link Response} does,
 * such as status 101 and repeated headers, so its head travels and is stored in one header.
 *
 * @param head has {@code status}, {@code headers} and perhaps {@code socket}, or {@code failure}
 * @param bodyStream takes the place of {@code body}
 */
public record ScriptResponse(ObjectNode head, byte[] body, @Nullable BodyStream bodyStream) {
  /** The path of a session whose socket an object has accepted. No URL has it. */
  static final String ATTACH_PREFIX = "attach:";

  private static final String HEAD_HEADER = "script-head";

  /** What follows a response with status 101. */
  public sealed interface Upgrade {}

  /** The socket is connected to {@code objectId}, with {@code path}. */
  public record Attach(ObjectId objectId, String path) implements Upgrade {}

  /** The socket gets {@code messages}, and is closed. */
  public record Closing(List<String> messages, int code, String reason) implements Upgrade {}

  /** Reads the property {@code response} or {@code failure} of {@code message}. */
  static ScriptResponse read(JsonNode message, Frame frame) {
    if (message.get("response") instanceof ObjectNode response) {
      byte[] body = frame.copyBytes(response.required("body"));
      BodyStream stream = frame.streams().readProperty(response, true);
      return new ScriptResponse(response.without(List.of("body", "stream")), body, stream);
    }
    return new ScriptResponse(
        createHead().set("failure", message.required("failure")), new byte[0], null);
  }

  static ScriptResponse fromError(HostError error) {
    ObjectNode head = createHead();
    head.putObject("failure")
        .put("code", error.code())
        .put("message", error.message())
        .put("isUnknown", error.outcome() == Outcome.UNKNOWN)
        .put("isRetryable", error.isRetryable())
        .put("retryAfterMillis", error.retryAfterMillis());
    return new ScriptResponse(head, new byte[0], null);
  }

  public static ScriptResponse fromAnswer(InvocationResult.Answered answer) {
    for (Map.Entry<String, String> header : answer.headers()) {
      if (header.getKey().equals(HEAD_HEADER)) {
        JsonNode head = JsonMapper.shared().readTree(Base64.getDecoder().decode(header.getValue()));
        return new ScriptResponse((ObjectNode) head, answer.body(), answer.bodyStream());
      }
    }
    // The host has answered, or a Java version of the type has stored the answer.
    ObjectNode head = createHead().put("status", answer.status());
    var headers = head.putArray("headers");
    answer
        .headers()
        .forEach(header -> headers.addArray().add(header.getKey()).add(header.getValue()));
    return new ScriptResponse(head, answer.body(), answer.bodyStream());
  }

  static List<Map.Entry<String, String>> readHeaders(JsonNode message) {
    return message
        .required("headers")
        .valueStream()
        .map(pair -> Map.entry(pair.required(0).stringValue(), pair.required(1).stringValue()))
        .toList();
  }

  /** The result repeats the head's status, which is all that a purge keeps. 101 becomes 200. */
  Response toResponse() {
    int status = Math.clamp(head.path("status").intValue(200), 200, 599);
    byte[] encoded = JsonMapper.shared().writeValueAsBytes(head);
    return new Response(
        status, Map.of(HEAD_HEADER, Base64.getEncoder().encodeToString(encoded)), body);
  }

  /** Cancels the producer of a streamed body that nobody will read. */
  public void discard() {
    if (bodyStream != null) {
      bodyStream.abort("the response was not delivered");
    }
  }

  public int getStatus() {
    return head.required("status").intValue();
  }

  public List<Map.Entry<String, String>> getHeaders() {
    return readHeaders(head);
  }

  public @Nullable HostError findError() {
    JsonNode failure = head.get("failure");
    return failure == null
        ? null
        : ScriptCommit.createRequestError(
            failure.path("code").asString(""), failure.path("message").asString(""));
  }

  public @Nullable Upgrade findUpgrade() {
    JsonNode socket = head.get("socket");
    if (socket == null) {
      return null;
    } else if (socket.has("token")) {
      return new Attach(
          readObjectId(socket), ATTACH_PREFIX + socket.required("token").stringValue());
    }
    return new Closing(
        socket.required("messages").valueStream().map(JsonNode::stringValue).toList(),
        socket.required("code").intValue(),
        socket.required("reason").stringValue());
  }

  static ObjectId readObjectId(JsonNode message) {
    return new ObjectId(
        message.required("type").stringValue(), message.required("name").stringValue());
  }

  /** Writes the property {@code response} or {@code failure}. */
  void writeTo(FrameWriter frame) {
    JsonGenerator json = frame.getJson();
    if (head.has("failure")) {
      json.writeName("failure").writeTree(head.get("failure"));
      return;
    }
    json.writeObjectPropertyStart("response");
    head.forEachEntry((name, value) -> json.writeName(name).writeTree(value));
    frame.writeBody(body, bodyStream);
    json.writeEndObject();
  }

  private static ObjectNode createHead() {
    return JsonMapper.shared().createObjectNode();
  }
}
