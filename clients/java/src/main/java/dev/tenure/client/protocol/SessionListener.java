package dev.tenure.client.protocol;

import dev.tenure.api.Position;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;

/** Events of a {@link ClientSession}, delivered on the session's thread. */
public interface SessionListener {
  /**
   * Receives every frame but a repeated Change, after the session has updated its mirrors and
   * completed its calls.
   */
  default void onFrame(ServerFrame frame) {}

  /** Receives a Change that no mirror applied. A catch-up repeats some; a live stream none. */
  default void onSkippedChange(ServerFrame.Change change) {}

  /** The socket is lost. Writes are queued until the next one opens. */
  default void onDisconnected(String reason) {}

  /**
   * Writes that this client saw are no longer in the object's history, which continues from {@code
   * survivingPosition}. Pending writes have failed and the mirrors are dropped.
   */
  default void onDiverged(Position survivingPosition) {}

  /** The server broke the protocol. The session reconnects. */
  default void onProtocolViolation(String description) {}

  /** The session has ended with an error that a retry cannot fix. All pending calls have failed. */
  default void onFailed(HostError error) {}
}
