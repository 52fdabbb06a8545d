package dev.tenure.core.object.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.List;

/**
 * Runs instances of objects outside this process, each on a copy of its state. No method waits. See
 * journal/decisions/script-workers.md.
 *
 * <p>Thread: the shard that the host belongs to, which also runs the listeners.
 */
public interface ScriptHost {
  /** The name of a script's only alarm. */
  String ALARM_NAME = "alarm";

  Instance activate(
      ObjectId objectId, StateSnapshot state, List<ScriptEvent.Socket> sockets, Listener listener);

  /** Returns the wall time until which {@code objectId} may not run, or 0. */
  long getQuarantineEndMillis(ObjectId objectId);

  /** Returns whether the code of {@code objectId} takes a streamed request body. */
  default boolean hasStreams(ObjectId objectId) {
    return false;
  }

  /** Runs events in order. The first commit of each names its {@code eventId}. */
  interface Instance {
    void sendEvent(long eventId, ScriptEvent event);

    /** Reports that the commit with this {@code releaseSequence} has passed the output gate. */
    void reportReleased(long releaseSequence);

    /** Replaces the principal of a connection, after the events that have been sent. */
    default void updatePrincipal(long connectionId, Principal principal) {}

    /** Reports the size of the object's state, of which the instance holds a copy. */
    default void reportStateSize(long storageBytes, int entryCount) {}

    /** Ends the instance, after which its listener is not called. */
    void discard();
  }

  /** Receives what an instance does. */
  interface Listener {
    void handleCommit(ScriptCommit commit);

    /** The instance has ended. Its earlier commits are valid. */
    void handleLoss(Loss loss);

    /** Whether the instance has no work in progress, so that another could take its place. */
    boolean isIdle();

    InstanceLimits getLimits();
  }

  /**
   * What an instance checks itself, because the host can only discard one that exceeds it.
   *
   * @param windowBytes bounds the commits that have not passed the output gate
   */
  record InstanceLimits(long maxStateBytes, long windowBytes) {}

  /**
   * Why an instance has ended.
   *
   * @param isOwnFailure whether the instance is the cause, so that its events must not run again
   */
  record Loss(String message, boolean isOwnFailure) {}
}
