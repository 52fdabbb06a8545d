package dev.tenure.core.session.endpoint;

import dev.tenure.wire.HostError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an object tells the gateway of one socket. Each event takes effect after everything that the
 * object had published through the socket's {@link Relay} when it was sent.
 */
public sealed interface SessionEvent {
  /** Returns the output that this event carries, if any. */
  default @Nullable EncodedFrame findFrame() {
    SessionEvent content = this instanceof TransferPiece(Frame piece) ? piece : this;
    return content instanceof Frame output ? output.frame() : null;
  }

  /**
   * Output for this socket. The gateway closes the socket after Diverged.
   *
   * @param isShared whether other sockets get the same instance, so that it should cross a link
   *     once
   */
  record Frame(EncodedFrame frame, boolean isShared) implements SessionEvent {}

  /** The socket reads the feed {@code feedId} from here on, without its Changes at first. */
  record FeedJoined(long feedId) implements SessionEvent {}

  /**
   * The socket gets the feed's Changes under {@code prefixes} from here on. A plain socket with any
   * prefix gets its plain ephemeral messages.
   */
  record PrefixesChanged(List<String> prefixes) implements SessionEvent {}

  /** The socket gets nothing more from its feed. */
  record FeedLeft() implements SessionEvent {}

  /**
   * Marks where a transfer belongs in the output. Its pieces follow as the socket takes them, and
   * overtake all events and published frames in between.
   */
  record TransferStarted() implements SessionEvent {}

  /** A piece of the oldest transfer that has not ended. */
  record TransferPiece(Frame piece) implements SessionEvent {}

  record TransferEnded() implements SessionEvent {}

  /** The oldest unacknowledged plain message has been handled. */
  record PlainAcknowledged() implements SessionEvent {}

  /** What the next owner needs to resume the connection, such as tags and subscriptions. */
  record StateSaved(byte[] state) implements SessionEvent {}

  /** The last event of an attachment. */
  sealed interface End extends SessionEvent {}

  /**
   * The object has stopped on this node. A {@code tenure.v1} socket reattaches and resends what has
   * no answer; a plain one closes with 1012.
   */
  record Detached() implements End {}

  /**
   * The socket closes, with a Close frame for {@code tenure.v1}: after its output if another socket
   * has replaced it, and otherwise at once.
   */
  record Failed(HostError error) implements End {}

  /** The socket closes after its output, at the application's request. */
  record Closed(int statusCode, String reason) implements End {}
}
