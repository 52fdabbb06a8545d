package dev.tenure.testkit;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.turn.AccessErrors;
import dev.tenure.core.object.turn.HostEnvironment;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.RequestTokens;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** A client's view of one object. Refusals and host errors throw {@link CallFailedException}. */
public final class TestObject {
  private final TestCluster cluster;
  private final ObjectId id;
  private final String token;

  TestObject(TestCluster cluster, ObjectId id, String token) {
    this.cluster = cluster;
    this.id = id;
    this.token = token;
  }

  /** Returns a view whose requests and connections give {@code newToken} to the access rule. */
  public TestObject withToken(String newToken) {
    return new TestObject(cluster, id, newToken);
  }

  /** Sends a request without a body. {@code target} is a path with an optional query. */
  public TestResponse sendRequest(String method, String target) {
    return sendRequest(method, target, "");
  }

  public TestResponse sendRequest(String method, String target, String body) {
    return sendRequest(Request.of(method, target, Codec.STRING.encode(body)));
  }

  /** Returns the response once it is complete, also if it is streamed. */
  public TestResponse sendRequest(Request request) {
    return openStream(request).readToEnd();
  }

  /** Sends a GET request, and returns once the head of its response has arrived. */
  public TestStream openStream(String target) {
    return openStream(Request.of("GET", target, new byte[0]));
  }

  public TestStream openStream(Request request) {
    var headers = new LinkedHashMap<String, String>();
    request.headers().forEach((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value));
    return submitRequest(
        new Request(request.method(), request.path(), request.query(), headers, request.body()));
  }

  private TestStream submitRequest(Request request) {
    checkLimits(request);
    BodyStream upload =
        request.body().length > Limits.MAX_MESSAGE_BYTES ? createUpload(request.body()) : null;
    var invocation =
        new Invocation.Http(
            authorize(request, false),
            request.method(),
            request.path(),
            request.query(),
            List.copyOf(request.headers().entrySet()),
            upload == null ? request.body().clone() : new byte[0],
            request.getHeader("idempotency-key").orElse(null),
            request
                .getHeader("tenure-last-position")
                .map(TestObject::parseLastPosition)
                .orElse(null),
            upload,
            true);
    InvocationResult.Final outcome = cluster.submitRequest(id, invocation).outcome();
    if (upload != null) {
      upload.abortAfterResponse(outcome.findStream());
    }
    return switch (outcome) {
      case InvocationResult.Answered answered -> {
        throwIfRefusal(answered);
        if (!request.method().equals("HEAD")) {
          yield new TestStream(cluster, answered);
        }
        answered.discard();
        yield new TestStream(
            cluster,
            new InvocationResult.Answered(
                answered.status(), answered.headers(), new byte[0], answered.position()));
      }
      case InvocationResult.Failed failed -> throw new CallFailedException(failed.error());
      case InvocationResult.Diverged diverged ->
          throw createException(
              ErrorCode.HISTORY_DIVERGED,
              "the history continues from " + diverged.survivingPosition());
    };
  }

  /** Opens a {@code tenure.v1} connection. */
  public TestConnection connect() {
    return connect("");
  }

  /**
   * Opens a {@code tenure.v1} connection. {@code target} is a path, a query with its ?, or both.
   */
  public TestConnection connect(String target) {
    Request request = Request.of("GET", target, new byte[0]);
    Principal principal = authorize(request, true);
    return new TestConnection(
        cluster,
        id,
        hello -> new SessionRequest(id, principal, request.path(), request.query(), hello));
  }

  /**
   * Kills the node that owns the object, and wipes its disk. The object continues on another node
   * as a new instance in a new epoch, without a call of {@code onDeactivate}.
   */
  public void forceFailover() {
    cluster.replaceNode(cluster.findOwner(id));
  }

  /**
   * Crashes and restarts all nodes, which loses every socket, and lets {@code onConnectionLost} run
   * for this object's. Open connections connect again, through {@code onOpen}.
   */
  public void loseConnections() {
    cluster.loseConnections(id);
  }

