package dev.tenure.client;

import dev.tenure.api.Position;
import dev.tenure.wire.ServerFrame;
import java.util.List;

/** Events of an {@link ObjectConnection}. They run on its I/O thread, and must not block. */
public interface ObjectListener {
  /**
   * The connection is attached to the object: first, after a reconnect, or at a new node or owner.
   */
  default void onAttached(ServerFrame.Welcome welcome) {}

  /** The socket is lost. Writes are queued until the connection is attached again. */
  default void onDisconnected(String reason) {}

  /** The mirror of {@code prefix} is complete, and may have been replaced as a whole. */
  default void onSynced(String prefix, Position position) {}

  /** A committed write changed subscribed keys. The mirrors already include it. */
  default void onChange(ServerFrame.Change change) {}

  /** The application sent or broadcast {@code payload}. */
  default void onMessage(byte[] payload) {}

  default void onEphemeral(ServerFrame.EphemeralFrom message) {}

  default void onPresence(ServerFrame.Presence presence) {}

  /**
   * Writes after {@code survivingPosition} that this client saw are lost, because faults exceeded
   * the budget. Pending writes have failed and are held, and the mirrors are loaded again.
   */
  default void onDiverged(Position survivingPosition) {}

  /**
   * Pending writes have failed without an answer of the object. {@code writes} are all that the
   * connection now holds for {@link ObjectConnection#resendHeldWrites}.
   */
  default void onWritesHeld(List<HeldWrite> writes) {}

  /** The connection has ended with an error that a retry cannot fix, such as a bad token. */
  default void onFailed(TenureException error) {}
}
