package dev.tenure.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Blocking HTTP calls to the processes of a local cluster. */
public final class LoopbackHttp {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  private LoopbackHttp() {}

  /** Sends a request. {@code headers} alternates names and values. */
  public static HttpResponse<String> send(String method, URI uri, String body, String... headers) {
    return send(method, uri, body, REQUEST_TIMEOUT, headers);
  }

  public static HttpResponse<String> send(
      String method, URI uri, String body, Duration timeout, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(method + " " + uri + " failed", e);
    } catch (InterruptedException e) {
      throw Polling.wrapInterruption(e);
    }
  }

  /** Returns the body, or throws unless the status is 2xx. */
  public static String sendExpectingSuccess(
      String method, URI uri, String body, String... headers) {
    HttpResponse<String> response = send(method, uri, body, headers);
    if (response.statusCode() / 100 != 2) {
      throw new IllegalStateException(
          "%s %s answered %d: %s".formatted(method, uri, response.statusCode(), response.body()));
    }
    return response.body();
  }

  /** Returns whether a GET is answered with 200 within two seconds. */
  public static boolean probe(URI uri) {
    try {
      return send("GET", uri, "", Duration.ofSeconds(2)).statusCode() == 200;
    } catch (UncheckedIOException e) {
      return false;
    }
  }
}