  /** Restores the state at {@code position}, as {@code tenure restore} does. */
  public void restoreState(Position position) {
    var command = new ObjectCommand.Restore(new HistoryPoint.AtPosition(position));
    if (cluster.executeCommand(id, command) instanceof ObjectCommand.Failed(HostError error)) {
      throw new CallFailedException(error);
    }
  }

  /** The client's memory is in no node's budget. */
  private static BodyStream createUpload(byte[] body) {
    var upload =
        new BodyStream(
            new MemoryBudget(Integer.MAX_VALUE),
            MemoryPurpose.UPLOAD,
            body.length,
            new BodyStream.Producer() {
              @Override
              public void handleCredit(int byteCount) {}

              @Override
              public void handleCancel(String reason) {}
            });
    upload.write(body.clone());
    upload.end();
    return upload;
  }

  /** Applies the limits that a node's gateway checks. */
  private static void checkLimits(Request request) {
    boolean isStreamable =
        request.getHeader("idempotency-key").isEmpty()
            && !List.of("GET", "HEAD").contains(request.method());
    if (request.body().length > Limits.MAX_MESSAGE_BYTES && !isStreamable) {
      throw createException(
          ErrorCode.TOO_LARGE,
          "the body has %d bytes; the limit is %d"
              .formatted(request.body().length, Limits.MAX_MESSAGE_BYTES));
    }
    int keyBytes =
        request.getHeader("idempotency-key").map(key -> Codec.STRING.encode(key).length).orElse(1);
    if (keyBytes == 0 || keyBytes > Limits.MAX_IDEMPOTENCY_KEY_BYTES) {
      throw createException(
          ErrorCode.BAD_REQUEST,
          "Idempotency-Key must have 1 to %d bytes, got %d"
              .formatted(Limits.MAX_IDEMPOTENCY_KEY_BYTES, keyBytes));
    }
  }

  private static Position parseLastPosition(String text) {
    try {
      return Position.parse(text);
    } catch (IllegalArgumentException e) {
      throw createException(
          ErrorCode.BAD_REQUEST, "invalid Tenure-Last-Position: " + e.getMessage());
    }
  }

  /** A refusal with a status of its own arrives as a problem document, as it does at a client. */
  private static void throwIfRefusal(InvocationResult.Answered answered) {
    if (answered.status() < 400
        || !answered.headers().contains(Map.entry("content-type", "application/problem+json"))) {
      return;
    }
    Map<?, ?> problem;
    try {
      problem = HostEnvironment.EMPTY.getJsonCodec(Map.class).decode(answered.body());
    } catch (IllegalArgumentException _) {
      return;
    }
    if (problem.get("code") instanceof String code
        && problem.get("detail") instanceof String detail
        && problem.containsKey("outcome")) {
      throw new CallFailedException(new HostError(code, Outcome.REFUSED, detail, 0));
    }
  }

  private Principal authorize(Request request, boolean isWebSocket) {
    AccessRule rule =
        cluster
            .getApplication()
            .findDefinition(id.type())
            .map(
                definition ->
                    Objects.requireNonNullElseGet(definition.accessRule(), AccessRule.Public::new))
            .orElseThrow(
                () ->
                    createException(
                        ErrorCode.UNKNOWN_TYPE, "the host has no object type " + id.type()));
    var withoutBody =
        new Request(
            request.method(), request.path(), request.query(), request.headers(), new byte[0]);
    AccessRule.Decision decision;
    try {
      String presented = token.isEmpty() ? RequestTokens.findToken(request) : token;
      decision =
          Objects.requireNonNull(
              rule.authorize(
                  new AccessRequest(id, withoutBody, presented, isWebSocket, cluster.getTime())));
    } catch (RefusedException e) {
      throw new CallFailedException(AccessErrors.fromRefusal(e));
    } catch (RuntimeException e) {
      var failure = new CallFailedException(AccessErrors.fromFailure(id.type(), e));
      failure.initCause(e);
      throw failure;
    }
    return switch (decision) {
      case AccessRule.Allowed(Principal principal) -> principal;
      case AccessRule.Denied denied ->
          throw new CallFailedException(AccessErrors.fromDenial(denied));
    };
  }

  private static CallFailedException createException(ErrorCode code, String message) {
    return new CallFailedException(HostError.of(code, message));
  }
}
