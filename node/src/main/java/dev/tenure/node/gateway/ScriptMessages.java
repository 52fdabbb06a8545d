package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.node.script.ScriptRequest;
import dev.tenure.node.script.ScriptResponse;
import dev.tenure.wire.HostError;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Map;

/** Presents a client's request to a TypeScript application. */
final class ScriptMessages {
  private static final String CLIENT_ADDRESS_HEADER = "cf-connecting-ip";

  private ScriptMessages() {}

  static ScriptRequest createRequest(
      TrustedProxies.Client client, HttpRequest request, String path, String query, byte[] body) {
    List<Map.Entry<String, String>> headers = ObjectRequest.listHeaders(request);
    headers.removeIf(header -> header.getKey().equals(CLIENT_ADDRESS_HEADER));
    // Cloudflare's programs trust these, because its edge replaces what a client has sent.
    headers.replaceAll(
        header ->
            switch (header.getKey()) {
              case "tenure-client-address", "x-real-ip" ->
                  Map.entry(header.getKey(), client.address());
              case "x-forwarded-proto" ->
                  Map.entry(header.getKey(), client.isTls() ? "https" : "http");
              default -> header;
            });
    headers.add(Map.entry(CLIENT_ADDRESS_HEADER, client.address()));
    return new ScriptRequest(
        request.method().name(),
        ScriptRequest.formatOrigin(client.isTls(), request.headers().get(HttpHeaderNames.HOST)),
        ScriptRequest.formatTarget(path, query),
        headers,
        body);
  }

  static HttpReply createReply(ScriptResponse response) {
    HostError error = response.findError();
    return error == null
        ? HttpReply.createAnswer(response.getStatus(), response.getHeaders(), response.body())
            .withStream(response.bodyStream())
        : HttpReply.createProblem(error);
  }

  /** A socket that the entry closes itself reaches no object, but still needs a shard. */
  static ObjectRequest createAttachment(ScriptResponse.Upgrade upgrade, int shardCount) {
    return upgrade instanceof ScriptResponse.Attach(ObjectId objectId, String path)
        ? ObjectRequest.createAttachment(objectId, path, shardCount)
        : ObjectRequest.createAttachment(new ObjectId("entry", "entry"), "", shardCount);
  }
}
