package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import java.util.List;
import java.util.UUID;

/** Attaches a socket to the first object without a gateway, so a test decides when it resumes. */
final class DirectAttachment implements Relay {
  private static final long CONNECTION_ID = 7;

  private final SimulatedNode owner;
  private SessionInput input;
  private byte[] savedState;
  private boolean hasFailed;

  /** Waits until the owner has accepted or refused. {@code resumedState} may be null. */
  DirectAttachment(ObjectFleet fleet, String clientId, byte[] resumedState) {
    this(fleet, CONNECTION_ID, clientId, resumedState);
  }

  DirectAttachment(ObjectFleet fleet, long connectionId, String clientId, byte[] resumedState) {
    owner = fleet.findOwner(FIRST);
    var hello = new ClientFrame.Hello(clientId, "", Position.START, 0, 0, List.of());
    var attachment =
        new SessionAttachment(connectionId, Principal.named("user"), "", "", hello, resumedState);
    owner.getLoop(FIRST).runTask(() -> attachSession(attachment));
    fleet.waitUntil("the attachment is answered", () -> savedState != null || hasFailed);
  }

  byte[] getSavedState() {
    return savedState;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void dropLink() {
    owner.getLoop(FIRST).runTask(() -> input.handleClosed(true));
  }

  @Override
  public UUID getProcessId() {
    return new UUID(0, 0);
  }

  @Override
  public void publishFrame(long feedId, EncodedFrame frame, long excludedId) {}

  private void attachSession(SessionAttachment attachment) {
    Actor actor = owner.getCore().getShard(FIRST).getObjectHost().findResident(FIRST);
    input = actor.attachSession(attachment, this::handleEvent, this);
  }

  private void handleEvent(SessionEvent event) {
    if (event instanceof SessionEvent.StateSaved(byte[] state)) {
      savedState = state;
    }
    hasFailed |= event instanceof SessionEvent.Failed;
  }
}
