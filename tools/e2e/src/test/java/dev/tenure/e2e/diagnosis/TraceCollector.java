package dev.tenure.e2e.diagnosis;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** An OTLP/HTTP endpoint on loopback. */
final class TraceCollector implements AutoCloseable {
  record Span(
      String node,
      String name,
      String object,
      String applicationVersion,
      String traceId,
      String spanId,
      String parentId,
      long startNanos,
      long endNanos) {}

  private final List<Span> spans = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  TraceCollector() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/v1/traces",
            this::handleExport);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/traces";
  }

  List<Span> findSpans(Predicate<Span> filter) {
    return spans.stream().filter(filter).toList();
  }

  private void handleExport(HttpExchange exchange) throws IOException {
    try (exchange) {
      for (var resource :
          ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList()) {
        String node =
            getAttribute(resource.getResource().getAttributesList(), "service.instance.id");
        resource.getScopeSpansList().stream()
            .flatMap(scope -> scope.getSpansList().stream())
            .map(
                span ->
                    new Span(
                        node,
                        span.getName(),
                        getAttribute(span.getAttributesList(), "tenure.object"),
                        getAttribute(span.getAttributesList(), "tenure.application_version"),
                        formatId(span.getTraceId()),
                        formatId(span.getSpanId()),
                        formatId(span.getParentSpanId()),
                        span.getStartTimeUnixNano(),
                        span.getEndTimeUnixNano()))
            .forEach(spans::add);
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private static String getAttribute(List<KeyValue> attributes, String key) {
    return attributes.stream()
        .filter(pair -> pair.getKey().equals(key))
        .map(pair -> pair.getValue().getStringValue())
        .findAny()
        .orElse("");
  }

  private static String formatId(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
