package dev.tenure.node.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * Closes the connections that the SDK would keep: that of a request whose {@link Attempt} timed
 * out, since a blocking socket write has no timeout, and that of a refused upload.
 */
record AbortingHttpClient(SdkHttpClient delegate) implements SdkHttpClient {
  static final ScopedValue<Attempt> CURRENT_ATTEMPT = ScopedValue.newInstance();
  private static final int MAX_ERROR_BYTES = 64 << 10;

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest executable = delegate.prepareRequest(request);
    CURRENT_ATTEMPT.get().attachRequest(executable);
    return new ErrorBufferingRequest(
        executable, request.httpRequest().method() == SdkHttpMethod.PUT);
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }

  /**
   * Reads an error body before the SDK does, so that an incomplete one throws. The SDK ignores I/O
   * errors there, and would report a truncated NoSuchKey as a 404 without an error code.
   *
   * <p>MinIO closes a connection after refusing an upload on it, without announcing that. Reusing
   * it would fail the read that follows every rejected write (R4), and so never resolve the write.
   */
  private record ErrorBufferingRequest(ExecutableHttpRequest delegate, boolean isUpload)
      implements ExecutableHttpRequest {
    @Override
    public HttpExecuteResponse call() throws IOException {
      HttpExecuteResponse response = delegate.call();
      if (response.httpResponse().isSuccessful() || response.responseBody().isEmpty()) {
        return response;
      }
      // Reading the end of the stream would return the connection to the pool.
      long length =
          response
              .httpResponse()
              .firstMatchingHeader("Content-Length")
              .map(Long::parseLong)
              .orElse(Long.MAX_VALUE);
      AbortableInputStream stream = response.responseBody().get();
      byte[] body = new byte[(int) Math.min(length, MAX_ERROR_BYTES)];
      int byteCount;
      boolean isReusable = false;
      try {
        byteCount = stream.readNBytes(body, 0, body.length);
        isReusable = !isUpload && stream.read() < 0;
      } finally {
        if (isReusable) {
          stream.close();
        } else {
          stream.abort();
        }
      }
      return HttpExecuteResponse.builder()
          .response(response.httpResponse())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body, 0, byteCount)))
          .build();
    }

    @Override
    public void abort() {
      delegate.abort();
    }
  }
}
