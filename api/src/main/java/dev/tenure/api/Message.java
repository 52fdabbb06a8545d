package dev.tenure.api;

import java.nio.charset.StandardCharsets;

/** A message from a WebSocket client. */
public interface Message {
  byte[] payload();

  /** Whether a plain socket sent it as a text frame. */
  boolean isText();

  /** Returns the payload decoded as UTF-8. */
  default String getText() {
    return new String(payload(), StandardCharsets.UTF_8);
  }

  /**
   * Over {@code tenure.v1}, sets the bytes that the confirmation carries; a resend gets the same.
   * On a plain socket, sends a frame of this message's kind.
   */
  void reply(byte[] payload);
}
