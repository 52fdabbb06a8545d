package dev.tenure.client.protocol;

/**
 * What a {@link ClientSession} needs from its environment. No method may call back into the session
 * before it returns.
 */
public interface SessionTransport {
  /** Returns a wall-clock time, so that the age of a resend includes a suspension of the host. */
  long getTimeMillis();

  /** Returns an id that no client has used before. */
  String createClientId();

  /** Requests calls of {@link ClientSession#pollFrame} until it returns null. */
  void requestFlush();

  void schedule(long delayMillis, Runnable task);

  /** Closes the socket, delivers no more of its frames, and connects again after the delay. */
  void reconnect(long minimumDelayMillis);

  /** Closes the socket for good. */
  void disconnect();
}
