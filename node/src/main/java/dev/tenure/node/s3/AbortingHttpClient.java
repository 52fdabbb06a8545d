package dev.tenure.node.s3;

import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Hands each HTTP request to the calling thread's {@link Attempt}, so that a timeout can close its
 * connection. Socket timeouts are not enough, because a blocking write has none.
 */
record AbortingHttpClient(SdkHttpClient delegate) implements SdkHttpClient {
  static final ScopedValue<Attempt> CURRENT_ATTEMPT = ScopedValue.newInstance();

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest executable = delegate.prepareRequest(request);
    CURRENT_ATTEMPT.get().attachRequest(executable);
    return executable;
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
