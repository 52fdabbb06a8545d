package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.CrashMarker;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.state.Operation;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The host's small items of a mailbox. Thread: a turn. */
public final class HostWork {
  private HostWork() {}

  public record OutboxRemoval(Operation[] operations) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.commitOperations(operations);
    }
  }

  public record Marker(Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.emit(effect);
    }
  }

  /** The start of a task's attempt, which the crash guard counts like a request. */
  public record TaskStart(UUID taskId, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.emit(effect);
    }

    @Override
    public int getFingerprint() {
      return taskId.hashCode();
    }
  }

  /** A {@code marker} commits before the output of its turn leaves. */
  public record BatchEnd(@Nullable CrashMarker marker, Effect effect)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (marker != null) {
        runtime.commitOperations(marker.toOperation());
      }
      runtime.emit(effect);
      runtime.getOutput().endTurn();
    }
  }

  public record CrashMarkerUpdate(CrashMarker marker, Effect effect)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (!marker.attempts().isEmpty()
          || runtime.getState().getSystemValue(SystemKeys.CRASH_GUARD) != null) {
        runtime.commitOperations(marker.toOperation());
      }
      runtime.setQuarantineEnd(marker.quarantineEndMillis());
      runtime.emit(effect);
      runtime.getOutput().endTurn();
    }
  }
}
