package dev.tenure.node.script;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Asks a class's {@code authorize}. It blocks a thread of the authorizer, which has a timeout. */
record ScriptAccessRule(Supplier<ShardWorker> workers) implements AccessRule {
  @Override
  public Decision authorize(AccessRequest access) {
    var call = workers.get().call("authorize", frame -> writeRequest(frame, access));
    JsonNode answer;
    try {
      answer = call.get().message();
    } catch (InterruptedException | ExecutionException _) {
      call.cancel(false);
      throw new RefusedException(503, "unavailable", "the access rule's worker did not answer");
    }
    if (answer.has("principal")) {
      return AccessRule.allow(readPrincipal(answer.get("principal")));
    }
    String message = answer.path("failure").path("message").asString("");
    return switch (answer.path("failure").path("code").asString("")) {
      case "unauthorized" -> AccessRule.denyUnauthenticated(message);
      case "forbidden" -> AccessRule.denyForbidden(message);
      default -> throw new IllegalStateException(message);
    };
  }

  private static void writeRequest(FrameWriter frame, AccessRequest access) {
    Request request = access.request();
    EventEncoder.writeObjectId(frame.getJson(), access.objectId());
    frame.getJson().writeStringProperty("token", access.token());
    frame.getJson().writeBooleanProperty("isWebSocket", access.isWebSocket());
    new ScriptRequest(
            request.method(),
            ScriptRequest.formatOrigin(false, request.headers().get("host")),
            ScriptRequest.formatTarget(request.path(), request.query()),
            List.copyOf(request.headers().entrySet()),
            request.body())
        .writeTo(frame);
  }

  private static Principal readPrincipal(JsonNode principal) {
    var claims = new HashMap<String, String>();
    principal.path("claims").forEachEntry((name, value) -> claims.put(name, value.stringValue()));
    JsonNode expiresAt = principal.path("expiresAt");
    return new Principal(
        principal.required("name").stringValue(),
        claims,
        expiresAt.isNumber() ? Instant.ofEpochMilli((long) expiresAt.doubleValue()) : null);
  }
}
