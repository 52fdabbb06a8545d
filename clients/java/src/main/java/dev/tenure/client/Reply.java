package dev.tenure.client;

import dev.tenure.api.Position;
import java.nio.charset.StandardCharsets;

/** The handler's reply, with the position of the write or of the last write that a query saw. */
public record Reply(Position position, byte[] payload) {
  public String getText() {
    return new String(payload, StandardCharsets.UTF_8);
  }
}
