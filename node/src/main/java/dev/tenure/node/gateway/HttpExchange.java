package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.Readiness;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.OutcomeCallback;
import dev.tenure.node.app.StaticPage;
import dev.tenure.node.script.ScriptApplication;
import dev.tenure.node.script.ScriptRequest;
import dev.tenure.node.script.ScriptResponse;
import dev.tenure.node.tracing.RequestSpan;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one HTTP request: a health check, a static page, a request to an object, or a WebSocket
 * upgrade. It holds the memory of the request, which may outlast the connection.
 *
 * <p>Thread: the connection's I/O thread, except inside the tasks that are handed to a loop.
 */
final class HttpExchange {

  private final ClientConnection connection;
  private final GatewayContext context;

  private final HttpHandler handler;
  private final HttpRequest request;
  private final HeadMemory headMemory;
  private final MessageBuffer.Message body;
  private final @Nullable BodyStream bodyStream;
  private @Nullable String allowedOrigin;
  private @Nullable RequestSpan span;

  HttpExchange(
      ClientConnection connection,
      HttpHandler handler,
      HttpRequest request,
      HeadMemory headMemory,
      MessageBuffer.Message body,
      @Nullable BodyStream bodyStream) {
    this.connection = connection;
    this.context = connection.context;

    this.handler = handler;
    this.request = request;
    this.headMemory = headMemory;
    this.body = body;
    this.bodyStream = bodyStream;
  }

  void start() {
    try {
      RequestTarget target = RequestTarget.parse(request.uri());
      if (target.isObjectPath()) {
        serveObject(target);
      } else {
        serveNodePath(target);
      }
    } catch (RequestRejectedException e) {
      sendProblem(e.getError());
    }
  }

  private void serveNodePath(RequestTarget target) throws RequestRejectedException {
    ScriptApplication script = context.script;
    String path;
    try {
      path = target.decodePath();
    } catch (RequestRejectedException e) {
      if (script == null || !script.hasEntry()) {
        throw e;
      }
      // No page has such a path, but the entry gets it undecoded.
      serveEntry(script, target);
      return;
    }
    boolean isHealthCheck = path.equals("/ready") || path.equals("/live");
    Optional<StaticPage> page =
        isHealthCheck ? Optional.empty() : context.findPage(request, target.path(), path);
    boolean isRead =
        request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    if (script != null
        && script.hasEntry()
        && !isHealthCheck
        && (page.isEmpty() || !isRead || WebSocketUpgrade.isRequested(request))) {
      serveEntry(script, target);
      return;
    }
    if (!isHealthCheck && page.isEmpty()) {
      throw new RequestRejectedException(
          ErrorCode.NOT_FOUND, "no such page; objects are at /objects/TYPE/NAME");
    }
    if (!isRead) {
      HttpReply reply =
          HttpReply.createProblem(
              HostError.of(ErrorCode.METHOD_NOT_ALLOWED, "this path takes GET and HEAD only"));
      reply.headers().add(HttpHeaderNames.ALLOW, "GET, HEAD");
      sendReply(reply);
    } else if (page.isPresent()) {
      sendReply(HttpReply.createPage(page.get(), request.headers()));
    } else {
      checkHealth(path.equals("/live"));
    }
  }

