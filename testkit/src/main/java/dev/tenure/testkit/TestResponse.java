package dev.tenure.testkit;

import dev.tenure.api.Codec;
import dev.tenure.api.Position;
import java.util.Map;

/** An object's HTTP response, and the position of the write that it made or last saw. */
public record TestResponse(
    int status, Map<String, String> headers, byte[] body, Position position) {
  public String getText() {
    return Codec.STRING.decode(body);
  }
}
