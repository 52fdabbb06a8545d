package dev.tenure.api;

import java.util.Set;

/**
 * One WebSocket. Its tags, attachment, presence and subscriptions last as long as the socket,
 * across failover and while the object is out of memory. Changes and output belong to the current
 * transaction, and have no effect on a closed connection.
 */
public interface Connection {
  /** Returns an id that stays the same for the life of the socket. */
  long getId();

  Principal getPrincipal();

  /** Returns the request that opened the socket. Only the access rule sees its headers. */
  Request getRequest();

  /** Whether the socket carries the application's own frames instead of {@code tenure.v1}. */
  boolean isPlain();

  void send(byte[] payload);

  /** Sends a text frame on a plain socket, and the UTF-8 bytes over {@code tenure.v1}. */
  void sendText(String text);

  /**
   * Closes the socket. {@code code} is 1000 to 1003, 1007 to 1014, or 3000 to 4999. A client
   * library reconnects after 1012 and 1013. After any other code, it stops and drops its mirrors.
   */
  void close(int code, String reason);

  /**
   * Sends the keys that start with {@code prefix}, and then every committed change to them. It
   * needs {@code tenure.v1}. One prefix of a connection may not start with another.
   */
  void subscribe(String prefix);

  void unsubscribe(String prefix);

  void addTag(String tag);

  void removeTag(String tag);

  Set<String> getTags();

  void setAttachment(byte[] attachment);

  /** Returns the attachment, which is empty at first. */
  byte[] getAttachment();

  /**
   * Announces this connection, its principal's name and {@code info} to every {@code tenure.v1}
   * client of the object, until it closes.
   */
  void setPresence(byte[] info);

  /** Sets whether the client's ephemeral messages are sent to the others. The default is true. */
  void setEphemeralAllowed(boolean allowed);
}