  /** Both checks pass through every loop, so one that is stuck fails them by timeout. */
  private void checkHealth(boolean isLivenessCheck) {
    if (!isLivenessCheck) {
      context.shutdownDelay.recordReadinessCheck(System.nanoTime());
    }
    var remainingCount = new AtomicInteger(context.shards.size());
    Runnable answer =
        () -> {
          Readiness readiness = context.getReadiness();
          HttpReply reply =
              isLivenessCheck || readiness == Readiness.READY
                  ? HttpReply.createText("ok\n")
                  : HttpReply.createProblem(createNotReadyError(readiness));
          connection.execute(() -> sendReply(reply));
        };
    for (GatewayShard shard : context.shards) {
      shard.loop.execute(
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              context.loop.execute(answer);
            }
          });
    }
  }

  private static HostError createNotReadyError(Readiness readiness) {
    return HostError.of(ErrorCode.UNAVAILABLE, "not ready: " + readiness.getDescription());
  }

  /** The entry decides which origins it serves, as on Cloudflare. */
  private void serveEntry(ScriptApplication script, RequestTarget target)
      throws RequestRejectedException {
    context.origins.checkHost(request.headers());
    if (!script.isStarted()) {
      throw new RequestRejectedException(createNotReadyError(Readiness.WAITING_FOR_BUCKET));
    } else if (script.isEntryClosed()) {
      throw new RequestRejectedException(createNotReadyError(Readiness.LEAVING));
    }
    var _ =
        script
            .fetch(createScriptRequest(target.path(), target.query()))
            .thenAccept(
                response ->
                    connection.execute(
                        () -> sendScriptResponse(response, Principal.ANONYMOUS, null, "")));
  }

  private ScriptRequest createScriptRequest(String path, String query) {
    return ScriptMessages.createRequest(
            context.identifyClient(connection.channel, request), request, path, query, body.bytes())
        .withStreams(bodyStream);
  }

  private void sendScriptResponse(
      ScriptResponse response, Principal principal, @Nullable Position position, String ownerName) {
    try {
      ScriptResponse.Upgrade accepted = response.findUpgrade();
      if (accepted == null) {
        sendReply(ScriptMessages.createReply(response).addSource(position, ownerName));
        return;
      }
      ObjectRequest attachment = ScriptMessages.createAttachment(accepted, context.shards.size());
      var upgrade = new WebSocketUpgrade(connection, request, attachment);
      upgrade.acceptAsScript(response);
      completeUpgrade(upgrade, attachment, principal);
    } catch (RequestRejectedException e) {
      sendProblem(e.getError());
    } catch (RuntimeException e) {
      response.discard();
      sendProblem(
          HostError.of(ErrorCode.HANDLER_FAILED, "the response is invalid: " + e.getMessage())
              .withOutcome(Outcome.UNKNOWN));
    }
  }

  private void serveObject(RequestTarget target) throws RequestRejectedException {
    allowedOrigin = context.origins.checkOrigin(request.headers());
    if (OriginPolicy.isPreflight(request)) {
      sendReply(OriginPolicy.createPreflightReply(request.headers()));
      return;
    }
    request
        .headers()
        .set(
            ObjectRequest.CLIENT_ADDRESS,
            context.identifyClient(connection.channel, request).address());
    ObjectRequest objectRequest = ObjectRequest.parse(request, target, context.shards.size());
    if (WebSocketUpgrade.isRequested(request)) {
      serveSocket(objectRequest);
    } else {
      checkRouters();
      authorize(objectRequest, false, principal -> submitRequest(objectRequest, principal));
    }
  }

  private void serveSocket(ObjectRequest objectRequest) throws RequestRejectedException {
    var upgrade = new WebSocketUpgrade(connection, request, objectRequest);
    if (!upgrade.isFramed()) {
      checkRouters();
    } else if (context.admission.isHolding()
        && AbandonedHandshakeFilter.isAbandoned(connection.channel)) {
      // The libraries give up a second socket after 1 s, so a backlog consists mostly of those.
      context.events.recordEvent("socket_abandoned_at_start");
      body.release();
      headMemory.release();
      connection.close();
      return;
    }
    SocketAdmission.Decision decision =
        context.admission.decideSocket(
            objectRequest.objectId(), upgrade.isFramed(), WebSocketUpgrade.isMove(request));
    if (decision == SocketAdmission.Decision.REFUSE) {
      context.events.recordEvent("socket_refused_at_start");
      sendProblem(context.admission.createRefusal());
    } else if (upgrade.isFramed()) {
      upgrade.setDecision(decision);
      // A browser can neither set headers nor see a refusal, so the Hello is authorized instead.
      completeUpgrade(upgrade, objectRequest, null);
    } else if (context.script != null) {
      // The script's own response accepts the socket.
      authorize(objectRequest, true, principal -> submitRequest(objectRequest, principal));
    } else {
      authorize(
          objectRequest, true, principal -> completeUpgrade(upgrade, objectRequest, principal));
    }
  }

  private void checkRouters() throws RequestRejectedException {
    if (!context.hasRouters()) {
      throw new RequestRejectedException(createNotReadyError(Readiness.WAITING_FOR_BUCKET));
    }
  }

  private void authorize(
      ObjectRequest objectRequest, boolean isWebSocket, Consumer<Principal> onAdmitted) {
    if (context.script != null && context.script.isFetchStubOnly(objectRequest.objectId().type())) {
      sendProblem(
          HostError.of(
              ErrorCode.FORBIDDEN,
              "this path serves only tenure.v1; reach the object's fetch through the entry,"
                  + " or set tenure.classes.CLASS.direct_fetch"));
      return;
    }
    context.authorizer.authorize(
        objectRequest,
        "",
        isWebSocket ? Authorizer.Purpose.NEW_SOCKET : Authorizer.Purpose.HTTP_REQUEST,
        connection.channel,
        result -> {
          switch (result) {
            case Authorizer.Admitted(Principal principal) -> reserveClaims(principal, onAdmitted);
            case Authorizer.Rejected(HostError error) -> sendProblem(error);
          }
        });
  }

  private void reserveClaims(Principal principal, Consumer<Principal> onReserved) {
    try {
      headMemory.growBy(HeadMemory.measureClaims(principal));
    } catch (RequestRejectedException e) {
      sendProblem(e.getError());
      return;
    }
    onReserved.accept(principal);
  }

  private void completeUpgrade(
      WebSocketUpgrade upgrade, ObjectRequest objectRequest, @Nullable Principal principal) {
    if (!handler.isKeepAlive()) {
      sendProblem(HostError.of(ErrorCode.UNAVAILABLE, "the connection is closing"));
      return;
    }
    body.release();
    headMemory.retainUntilClosed(connection.channel);
    if (connection.channel.isActive()) {
      GatewayShard shard = context.placeSocket(objectRequest, connection.channel);
      shard.receiver.addChannel(connection.channel, connection);
      connection.moveToWorker(shard.worker, () -> upgrade.complete(shard, principal));
    }
  }

  private void submitRequest(ObjectRequest objectRequest, Principal principal) {
    GatewayShard shard = context.shards.get(objectRequest.shardIndex());
    Invocation.Http invocation =
        traceRequest(
            objectRequest.objectId(),
            context.script == null
                ? objectRequest.createInvocation(principal, body.bytes()).withStreams(bodyStream)
                : createScriptRequest(objectRequest.path(), objectRequest.query())
                    .createInvocation(
                        principal, objectRequest.idempotencyKey(), objectRequest.lastPosition()));
    OutcomeCallback callback =
        (outcome, ownerName) -> {
          byte[] responseBody =
              outcome instanceof InvocationResult.Answered answered ? answered.body() : new byte[0];
          context.countResponse(responseBody, 1);
          connection.execute(
              () -> {
                if (context.script != null
                    && outcome instanceof InvocationResult.Answered answered) {
                  sendScriptResponse(
                      ScriptResponse.fromAnswer(answered),
                      principal,
                      answered.position(),
                      ownerName);
                } else {
                  sendOutcome(outcome, ownerName);
                }
                context.countResponse(responseBody, -1);
              });
        };
    shard.loop.execute(
        () -> {
          shard
              .getRouter()
              .submitRequest(
                  objectRequest.objectId(), objectRequest.objectKey(), invocation, callback);
          body.release();
        });
  }

  private Invocation.Http traceRequest(ObjectId objectId, Invocation.Http invocation) {
    span = context.tracer == null ? null : context.tracer.startRequest(objectId, invocation);
    return span == null ? invocation : span.replaceTraceParent(invocation);
  }

  private void sendOutcome(InvocationResult.Final outcome, String ownerName) {
    if (!(outcome instanceof InvocationResult.Answered)) {
      context.errorTotal.increment();
    }
    try {
      sendReply(HttpReply.createFromOutcome(outcome, ownerName));
    } catch (RuntimeException e) {
      outcome.discard();
      headMemory.release();
      connection.closeAfterException(e);
    }
  }

  private void sendProblem(HostError error) {
    context.errorTotal.increment();
    sendReply(HttpReply.createProblem(error));
  }

  private void sendReply(HttpReply reply) {
    body.release();
    headMemory.release();
    if (span != null) {
      span.endWithStatus(reply.status().code());
    }
    if (allowedOrigin != null) {
      OriginPolicy.addCorsHeaders(reply.headers(), allowedOrigin);
    }
    if (WebSocketUpgrade.isRequested(request)) {
      reply
          .headers()
          .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WebSocketUpgrade.WEBSOCKET_VERSION);
    }
    handler.sendReply(reply);
  }
}
