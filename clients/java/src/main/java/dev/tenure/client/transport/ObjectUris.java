package dev.tenure.client.transport;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.UrlHosts;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Builds the URIs of objects. */
public final class ObjectUris {
  private static final List<String> SCHEMES = List.of("http", "https", "ws", "wss");

  private ObjectUris() {}

  /** Throws {@link IllegalArgumentException} unless {@code nodeUrl} can address a node. */
  public static URI checkNodeUrl(URI nodeUrl) {
    if (!UrlHosts.hasHost(nodeUrl)
        || nodeUrl.getScheme() == null
        || !SCHEMES.contains(nodeUrl.getScheme())
        || nodeUrl.getRawQuery() != null) {
      throw new IllegalArgumentException(
          "expected a node URL as SCHEME://HOST[:PORT] with a scheme in %s, got: %s"
              .formatted(SCHEMES, nodeUrl));
    }
    return nodeUrl;
  }

  /**
   * Returns {@code /objects/TYPE/NAME} with the name percent-encoded as JavaScript does it, because
   * load balancers hash the encoded text.
   */
  public static String buildPath(ObjectId objectId) {
    String name = URLEncoder.encode(objectId.name(), StandardCharsets.UTF_8).replace("+", "%20");
    name =
        name.replace("%21", "!")
            .replace("%27", "'")
            .replace("%28", "(")
            .replace("%29", ")")
            .replace("%7E", "~");
    return "/objects/" + objectId.type() + "/" + name;
  }

  /** Returns {@code TYPE/NAME} of a request target that starts with {@link #buildPath}. */
  static String decodeObjectId(String requestTarget) {
    String[] segments = requestTarget.split("[/?]", 5);
    return segments[2] + "/" + URLDecoder.decode(segments[3], StandardCharsets.UTF_8);
  }

  /** Appends {@code requestTarget}, an encoded path and query, to the node's URL. */
  public static URI buildWebSocketUri(URI nodeUrl, String requestTarget) {
    String base = nodeUrl.toString().replaceFirst("^http", "ws").replaceFirst("/+$", "");
    return URI.create(base + requestTarget);
  }
}
