package dev.tenure.node.tracing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.TurnTracer;
import dev.tenure.core.session.endpoint.Invocation;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Exports spans over OTLP/HTTP. A thread of the SDK sends them from a bounded queue, which drops
 * spans while the collector is slow. Only this package refers to OpenTelemetry.
 *
 * <p>Thread: any.
 */
public final class NodeTracer implements TurnTracer, AutoCloseable {
  private static final String OBJECT_ATTRIBUTE = "tenure.object";
  private static final long FLUSH_TIMEOUT_SECONDS = 2;

  /** Presents the value of {@code traceparent} as a set of headers. */
  private static final class TraceParentGetter implements TextMapGetter<String> {
    @Override
    public Iterable<String> keys(String traceParent) {
      return List.of(TRACE_PARENT_HEADER);
    }

    @Override
    public @Nullable String get(@Nullable String traceParent, String name) {
      return name.equals(TRACE_PARENT_HEADER) ? traceParent : null;
    }
  }

  private final SdkTracerProvider provider;
  private final Tracer tracer;
  private final double sampleRatio;
  private volatile String applicationVersion = "";

  public NodeTracer(URI endpoint, double sampleRatio, String nodeName) {
    this.sampleRatio = sampleRatio;
    var exporter = OtlpHttpSpanExporter.builder().setEndpoint(endpoint.toString()).build();
    provider =
        SdkTracerProvider.builder()
            .addResource(
                Resource.builder()
                    .put("service.name", "tenure")
                    .put("service.instance.id", nodeName)
                    .build())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter)
                    .setScheduleDelay(Duration.ofSeconds(1))
                    .build())
            .build();
    tracer = provider.get("dev.tenure");
  }

  /** It is no attribute of the resource, because a deploy of a bundle changes it. */
  public void setApplicationVersion(String version) {
    applicationVersion = version;
  }

  private SpanBuilder createObjectSpan(String name, ObjectId objectId) {
    return tracer
        .spanBuilder(name)
        .setAttribute(OBJECT_ATTRIBUTE, objectId.toString())
        .setAttribute("tenure.application_version", applicationVersion);
  }

  /** Starts the gateway's span, or returns null if {@code request} is not sampled. */
  public @Nullable RequestSpan startRequest(ObjectId objectId, Invocation.Http request) {
    Context parent = parseParent(request.findHeader(TRACE_PARENT_HEADER));
    var parentSpan = Span.fromContext(parent).getSpanContext();
    if (parentSpan.isValid() ? !parentSpan.isSampled() : !drawSample()) {
      return null;
    }
    return new RequestSpan(
        createObjectSpan(request.method() + " /objects/" + objectId.type(), objectId)
            .setParent(parent)
            .setSpanKind(SpanKind.SERVER)
            .setAttribute("http.request.method", request.method())
            .startSpan());
  }

  @Override
  public boolean isParentSampled(String traceParent) {
    return Span.fromContext(parseParent(traceParent)).getSpanContext().isSampled();
  }

  @Override
  public boolean drawSample() {
    return ThreadLocalRandom.current().nextDouble() < sampleRatio;
  }

  @Override
  public void sampleOperation(String operation, ObjectId objectId, long durationNanos) {
    if (drawSample()) {
      Instant end = Instant.now();
      createObjectSpan(operation + " " + objectId.type(), objectId)
          .setNoParent()
          .setStartTimestamp(end.minusNanos(durationNanos))
          .startSpan()
          .end(end);
    }
  }

  @Override
  public void exportTurn(Sample sample, long releaseNanos) {
    long epochOffsetNanos =
        ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();
    Span turn =
        createObjectSpan("turn " + sample.objectId().type(), sample.objectId())
            .setParent(parseParent(sample.traceParent()))
            .setStartTimestamp(epochOffsetNanos + sample.arrivalNanos(), NANOSECONDS)
            .setAttribute("tenure.handler", sample.handlerName())
            .setAttribute("tenure.item_count", sample.itemCount())
            .startSpan();
    List<String> stageNames = List.of("queue", "handler", "commit");
    long[] boundsNanos = {
      sample.arrivalNanos(), sample.startNanos(), sample.endNanos(), releaseNanos
    };
    for (int index = 0; index < stageNames.size(); index++) {
      tracer
          .spanBuilder(stageNames.get(index))
          .setParent(Context.root().with(turn))
          .setStartTimestamp(epochOffsetNanos + boundsNanos[index], NANOSECONDS)
          .startSpan()
          .end(epochOffsetNanos + boundsNanos[index + 1], NANOSECONDS);
    }
    turn.end(epochOffsetNanos + releaseNanos, NANOSECONDS);
  }

  @Override
  public void close() {
    provider.shutdown().join(FLUSH_TIMEOUT_SECONDS, SECONDS);
  }

  private static Context parseParent(@Nullable String traceParent) {
    return W3CTraceContextPropagator.getInstance()
        .extract(Context.root(), traceParent, new TraceParentGetter());
  }
}
