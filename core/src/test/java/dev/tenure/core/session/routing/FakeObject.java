package dev.tenure.core.session.routing;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Records what arrives, confirms each Send once per number, and keeps its state across owners. */
final class FakeObject implements ObjectEndpoint {
  final List<SessionAttachment> attachments = new ArrayList<>();
  final List<SessionOutput> outputs = new ArrayList<>();
  final List<Long> receivedNumbers = new ArrayList<>();
  final List<PlainMessage> plainMessages = new ArrayList<>();
  final List<Invocation> invocations = new ArrayList<>();
  boolean isAnswering = true;
  boolean acknowledgesPlainMessages;
  byte[] responseBody = new byte[0];
  long feedId = 1;
  long excludedId;
  long takenPieceBytes;
  int closedCount;
  int ephemeralCount;

  /** The time that each Send takes in a queue that all sessions share. */
  long serviceNanos;

  private final FakeFleet fleet;
  private final Map<String, Long> appliedNumbers = new HashMap<>();
  private long busyUntilNanos;
  private Relay lastRelay;

  FakeObject(FakeFleet fleet) {
    this.fleet = fleet;
  }

  @Override
  public SessionInput attachSession(
      SessionAttachment attachment, SessionOutput output, Relay relay) {
    attachments.add(attachment);
    lastRelay = relay;
    output.sendEvent(new SessionEvent.FeedJoined(feedId));
    outputs.add(output);
    if (attachment.hello() != null) {
      sendFrame(
          output,
          new ServerFrame.Welcome(
              attachment.connectionId(),
              Position.START,
              "",
              "http://" + fleet.owner.member.peer().name(),
              "",
              0));
    }
    return new SessionInput() {
      @Override
      public void handleFrame(ClientFrame frame) {
        if (frame instanceof ClientFrame.Send send) {
          confirmSend(attachment.hello().clientId(), send.number(), output);
        } else if (frame instanceof ClientFrame.Ephemeral) {
          ephemeralCount++;
        }
      }

      @Override
      public void handlePlainMessage(PlainMessage message) {
        plainMessages.add(message);
        if (acknowledgesPlainMessages) {
          serveRequest(() -> output.sendEvent(new SessionEvent.PlainAcknowledged()));
        }
      }

      @Override
      public void handlePrincipalRefreshed(Principal principal) {}

      @Override
      public void handlePiecesTaken(int byteCount) {
        takenPieceBytes += byteCount;
      }

      @Override
      public void handleClosed(boolean mayResume) {
        closedCount++;
      }
    };
  }

  private void confirmSend(String clientId, long number, SessionOutput output) {
    long appliedNumber = appliedNumbers.getOrDefault(clientId, 0L);
    receivedNumbers.add(number);
    if (number > appliedNumber + 1) {
      throw new AssertionError("Send %d follows %d".formatted(number, appliedNumber));
    }
    appliedNumbers.merge(clientId, number, Math::max);
    if (isAnswering) {
      var confirm = new ServerFrame.Confirm(number, new Position(1, number), new byte[0]);
      serveRequest(() -> sendFrame(output, confirm));
    }
  }

  private void serveRequest(Runnable answer) {
    pauseService(Duration.ofNanos(serviceNanos));
    fleet.schedule(busyUntilNanos - fleet.getMonotonicNanos(), answer);
  }

  void pauseService(Duration duration) {
    busyUntilNanos = Math.max(busyUntilNanos, fleet.getMonotonicNanos()) + duration.toNanos();
  }

  @Override
  public void invoke(Invocation invocation, Consumer<InvocationResult> callback) {
    invocations.add(invocation);
    if (isAnswering) {
      callback.accept(new InvocationResult.Answered(200, List.of(), responseBody, Position.START));
    }
  }

  /** Sends one instance to each session. */
  void broadcast(ServerFrame frame) {
    var shared = new SessionEvent.Frame(EncodedFrame.encode(frame), true);
    outputs.forEach(output -> output.sendEvent(shared));
  }

  /** Publishes to the gateway of the latest session. */
  void publishFrame(ServerFrame frame) {
    lastRelay.publishFrame(feedId, EncodedFrame.encode(frame), excludedId);
  }

  static void sendFrame(SessionOutput output, ServerFrame frame) {
    output.sendEvent(new SessionEvent.Frame(EncodedFrame.encode(frame), false));
  }
}
