package dev.tenure.core.session.endpoint;

import java.util.UUID;

/**
 * The shard that holds the sockets of some sessions: the object's own, another of its node, or one
 * behind a link. A frame for all sockets of an object reaches each of its relays once.
 *
 * <p>Thread: the object's shard.
 */
public interface Relay {
  /** Identifies the process that holds the sockets. */
  UUID getProcessId();

  /** Whether that process has shown within the last few link ticks that it runs. */
  default boolean isResponsive() {
    return true;
  }

  /** Whether its feeds may have plain messages, which those of peer protocol 4 misdeliver. */
  default boolean carriesPlainFrames() {
    return true;
  }

  /** Appends {@code frame} to a feed, for every reader but the connection {@code excludedId}. */
  void publishFrame(long feedId, EncodedFrame frame, long excludedId);
}
