package dev.tenure.client;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Passes a session's events to an {@link ObjectListener}, whose exceptions are only logged. */
final class ListenerAdapter implements SessionListener {
  private static final System.Logger LOGGER = System.getLogger(ObjectConnection.class.getName());

  private final ObjectListener listener;
  private final Runnable onProgress;
  private final ScheduledExecutorService eventLoop;
  private final Participants participants = new Participants();

  /** {@code onProgress} runs whenever a mirror may have advanced or the session has ended. */
  ListenerAdapter(
      ObjectListener listener, Runnable onProgress, ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
    this.listener = listener;
    this.onProgress = onProgress;
  }

  @Override
  public void onFrame(ServerFrame frame) {
    if (!(frame instanceof ServerFrame.Confirm)) {
      runGuarded(() -> dispatchFrame(frame));
    }
    onProgress.run();
  }

  @Override
  public void onDisconnected(String reason) {
    participants.clear();
    runGuarded(() -> listener.onDisconnected(reason));
  }

  @Override
  public void onDiverged(Position survivingPosition) {
    runGuarded(() -> listener.onDiverged(survivingPosition));
  }

  @Override
  public void onProtocolViolation(String description) {
    LOGGER.log(Level.WARNING, "reconnecting after a protocol violation: {0}", description);
  }

  @Override
  public void onFailed(HostError error) {
    participants.clear();
    onProgress.run();
    runGuarded(() -> listener.onFailed(TenureException.fromFailure(error)));
  }

  /** Any thread may call it. */
  List<ServerFrame.Presence> listParticipants() {
    return participants.listParticipants();
  }

  void reportHeldWrites(List<HeldWrite> writes) {
    runGuarded(() -> listener.onWritesHeld(writes));
  }

  private void dispatchFrame(ServerFrame frame) {
    switch (frame) {
      case ServerFrame.Change change -> listener.onChange(change);
      case ServerFrame.EphemeralFrom message -> listener.onEphemeral(message);
      case ServerFrame.Message message -> listener.onMessage(message.payload());
      case ServerFrame.Presence presence -> {
        participants.handlePresence(presence);
        listener.onPresence(presence);
      }
      case ServerFrame.Synced synced -> listener.onSynced(synced.prefix(), synced.position());
      case ServerFrame.Welcome welcome -> {
        var _ =
            eventLoop.schedule(
                participants.handleWelcome(left -> runGuarded(() -> listener.onPresence(left))),
                Participants.RESUME_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
        listener.onAttached(welcome);
      }
      default -> {}
    }
  }

  private static void runGuarded(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException e) {
      LOGGER.log(Level.WARNING, "an ObjectListener threw an exception", e);
    }
  }
}
