package dev.tenure.node.s3;

import dev.tenure.node.clock.StoreClock;
import dev.tenure.node.s3.HttpConnection.Request;
import dev.tenure.node.s3.HttpConnection.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends signed requests on one pool. It never retries, because a hidden retry can turn a write that
 * succeeded into a 412 (R4).
 *
 * <p>Thread: any that may block. Results complete on the pool's loop.
 */
record S3Client(S3Endpoint endpoint, HttpPool pool, StoreClock clock) {
  static final byte[] NO_BODY = {};

  /** Far above a listing of 1,000 keys. */
  static final int MAX_DOCUMENT_BYTES = 16 << 20;

  /** {@code key} includes the cluster's prefix, and is empty for the bucket itself. */
  record Call(
      HttpMethod method,
      String key,
      Map<String, String> query,
      Map<String, String> headers,
      byte[] body,
      int maxResponseBytes) {}

  CompletableFuture<Response> send(Call call, Attempt attempt) {
    HttpRequest head =
        endpoint.createRequest(
            call.method(), call.key(), call.query(), call.headers(), call.body());
    var result = new CompletableFuture<Response>();
    attempt.attachRequest(() -> result.cancel(false));
    long sendMillis = clock.getMonotonicMillis();
    pool.send(
        new Request(head, call.body(), call.maxResponseBytes(), attempt::recordProgress), result);
    return result.thenApply(
        response -> {
          clock.recordDate(response.headers().get(HttpHeaderNames.DATE), sendMillis);
          return response;
        });
  }

  /**
   * Sends a request without a body, and waits for its response.
   *
   * @throws S3Exception unless the status is 2xx
   */
  Response sendAndWait(HttpMethod method, String key, Map<String, String> query, Attempt attempt) {
    Response response =
        send(new Call(method, key, query, Map.of(), NO_BODY, MAX_DOCUMENT_BYTES), attempt).join();
    if (!response.isSuccessful()) {
      throw new S3Exception(S3Documents.parseError(response));
    }
    return response;
  }
}
