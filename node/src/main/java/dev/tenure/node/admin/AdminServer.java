package dev.tenure.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tenure.api.ObjectId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.node.admin.AdminAccess.Level;
import dev.tenure.node.common.BlockingTasks;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.OperatorException;
import dev.tenure.wire.HostError;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The admin port: health, metrics, status, drain and the status page. It uses the JDK's server, so
 * that it shares no thread with clients or peers.
 *
 * <p>Thread: one for each request.
 */
public final class AdminServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
  private static final long ANSWER_TIMEOUT_SECONDS = 15;
  private static final int CLOSE_TIMEOUT_SECONDS = 1;
  private static final String TEXT = "text/plain; charset=utf-8";

  private final HttpServer server;
  private final AdminAccess access;
  private final Map<String, Route> routes;

  private record Response(int status, String contentType, byte[] body) {
    static Response createText(int status, String text) {
      return new Response(status, TEXT, (text + "\n").getBytes(StandardCharsets.UTF_8));
    }

    static Response createJson(Object value) {
      return new Response(200, "application/json", JsonMapper.shared().writeValueAsBytes(value));
    }
  }

  private record Route(String method, Level level, Handler handler) {}

  private interface Handler {
    Response handle(HttpExchange exchange) throws Exception;
  }

  public AdminServer(
      HostPort address, AdminAccess access, AdminBackend backend, NodeMetrics metrics) {
    this.access = access;
    routes = createRoutes(backend, metrics);
    // The JDK's server takes its limits only from properties.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    // In seconds, although the module's Javadoc says milliseconds.
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try {
      server = HttpServer.create(address.resolve(), 0, "/", this::handleExchange);
    } catch (IOException e) {
      throw new OperatorException("cannot listen on " + address + ": " + e, e);
    }
    server.setExecutor(BlockingTasks.EXECUTOR);
  }

  public void start() {
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  private Map<String, Route> createRoutes(AdminBackend backend, NodeMetrics metrics) {
    Callable<NodeStatus> status = () -> waitForAnswer(backend.fetchNodeStatus());
    return Map.ofEntries(
        createFileRoute("/", "index.html", "text/html"),
        createFileRoute("/admin.css", "admin.css", "text/css"),
        createFileRoute("/admin.js", "admin.js", "text/javascript"),
        createFileRoute("/plot.js", "plot.js", "text/javascript"),
        Map.entry("/live", new Route("GET", Level.PUBLIC, _ -> checkLiveness(status))),
        Map.entry("/ready", new Route("GET", Level.PUBLIC, _ -> checkReadiness(status))),
        Map.entry(
            "/metrics", new Route("GET", Level.MONITORING, _ -> scrapeMetrics(metrics, status))),
        Map.entry(
            "/api/node",
            new Route("GET", Level.MONITORING, exchange -> describeNode(status.call(), exchange))),
        createJsonRoute(
            "GET", "/api/fleet", Level.OPERATOR, () -> waitForAnswer(backend.fetchFleetStatus())),
        createJsonRoute(
            "GET",
            ZoneSpread.PATH,
            Level.OPERATOR,
            () -> ZoneSpread.create(waitForAnswer(backend.fetchFleetStatus()))),
        createJsonRoute("GET", "/api/latency", Level.MONITORING, metrics::getRecentLatencies),
        Map.entry(
            ObjectView.PATH,
            new Route(
                "GET", Level.OPERATOR, exchange -> viewObject(backend, exchange.getRequestURI()))),
        Map.entry(
            ObjectCommandRequest.PATH,
            new Route(
                "POST",
                Level.OPERATOR,
                exchange -> executeCommand(backend, exchange.getRequestURI()))),
        Map.entry(
            AdminBackend.DeployResult.PATH,
            new Route("POST", Level.OPERATOR, _ -> deploy(backend))),
        // The node bounds this wait with its shutdown timeout.
        createJsonRoute("POST", "/api/drain", Level.OPERATOR, () -> backend.drain().get()));
  }

  private static Map.Entry<String, Route> createJsonRoute(
      String method, String path, Level level, Callable<?> source) {
    return Map.entry(path, new Route(method, level, _ -> Response.createJson(source.call())));
  }

  private static Map.Entry<String, Route> createFileRoute(String path, String name, String type) {
    Handler handler =
        _ -> {
          try (InputStream file =
              Objects.requireNonNull(AdminServer.class.getResourceAsStream(name), name)) {
            return new Response(200, type + "; charset=utf-8", file.readAllBytes());
          }
        };
    return Map.entry(path, new Route("GET", Level.PUBLIC, handler));
  }

  /** Only an operator sees the names of objects. */
  private Response describeNode(NodeStatus status, HttpExchange exchange) {
    JsonNode json = JsonMapper.shared().valueToTree(status);
    if (!access.isOperator(exchange.getRequestHeaders())) {
      for (String field : NodeStatus.OBJECT_NAME_FIELDS) {
        json.findParents(field).forEach(parent -> ((ObjectNode) parent).remove(field));
      }
    }
    return Response.createJson(json);
  }

  private static Response checkLiveness(Callable<NodeStatus> status) throws Exception {
    status.call();
    return Response.createText(200, "live");
  }

  private static Response checkReadiness(Callable<NodeStatus> status) throws Exception {
    NodeStatus current = status.call();
    return current.ready()
        ? Response.createText(200, "ready")
        : Response.createText(503, "not ready: " + current.readiness());
  }

  private static Response viewObject(AdminBackend backend, URI uri) throws Exception {
    ObjectId objectId;
    try {
      objectId = ObjectView.parseObjectId(uri);
    } catch (IllegalArgumentException e) {
      return Response.createText(400, String.valueOf(e.getMessage()));
    }
    return Response.createJson(waitForAnswer(backend.fetchObjectView(objectId)));
  }

  private static Response executeCommand(AdminBackend backend, URI uri)
      throws InterruptedException, ExecutionException {
    ObjectCommandRequest request;
    try {
      request = ObjectCommandRequest.parse(uri);
    } catch (IllegalArgumentException e) {
      return Response.createText(400, String.valueOf(e.getMessage()));
    }
    return switch (backend.executeCommand(request).get()) {
      case ObjectCommand.Done done ->
          Response.createJson(
              new ObjectCommandRequest.Answer(
                  request.objectId().toString(),
                  done.position().toString(),
                  request.isErasure() && backend.checkHeld(request.objectId()).get()
                      ? "a backup or export that is running keeps its history in the bucket until it ends"
                      : null));
      case ObjectCommand.Failed(HostError error) ->
          Response.createText(error.getHttpStatus(), error.code() + ": " + error.message());
    };
  }

  private static Response deploy(AdminBackend backend) {
    try {
      return Response.createJson(backend.deploy());
    } catch (IOException | OperatorException e) {
      LOG.warn("The deploy was refused: {}", e.getMessage());
      return Response.createText(409, String.valueOf(e.getMessage()));
    }
  }

  private static Response scrapeMetrics(NodeMetrics metrics, Callable<NodeStatus> status)
      throws Exception {
    byte[] body = metrics.scrape(status.call()).getBytes(StandardCharsets.UTF_8);
    return new Response(200, "text/plain; version=0.0.4; charset=utf-8", body);
  }

  private static <T> T waitForAnswer(CompletableFuture<T> answer)
      throws InterruptedException, ExecutionException, TimeoutException {
    return answer.get(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().close();
      Response response = createResponse(exchange);
      var headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      if (response.status() == 401) {
        headers.set("WWW-Authenticate", "Bearer");
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
        return;
      }
      exchange.sendResponseHeaders(response.status(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private Response createResponse(HttpExchange exchange) {
    Route route = routes.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return Response.createText(404, "no such path on the admin port");
    }
    if (!route.method().equals(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", route.method());
      return Response.createText(405, "this path takes " + route.method());
    }
    Optional<AdminAccess.Refusal> refusal =
        access.findRefusal(route.level(), route.method(), exchange.getRequestHeaders());
    if (refusal.isPresent()) {
      return Response.createText(refusal.get().status(), refusal.get().reason());
    }
    try {
      return route.handler().handle(exchange);
    } catch (TimeoutException e) {
      return Response.createText(503, "the core loop does not answer");
    } catch (Exception e) {
      LOG.error("Admin request {} failed", exchange.getRequestURI().getRawPath(), e);
      return Response.createText(500, "internal error; see the node's log");
    }
  }

  /** Lets the answer to a drain request leave first. */
  @Override
  public void close() {
    server.stop(CLOSE_TIMEOUT_SECONDS);
  }
}
