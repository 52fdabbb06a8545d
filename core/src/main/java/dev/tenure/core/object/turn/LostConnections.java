package dev.tenure.core.object.turn;

import dev.tenure.api.Principal;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.ConnectionMarks.Mark;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Calls {@code onConnectionLost} for the {@link ConnectionMarks} that have no connection. See
 * journal/decisions/lost-connections.md.
 *
 * <p>Invariant: the handler's record also fences the connection, so it does not resume afterwards.
 *
 * <p>Thread: a turn.
 */
public final class LostConnections {
  private LostConnections() {}

  /** A plain socket cannot resume, so it is lost as soon as its object has a new activation. */
  public record Scan(boolean isPlainOnly) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      Set<Long> attachedIds =
          runtime.getConnections().stream()
              .map(HostedConnection::getId)
              .collect(Collectors.toSet());
      List<Mark> lostMarks =
          ConnectionMarks.listMarks(runtime.getState()).stream()
              .filter(mark -> mark.isPlain() || !isPlainOnly)
              .filter(mark -> !attachedIds.contains(mark.connectionId()))
              .toList();
      if (!lostMarks.isEmpty()) {
        runtime.getOutput().setFollowUp(new Report(lostMarks, 0));
      }
    }
  }

  /** One step for each connection, because a handler may discard the instance. */
  private record Report(List<Mark> marks, int index) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (marks.get(index).isStored(runtime.getState())) {
        reportLoss(runtime, marks.get(index));
      }
      if (index + 1 < marks.size()) {
        runtime.getOutput().setFollowUp(new Report(marks, index + 1));
      }
    }
  }

  /** Removes {@code mark} also if the handler throws. */
  static void reportLoss(ObjectRuntime runtime, Mark mark) {
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    runtime.getOutput().countConnectionEvent();
    var _ =
        runtime.invoke(
            "onConnectionLost",
            object -> {
              object.onConnectionLost(mark.connectionId());
              if (!mark.isPlain()) {
                runtime.getFences().recordChange(mark.connectionId());
              }
            });
    transaction.applyUnchecked(mark.createRemoval());
    transaction.commit();
  }
}
