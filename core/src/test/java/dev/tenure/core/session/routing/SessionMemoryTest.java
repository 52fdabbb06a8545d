package dev.tenure.core.session.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and their links hold no more than they have reserved, and that is bounded. */
final class SessionMemoryTest {
  private static final int BUDGET_BYTES = 32 << 20;

  private final FakeFleet fleet = new FakeFleet(1, RoutingConfig.createDefault(), BUDGET_BYTES);
  private final FakeNode gateway = fleet.nodes.getFirst();

  /** A lookup that waits for the bucket refers to its session until it times out. */
  @ParameterizedTest
  @ValueSource(strings = {"plain", "send", "query"})
  void freesTheInputOfAnEndedSessionThatIsStillReachable(String inputKind) {
    fleet.silenceOwner();
    FakeClient client =
        inputKind.equals("plain") ? FakeClient.openPlain(gateway) : FakeClient.openFramed(gateway);
    WeakReference<byte[]> payload = sendInput(client.session, inputKind);
    System.gc();
    assertThat(payload.refersTo(null)).isFalse();

    client.session.fail(HostError.of(ErrorCode.REQUEST_TIMEOUT, "the client is silent"));
    System.gc();

    assertThat(payload.refersTo(null)).isTrue();
    assertThat(client.closeStatusCode).isNotZero();
  }

  @Test
  void holdsForwardedPiecesOnlyUpToHalfOfTheBudget() {
    int pieceBytes = 1 << 20;
    var clients = new ArrayList<FakeClient>();
    while (clients.size() < BUDGET_BYTES / pieceBytes) {
      clients.add(openAttachedClient());
      clients.getLast().isWritable = false;
      SessionOutput output = fleet.object.outputs.getLast();
      EncodedFrame piece = EncodedFrame.encode(new ServerFrame.Message(new byte[pieceBytes]));
      output.sendEvent(new SessionEvent.TransferStarted());
      output.sendEvent(new SessionEvent.TransferPiece(new SessionEvent.Frame(piece, false)));
    }
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(clients)
        .filteredOn(client -> client.closeStatusCode == 0)
        .hasSizeBetween(BUDGET_BYTES / 4 / pieceBytes, BUDGET_BYTES / 2 / pieceBytes);
  }

  @Test
  void refusesLargeAnswersInsteadOfOverflowingTheLink() {
    FakeClient bystander = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> !fleet.object.outputs.isEmpty());
    var clients = new ArrayList<FakeClient>();
    while (clients.size() < 34) {
      clients.add(openAttachedClient());
    }
    EncodedFrame answer =
        EncodedFrame.encode(new ServerFrame.Answer(1, Position.START, new byte[8 << 20]));
    fleet.isBlocked = (_, _) -> true;

