package dev.tenure.node.tracing;

import dev.tenure.core.port.TurnTracer;
import dev.tenure.core.session.endpoint.Invocation;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import java.util.ArrayList;
import java.util.Map;

/** The gateway's span of one sampled HTTP request. Thread: any. */
public final class RequestSpan {
  private final Span span;

  RequestSpan(Span span) {
    this.span = span;
  }

  /** Returns {@code request} with this span as its parent, for the owner and the application. */
  public Invocation.Http replaceTraceParent(Invocation.Http request) {
    var headers = new ArrayList<>(request.headers());
    headers.removeIf(header -> header.getKey().equals(TurnTracer.TRACE_PARENT_HEADER));
    W3CTraceContextPropagator.getInstance()
        .inject(
            Context.root().with(span),
            headers,
            (_, name, value) -> headers.add(Map.entry(name, value)));
    return new Invocation.Http(
        request.principal(),
        request.method(),
        request.path(),
        request.query(),
        headers,
        request.body(),
        request.idempotencyKey(),
        request.lastPosition(),
        request.bodyStream(),
        request.acceptsStream());
  }

  public void endWithStatus(int httpStatus) {
    span.setAttribute("http.response.status_code", httpStatus);
    if (httpStatus >= 500) {
      span.setStatus(StatusCode.ERROR);
    }
    span.end();
  }
}
