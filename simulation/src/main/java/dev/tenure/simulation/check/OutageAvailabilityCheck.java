package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes during a bucket outage. An object that a live node ran at {@link #begin} must
 * confirm each within {@link #ANSWER_TIMEOUT}. A write to any other must be confirmed or refused by
 * then.
 */
public final class OutageAvailabilityCheck {
  /** Above the 10 s for which a load may wait for memory, and half of a request's deadline. */
  public static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

  private final Fleet fleet;
  private final World world;
  private final boolean mayLackImages;
  private final Map<ObjectId, SimulatedNode> owners = new LinkedHashMap<>();
  private boolean isChecking;
  private int commandCount;

  /** With {@code mayLackImages}, an object that has left memory may need the bucket. */
  public OutageAvailabilityCheck(Fleet fleet, boolean mayLackImages) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.mayLackImages = mayLackImages;
  }

  /** Records the owners of {@code objectIds}, and checks all later writes. */
  public void begin(List<ObjectId> objectIds) {
    isChecking = true;
    for (SimulatedNode node : fleet.getReadyNodes()) {
      objectIds.stream()
          .filter(id -> node.getCore().getShard(id).getObjectHost().findResident(id) != null)
          .forEach(id -> owners.put(id, node));
    }
  }

  /** Sends one write, and repeats it after a refusal that is not allowed. */
  public void sendWrite(ObjectId objectId, int paddingBytes) {
    var outcomes = new ArrayList<InvocationResult.Final>();
    var command = new Command("outage-" + ++commandCount, 1, Command.Kind.WRITE, 0, paddingBytes);
    if (isChecking) {
      world.schedule(ANSWER_TIMEOUT.toNanos(), () -> checkOutcomes(objectId, outcomes));
    }
    sendAttempt(objectId, command, outcomes);
  }

  private void sendAttempt(
      ObjectId objectId, Command command, List<InvocationResult.Final> outcomes) {
    if (fleet.getReadyNodes().isEmpty()) {
      return;
    }
    var request =
        new Invocation.Http(
            Principal.ANONYMOUS, "POST", "", "", List.of(), command.encode(), null, null);
    SimulatedNode gateway = world.drawElement(fleet.getReadyNodes());
    world.trace("outage", () -> "sends %s for %s to %s".formatted(command, objectId, gateway));
    gateway.submitRequest(
        objectId,
        request,
        outcome -> {
          world.trace("outage", () -> command + " receives " + outcome);
          outcomes.add(outcome);
          if (isRefusal(outcome) && requiresConfirmation(objectId)) {
            world.schedule(
                world.drawNanos(200, 1000), () -> sendAttempt(objectId, command, outcomes));
          }
        });
  }

  private boolean requiresConfirmation(ObjectId objectId) {
    return !mayLackImages && owners.containsKey(objectId);
  }

  private void checkOutcomes(ObjectId objectId, List<InvocationResult.Final> outcomes) {
    InvocationResult.Final last = outcomes.isEmpty() ? null : outcomes.getLast();
    if (last instanceof InvocationResult.Answered) {
      world.countEvent("outage", "simulated_write_in_outage");
    } else if (!isRefusal(last) || requiresConfirmation(objectId)) {
      throw new Violation(
          "availability",
          "a write to %s, whose owner is %s, has the outcome %s after %s of an outage",
          objectId,
          owners.get(objectId),
          last,
          ANSWER_TIMEOUT);
    }
  }

  private static boolean isRefusal(InvocationResult.@Nullable Final outcome) {
    return outcome instanceof InvocationResult.Failed(HostError error, _)
        && error.outcome() == Outcome.REFUSED;
  }
}
