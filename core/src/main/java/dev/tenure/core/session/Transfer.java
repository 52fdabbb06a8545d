package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.SessionEvent;
import org.jspecify.annotations.Nullable;

/**
 * Output of one session that is produced piece by piece, as the client reads it. Thread: the shard.
 */
interface Transfer {
  /** Returns the next piece, or null after arranging for {@code onReady} to run later. */
  SessionEvent.@Nullable Frame takePiece(Runnable onReady);

  boolean isDone();

  /** Runs once, when the transfer is done or its session has ended. */
  void close();
}