    fleet.object.outputs.stream()
        .skip(1)
        .forEach(output -> output.sendEvent(new SessionEvent.Frame(answer, false)));
    fleet.runFor(Duration.ofMillis(200));
    assertThat(fleet.object.outputs).allMatch(SessionOutput::isCongested);
    fleet.isBlocked = (_, _) -> false;
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(bystander.closeStatusCode).isZero();
    assertThat(clients.getLast().getFrames(ServerFrame.QueryError.class))
        .singleElement()
        .matches(refusal -> refusal.error().isRetryable());
  }

  @Test
  void keepsABystanderOpenWhileMessagesToAStalledGatewayAccumulate() {
    FakeClient bystander = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> !fleet.object.outputs.isEmpty());
    for (int count = 0; count < 280; count++) {
      openAttachedClient();
    }
    fleet.isBlocked = (_, _) -> true;

    for (SessionOutput output : fleet.object.outputs.stream().skip(1).toList()) {
      EncodedFrame message = EncodedFrame.encode(new ServerFrame.Message(new byte[1 << 20]));
      output.sendEvent(new SessionEvent.Frame(message, false));
    }
    fleet.runFor(Duration.ofMillis(200));
    fleet.isBlocked = (_, _) -> false;
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(bystander.closeStatusCode).as("the close code of the bystander").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100 << 20, 1 << 30})
  void detachesOnlyTheReadersOfAFeedThatFillsTheLink(int unusedOwnerBytes) {
    MemoryBudget budget = fleet.owner.budget;
    budget.addBytes(MemoryPurpose.OUTPUT, budget.getLimitBytes() - unusedOwnerBytes);
    FakeClient bystander = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> !fleet.object.outputs.isEmpty());
    fleet.object.feedId++;
    FakeClient reader = openAttachedClient();
    fleet.object.excludedId = fleet.object.attachments.getLast().connectionId();
    fleet.isBlocked = (_, _) -> true;

    for (int count = 0; count < 280; count++) {
      fleet.object.publishFrame(new ServerFrame.Message(new byte[1 << 20]));
      fleet.runFor(Duration.ofMillis(30));
    }
    FakeObject.sendFrame(fleet.object.outputs.getFirst(), new ServerFrame.Message(new byte[1]));
    fleet.isBlocked = (_, _) -> false;
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(bystander.closeStatusCode).isZero();
    assertThat(bystander.getFrames(ServerFrame.Message.class)).hasSize(1);
    assertThat(reader.getFrames(ServerFrame.Welcome.class)).hasSize(2);
    assertThat(fleet.object.closedCount).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(message = "of the bystander] expected: 0 but was: 1012")
  void keepsABystanderOpenOnAStalledLinkWhenTheOwnerExceedsItsBudget() {
    FakeClient bystander = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> !fleet.object.outputs.isEmpty());
    fleet.object.feedId++;
    openAttachedClient();
    fleet.isBlocked = (_, _) -> true;

    fleet.object.publishFrame(new ServerFrame.Message(new byte[9 << 20]));
    fleet.object.publishFrame(new ServerFrame.Message(new byte[9 << 20]));
    fleet.owner.budget.addBytes(MemoryPurpose.OUTPUT, fleet.owner.budget.getLimitBytes());
    fleet.runFor(Duration.ofMillis(200));
    fleet.isBlocked = (_, _) -> false;
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(bystander.closeStatusCode).as("the close code of the bystander").isZero();
  }

  @Test
  void admitsEachWaitingTransferWhileOtherOutputKeepsTheLinkCongested() {
    var clients = List.of(openAttachedClient(), openAttachedClient(), openAttachedClient());
    List<SessionOutput> outputs = fleet.object.outputs;
    var piece =
        new SessionEvent.Frame(
            EncodedFrame.encode(new ServerFrame.Message(new byte[1 << 20])), false);
    outputs.subList(1, 3).forEach(output -> output.sendEvent(new SessionEvent.TransferStarted()));

    for (int round = 0; round < 10; round++) {
      for (int count = 0; count < 10; count++) {
        outputs.getFirst().sendEvent(piece);
      }
      // The second session asks first, and takes all that it can get.
      for (SessionOutput output : List.of(outputs.get(1), outputs.get(1), outputs.get(2))) {
        while (!output.isCongested()) {
          output.sendEvent(new SessionEvent.TransferPiece(piece));
        }
      }
      fleet.runFor(Duration.ofMillis(200));
    }

    assertThat(clients.subList(1, 3))
        .allSatisfy(
            client ->
                assertThat(client.getFrames(ServerFrame.Message.class)).hasSizeBetween(5, 15));
  }

  @Test
  void boundsTheEphemeralsThatOneSocketQueuesForItsOwner() {
    FakeClient client = openAttachedClient();
    var ephemeral = new ClientFrame.Ephemeral("cursor", new byte[0]);

    for (int count = 0; count < 100_000; count++) {
      client.session.handleFrame(ephemeral);
    }
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(fleet.object.ephemeralCount).isEqualTo(1024);

    client.session.handleFrame(ephemeral);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(fleet.object.ephemeralCount).isEqualTo(1025);
  }

  private FakeClient openAttachedClient() {
    FakeClient client = FakeClient.openFramed(gateway);
    fleet.runUntil(() -> !client.frames.isEmpty());
    return client;
  }

  private static WeakReference<byte[]> sendInput(ClientSession session, String inputKind) {
    var payload = new byte[1000];
    switch (inputKind) {
      case "plain" -> session.handlePlainMessage(new PlainMessage(payload, false));
      case "send" -> session.handleFrame(new ClientFrame.Send(1, 0, payload));
      default -> session.handleFrame(new ClientFrame.Query(1, payload));
    }
    return new WeakReference<>(payload);
  }
}
