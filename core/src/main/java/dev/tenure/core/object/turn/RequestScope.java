package dev.tenure.core.object.turn;

import dev.tenure.api.RequestBody;
import dev.tenure.api.Response;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.wire.ErrorCode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a transaction that answers an HTTP request, or defers its answer.
 *
 * <p>Thread: a turn.
 */
final class RequestScope {
  private final Invocation.Http request;
  private boolean isFirstHandler;
  private @Nullable RequestBody body;
  private @Nullable BodyStream responseStream;

  /** A script's stream belongs to its commit, which may be applied again. */
  private boolean ownsResponseStream;

  RequestScope(Invocation.Http request) {
    this.request = request;
  }

  /** Notes that the transaction is that of {@code onRequest}. */
  void markFirstHandler() {
    isFirstHandler = true;
  }

  RequestBody getBody(Function<Invocation.Http, RequestBody> factory) {
    if (!isFirstHandler) {
      throw new IllegalStateException("getRequestBody is called outside onRequest");
    }
    if (body == null) {
      body = factory.apply(request);
    }
    return body;
  }

  /** Makes {@code stream} the body of the response, or throws if that cannot have one. */
  void setHandlerStream(BodyStream stream) {
    if (responseStream != null) {
      throw new IllegalStateException("streamResponse is called twice for one request");
    } else if (!request.acceptsStream()) {
      throw new HostRefusedException(
          ErrorCode.UNAVAILABLE, "the client's node runs a release without streamed responses");
    } else if (!request.allowsStreamedResponse()) {
      throw new HostRefusedException(
          ErrorCode.BAD_REQUEST,
          "this response is streamed, so it cannot be stored for an Idempotency-Key");
    }
    responseStream = stream;
    ownsResponseStream = true;
  }

  void setScriptStream(@Nullable BodyStream stream) {
    responseStream = stream;
  }

  @Nullable BodyStream getResponseStream() {
    return responseStream;
  }

  /** Throws unless {@code response} can be the head of the stream, if there is one. */
  void checkHead(Response response, boolean isDeferred) {
    if (responseStream != null && (isDeferred || response.body().length > 0)) {
      throw new IllegalStateException(
          "the handler that calls streamResponse must return a response with an empty body");
    }
  }

  /** Ends the stream of a transaction that has rolled back, whose instance may keep it. */
  void rollBack() {
    if (responseStream != null && ownsResponseStream) {
      responseStream.abort("the handler has failed");
    }
    responseStream = null;
  }
}
