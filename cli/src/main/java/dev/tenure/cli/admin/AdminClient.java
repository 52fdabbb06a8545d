package dev.tenure.cli.admin;

import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.AdminTokenOption;
import dev.tenure.wire.UrlHosts;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Calls a node's admin port. */
public record AdminClient(URI url, AdminTokenOption token) {
  public static final String DEFAULT_URL = "http://127.0.0.1:7012";
  private static final int MAX_EXCERPT_LENGTH = 500;

  /** The admin port has answered with an error status. */
  static final class RefusedException extends OperatorException {
    private static final long serialVersionUID = 1L;

    final int statusCode;

    RefusedException(int statusCode, String message) {
      super(message);
      this.statusCode = statusCode;
    }
  }

  public AdminClient {
    if (!url.toString().matches("https?://.+") || !UrlHosts.hasHost(url)) {
      throw new IllegalArgumentException(
          "the admin URL is '%s', but must be like %s".formatted(url, DEFAULT_URL));
    }
  }

  /** The JDK's client refuses a host with an underscore, so it gets that host's address. */
  private URI resolveUrl() {
    if (url.getHost() != null) {
      return url;
    }
    try {
      String address = InetAddress.getByName(UrlHosts.getHost(url)).getHostAddress();
      return new URI(url.getScheme(), null, address, UrlHosts.getPort(url), null, null, null);
    } catch (UnknownHostException | URISyntaxException e) {
      throw new OperatorException("no answer from the admin port at " + url + ": " + e, e);
    }
  }

  public <T> T sendRequest(String method, String path, Duration timeout, Class<T> type)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(resolveUrl().resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    token.readToken().ifPresent(value -> request.header("Authorization", "Bearer " + value));
    try {
      CommandEnvironment.AdminResponse response =
          CommandEnvironment.getCurrent().sendAdminRequest(request.build(), timeout);
      if (response.statusCode() != 200) {
        String body = response.body().strip();
        throw new RefusedException(
            response.statusCode(),
            "%s answered %d: %s"
                .formatted(
                    url.resolve(path),
                    response.statusCode(),
                    body.substring(0, Math.min(body.length(), MAX_EXCERPT_LENGTH))));
      }
      return JsonMapper.shared().readValue(response.body(), type);
    } catch (ExecutionException e) {
      throw new OperatorException(
          "no answer from the admin port at " + url + ": " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new OperatorException(
          "no answer from the admin port at %s within %d ms".formatted(url, timeout.toMillis()), e);
    } catch (JacksonException e) {
      throw new OperatorException(
          url + " is not a node's admin port: " + e.getOriginalMessage(), e);
    }
  }
}
