package dev.tenure.core.session.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SessionRoutingTest {
  private final FakeFleet fleet = new FakeFleet(1, RoutingConfig.createDefault());
  private final FakeObject object = fleet.object;
  private final FakeNode gateway = fleet.nodes.getFirst();

  private static List<Long> getNumbers(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  /** Input gets a quarter of a budget, less the room that large reservations leave. */
  private static FakeFleet createSmallFleet(long seed, long maxInputBytes) {
    RoutingConfig defaults = RoutingConfig.createDefault();
    return new FakeFleet(
        seed,
        new RoutingConfig(
            "",
            defaults.requestTimeout(),
            defaults.tickInterval(),
            1 << 20,
            4096,
            defaults.queueDelayTarget()),
        maxInputBytes * 43 / 10);
  }

  private FakeClient openAttachedClient() {
    FakeClient client = FakeClient.openFramed(gateway);
    fleet.runUntil(() -> !client.frames.isEmpty());
    return client;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void deliversEachWriteOnceAndInOrderWhenFramesAreLost(long seed) {
    FakeFleet lossy = createSmallFleet(seed, 1 << 20);
    lossy.lossRate = 0.2;
    FakeClient client = FakeClient.openFramed(lossy.nodes.getFirst());
    for (long number = 1; number <= 300; number += 10) {
      client.sendWrites(number, number + 9);
      lossy.runFor(Duration.ofMillis(lossy.random.nextInt(50)));
    }
    lossy.runUntil(() -> client.getConfirmedNumbers().size() >= 300);

    assertThat(lossy.object.receivedNumbers).isEqualTo(getNumbers(1, 300));
    assertThat(client.getConfirmedNumbers()).isEqualTo(getNumbers(1, 300));
    assertThat(lossy.events).contains("link_retransmitted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reattachesWithItsStateAndResendsOnlyUnconfirmedWrites(boolean isNoticeDelivered) {
    FakeClient client = openAttachedClient();
    client.sendWrites(1, 2);
    object.outputs.getFirst().sendEvent(new SessionEvent.StateSaved(new byte[] {7}));
    object.broadcast(new ServerFrame.Synced("shape/", new Position(1, 1)));
    object.broadcast(new ServerFrame.Change(new Position(1, 2), List.of()));
    fleet.runUntil(() -> client.getConfirmedNumbers().size() == 2);
    object.isAnswering = false;
    client.sendWrites(3, 4);
    fleet.runUntil(() -> object.receivedNumbers.size() == 4);

    fleet.silenceOwner();
    fleet.failOver(isNoticeDelivered);
    object.isAnswering = true;
    client.sendWrites(5, 5);
    Duration stall = fleet.runUntil(() -> client.getConfirmedNumbers().size() == 5);

    assertThat(stall).isLessThan(Duration.ofMillis(isNoticeDelivered ? 5 : 1500));
    assertThat(object.receivedNumbers).containsExactly(1L, 2L, 3L, 4L, 3L, 4L, 5L);
    assertThat(client.getConfirmedNumbers()).isEqualTo(getNumbers(1, 5));
    assertThat(client.getFrames(ServerFrame.Welcome.class))
        .extracting(ServerFrame.Welcome::ownerUrl)
        .containsExactly("http://node-1", "http://node-2");
    SessionAttachment resumed = object.attachments.getLast();
    assertThat(resumed.connectionId()).isEqualTo(object.attachments.getFirst().connectionId());
    assertThat(resumed.principal().name()).isEqualTo("ada");
    assertThat(resumed.savedState()).containsExactly(7);
    assertThat(resumed.hello().lastPosition()).isEqualTo(new Position(1, 2));
    assertThat(resumed.hello().mirrors())
        .containsExactly(new ClientFrame.Mirror("shape/", new Position(1, 2)));
    assertThat(gateway.router.getStatus().heldInputBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesWithAnUnknownOutcomeUntilTheFormerOwnersWritesAreAnswered(boolean isResent) {
    FakeClient client = openAttachedClient();
    object.isAnswering = false;
    client.sendWrites(1, 2);
    fleet.runUntil(() -> object.receivedNumbers.size() == 2);
    fleet.failOver(true);
    fleet.runUntil(() -> object.receivedNumbers.size() == 4);
    SessionOutput output = object.outputs.getLast();
    FakeObject.sendFrame(output, new ServerFrame.Retry(1, 100, ErrorCode.OVERLOADED.getCode()));
    fleet.runUntil(() -> !client.getFrames(ServerFrame.Retry.class).isEmpty());
    object.isAnswering = true;
    int answerCount = isResent ? 2 : 1;
    client.sendWrites(1, answerCount);
    fleet.runUntil(() -> client.getConfirmedNumbers().size() == answerCount);

    output.sendEvent(
        new SessionEvent.Failed(HostError.of(ErrorCode.FORBIDDEN, "refused by the new owner")));
    fleet.runUntil(() -> client.closeStatusCode != 0);

    assertThat(client.getFrames(ServerFrame.Close.class).getFirst().error().outcome())
        .isEqualTo(isResent ? Outcome.REFUSED : Outcome.UNKNOWN);
  }

  @Test
  void forwardsTheNextSendAfterARetryForOneThatIsThenConfirmed() {
    FakeClient client = openAttachedClient();
    object.isAnswering = false;
    client.sendWrites(1, 1);
    fleet.runUntil(() -> object.receivedNumbers.size() == 1);
    object.broadcast(new ServerFrame.Retry(1, 100, ErrorCode.OVERLOADED.getCode()));
    object.broadcast(new ServerFrame.Confirm(1, new Position(1, 1), new byte[0]));
    fleet.runUntil(() -> client.getConfirmedNumbers().size() == 1);

    client.sendWrites(2, 3);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(object.receivedNumbers).isEqualTo(getNumbers(1, 3));
  }

  @Test
  void holdsAnEphemeralFrameUntilOtherOutputOrItsDelay() {
    FakeClient client = openAttachedClient();
    var cursor = new ServerFrame.EphemeralFrom(7, "cursor", new byte[16]);

    object.publishFrame(cursor);
    assertThat(fleet.runUntil(() -> client.frames.size() == 2))
        .isBetween(Duration.ofMillis(36), Duration.ofMillis(41));

    object.publishFrame(cursor);
    object.broadcast(new ServerFrame.Confirm(1, new Position(1, 1), new byte[0]));
    assertThat(fleet.runUntil(() -> client.frames.size() == 4)).isLessThan(Duration.ofMillis(1));
    assertThat(client.frames.getLast()).isInstanceOf(ServerFrame.Confirm.class);

    fleet.runFor(Duration.ofMillis(50));
    object.publishFrame(cursor);
    assertThat(fleet.runUntil(() -> client.frames.size() == 5)).isLessThan(Duration.ofMillis(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a/", "a/b/"})
  void forgetsAMirrorThatOverlapsANewState(String prefix) {
    var other = new ClientFrame.Mirror("b/", new Position(1, 3));
    var mirrors =
        new MirrorTracker(List.of(new ClientFrame.Mirror("a/", new Position(1, 3)), other));

    mirrors.handleState(prefix);

    assertThat(mirrors.suspendMirrors()).isEqualTo(prefix.isEmpty() ? List.of() : List.of(other));
  }

  @Test
  void forgetsAMirrorThatWasStillCatchingUp() {
    var mirrors = new MirrorTracker(List.of(new ClientFrame.Mirror("a/", new Position(1, 3))));
    assertThat(mirrors.suspendMirrors()).hasSize(1);

    mirrors.handleChange(new Position(1, 5));

    assertThat(mirrors.suspendMirrors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void routesAroundAOneWayPartitionAndBackWithoutReattaching(boolean isRequestPathBlocked) {
    FakeClient client = openAttachedClient();
    FakeNode from = isRequestPathBlocked ? gateway : fleet.owner;
    FakeNode to = isRequestPathBlocked ? fleet.owner : gateway;
    fleet.isBlocked = (sender, receiver) -> sender.equals(from) && receiver.equals(to);

    client.sendWrites(1, 3);
    fleet.runUntil(() -> client.getConfirmedNumbers().size() == 3);
    fleet.runFor(Duration.ofMinutes(1));
    assertThat(gateway.router.getStatus().relayedLinkCount()).isOne();
    fleet.isBlocked = (_, _) -> false;
    fleet.runUntil(() -> gateway.router.getStatus().relayedLinkCount() == 0);

    assertThat(object.receivedNumbers).isEqualTo(getNumbers(1, 3));
    assertThat(object.attachments).hasSize(1);
  }

  @Test
  void keepsSocketsAttachedWhileTheFleetIsPaused() {
    FakeClient framed = openAttachedClient();
    FakeClient plain = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> object.attachments.size() == 2);

    fleet.nodes.forEach(node -> node.isPaused = true);
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(List.of(framed.closeStatusCode, plain.closeStatusCode)).containsOnly(0);
    assertThat(object.attachments).hasSize(2);
    assertThat(object.closedCount).isZero();
  }

  @Test
  void reattachesAnIdleSessionAfterTheOthersOrWithItsNextWrite() {
    FakeClient writer = openAttachedClient();
    openAttachedClient();
    fleet.runFor(Duration.ofSeconds(5));

    fleet.failOver(true);
    fleet.runFor(Duration.ofMillis(200));
    assertThat(object.attachments).hasSize(2);
    writer.sendWrites(1, 1);

    assertThat(fleet.runUntil(() -> writer.getConfirmedNumbers().size() == 1))
        .isLessThan(Duration.ofMillis(5));
    assertThat(object.attachments).hasSize(3);
    fleet.runFor(Duration.ofMillis(2500));
    assertThat(object.attachments).hasSize(4);
  }

  @Test
  void leavesAPausedOwnerWhoseLeaseWasRevokedUnnoticed() {
    openAttachedClient();
    fleet.owner.isPaused = true;
    fleet.failOver(false);

    fleet.runUntil(() -> object.attachments.size() == 2);

    assertThat(fleet.events).contains("reported_unreachable");
  }

  @Test
  void checksTheLeaseOfASilentOwnerAtGrowingIntervals() {
    openAttachedClient();
    fleet.silenceOwner();

    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.events).filteredOn("reported_unreachable"::equals).hasSizeBetween(4, 6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void announcesAnIntervalUntilASlowLookupEnds(boolean isLocal) {
    FakeNode activating = isLocal ? gateway : fleet.owner;
    FakeClient client = openClientWithSlowLookup(activating);
    assertThat(listIntervals(client)).containsExactly(1L);

    activating.lookupFailureDelay = null;
    activating.redirectTarget = null;
    fleet.runUntil(() -> !object.attachments.isEmpty());
    fleet.runFor(Duration.ofMillis(100));

    assertThat(listIntervals(client)).containsExactly(1L, 0L);
  }

  @Test
  void endsTheIntervalOfASlowLookupWhoseNodeFallsSilent() {
    FakeClient client = openClientWithSlowLookup(fleet.owner);

    fleet.silenceOwner();
    fleet.runFor(Duration.ofSeconds(1));
    sendPing(client);

    assertThat(listIntervals(client)).containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 4000})
  void announcesNoIntervalWhileTheRouteToTheBucketIsSlow(int latencyMillis) {
    gateway.bucketLatency = Duration.ofMillis(latencyMillis);
    gateway.bucket.get("head", _ -> {});
    FakeClient client = openClientWithSlowLookup(gateway);
    assertThat(listIntervals(client)).isEmpty();

    gateway.bucketLatency = Duration.ofMillis(300);
    gateway.bucket.get("head", _ -> {});
    fleet.runFor(Duration.ofSeconds(1));
    sendPing(client);

    assertThat(listIntervals(client)).containsExactly(1L);
  }

  private FakeClient openClientWithSlowLookup(FakeNode activating) {
    activating.lookupFailureDelay = Duration.ofSeconds(5);
    activating.redirectTarget = fleet.nodes.getLast();
    FakeClient client = FakeClient.openFramed(gateway);
    fleet.runFor(Duration.ofMillis(500));
    sendPing(client);
    assertThat(listIntervals(client)).isEmpty();
    fleet.runFor(Duration.ofSeconds(1));
    sendPing(client);
    return client;
  }

  private void sendPing(FakeClient client) {
    client.session.handleFrame(new ClientFrame.Ping(1, false));
    fleet.runFor(Duration.ofMillis(10));
  }

  private static List<Long> listIntervals(FakeClient client) {
    return client.frames.stream()
        .filter(ServerFrame.Window.class::isInstance)
        .map(frame -> (long) ((ServerFrame.Window) frame).intervalMillis())
        .toList();
  }

  @Test
  void asksTheSameNodeAgainWhileItsLookupContinues() {
    FakeNode activating = fleet.nodes.getLast();
    gateway.redirectTarget = activating;
    activating.lookupFailureDelay = Duration.ofSeconds(10);
    activating.lookupFailure =
        activating.lookupFailure.withRetryAfterMillis(ObjectDirectory.PENDING_RETRY_MILLIS);
    FakeClient.openFramed(gateway);

    fleet.runFor(Duration.ofSeconds(35));

    assertThat(activating.lookupCount).isEqualTo(4);
    assertThat(gateway.lookupCount).isOne();
  }

  @Test
  void closesAPlainSocketWith1012AndNeverResends() {
    FakeClient client = FakeClient.openPlain(gateway);
    client.session.handlePlainMessage(new PlainMessage(new byte[] {1}, false));
    fleet.runUntil(() -> !object.plainMessages.isEmpty());

    fleet.failOver(true);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(client.closeStatusCode).isEqualTo(CloseCodes.SERVICE_RESTART);
    assertThat(object.plainMessages).hasSize(1);
  }

  @Test
  void closesAReplacedSocketOnlyAfterAllOfItsOutput() {
    FakeClient client = openAttachedClient();
    client.isWritable = false;
    for (int count = 0; count < 5; count++) {
      object.publishFrame(new ServerFrame.Message(new byte[1 << 20]));
    }
    object.outputs.getFirst().sendEvent(new SessionEvent.Failed(Session.REPLACED));
    fleet.runFor(Duration.ofSeconds(1));

    client.isWritable = true;
    client.session.handleWritable();
    fleet.runUntil(() -> client.closeStatusCode != 0);

    assertThat(client.getFrames(ServerFrame.Message.class)).hasSize(5);
    assertThat(client.frames.getLast()).isEqualTo(new ServerFrame.Close(Session.REPLACED));
  }

  @Test
  void dropsASessionWhoseMessagesWouldOverflowTheLinkAndKeepsTheOthers() {
    FakeClient greedy = openAttachedClient();
    FakeClient other = FakeClient.openPlain(gateway);
    fleet.runUntil(() -> object.attachments.size() == 2);
    EncodedFrame message = EncodedFrame.encode(new ServerFrame.Message(new byte[8 << 20]));
    fleet.isBlocked = (_, _) -> true;

    for (int count = 0; count < 33; count++) {
      object.outputs.getFirst().sendEvent(new SessionEvent.Frame(message, false));
    }
    fleet.runFor(Duration.ofMillis(200));
    fleet.isBlocked = (_, _) -> false;
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(other.closeStatusCode).isZero();
    assertThat(greedy.getFrames(ServerFrame.Close.class).getFirst().error().code())
        .isEqualTo(ErrorCode.SLOW_READER.getCode());
    assertThat(object.closedCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resetsTheLinkOfAPausedGatewayOnlyIfItsBacklogExhaustsTheMemory(boolean isMemoryShort) {
    FakeFleet small = createSmallFleet(1, isMemoryShort ? 1 << 20 : 1 << 28);
    small.owner = small.nodes.getFirst();
    FakeClient client = FakeClient.openFramed(small.nodes.getLast());
    small.runUntil(() -> !client.frames.isEmpty());
    small.isBlocked = (_, _) -> true;

    small.object.publishFrame(new ServerFrame.Message(new byte[6 << 20]));
    small.runFor(Duration.ofMillis(200));
    small.isBlocked = (_, _) -> false;
    small.runUntil(() -> client.frames.size() == 2);

    assertThat(client.frames.getLast())
        .isInstanceOf(isMemoryShort ? ServerFrame.Welcome.class : ServerFrame.Message.class);
  }

  @Test
  void sendsABroadcastAcrossTheLinkOnce() {
    List<FakeClient> clients = Stream.generate(this::openAttachedClient).limit(100).toList();
    fleet.sentBytes = 0;

    object.broadcast(new ServerFrame.Message(new byte[1 << 20]));
    fleet.runUntil(() -> clients.stream().allMatch(client -> client.frames.size() == 2));

    assertThat(fleet.sentBytes).isBetween(1L << 20, (1L << 20) + 1000);
  }

  @Test
  void reportsAPieceAsTakenOnlyWhenTheSocketIsWritable() {
    FakeClient client = openAttachedClient();
    SessionOutput output = object.outputs.getFirst();
    EncodedFrame piece = EncodedFrame.encode(new ServerFrame.Message(new byte[3 << 20]));
    client.isWritable = false;

    output.sendEvent(new SessionEvent.TransferStarted());
    output.sendEvent(new SessionEvent.TransferPiece(new SessionEvent.Frame(piece, false)));
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(object.takenPieceBytes).isZero();

    client.isWritable = true;
    client.session.handleWritable();
    fleet.runUntil(() -> object.takenPieceBytes == piece.getLength());
    assertThat(client.frames.getLast()).isInstanceOf(ServerFrame.Message.class);
  }

  @Test
  void stopsReadingFromAClientWithTooMuchUnansweredInput() {
    FakeClient client = openAttachedClient();
    for (long number = 1; number <= 3; number++) {
      client.session.handleFrame(new ClientFrame.Send(number, 0, new byte[3 << 20]));
    }
    assertThat(client.isReading).isFalse();

    fleet.runUntil(() -> client.getConfirmedNumbers().size() == 3);

    assertThat(client.isReading).isTrue();
  }

  @Test
  void refusesWritesOverTheNodeBudgetWithoutLeavingAGap() {
    FakeFleet small = createSmallFleet(1, 3L * InputBudget.getCost(new byte[100]));
    FakeClient client = FakeClient.openFramed(small.nodes.getFirst());
    client.sendWrites(1, 5);
    small.runUntil(() -> client.getConfirmedNumbers().size() == 3);
    client.sendWrites(6, 6);
    assertThat(client.getFrames(ServerFrame.Retry.class))
        .extracting(ServerFrame.Retry::fromNumber)
        .containsExactly(4L);

    client.sendWrites(4, 6);
    small.runUntil(() -> client.getConfirmedNumbers().size() == 6);

    assertThat(small.object.receivedNumbers).isEqualTo(getNumbers(1, 6));
  }

  @Test
  void closesPlainSocketsOnceTheyExceedTheNodeBudget() {
    FakeNode smallGateway = createSmallFleet(1, 1 << 19).nodes.getFirst();
    var closeStatusCodes = new ArrayList<Integer>();
    for (int count = 0; count < 4; count++) {
      FakeClient client = FakeClient.openPlain(smallGateway);
      client.session.handlePlainMessage(new PlainMessage(new byte[1 << 20], false));
      closeStatusCodes.add(client.closeStatusCode);
    }

    assertThat(closeStatusCodes).containsExactly(0, 0, 1013, 1013);
  }

  @Test
  void keepsRoomForOtherClientsWhileOneIsStalled() {
    FakeFleet small = createSmallFleet(1, 100L * InputBudget.getCost(new byte[100]));
    small.object.isAnswering = false;
    FakeClient stalled = FakeClient.openFramed(small.nodes.getFirst());
    for (long number = 1; number <= 200; number++) {
      stalled.sendWrites(number, number);
      small.runFor(Duration.ofMillis(10));
    }
    assertThat(stalled.getFrames(ServerFrame.Retry.class))
        .extracting(ServerFrame.Retry::fromNumber)
        .singleElement(InstanceOfAssertFactories.LONG)
        .as("at most half of the memory, which the link's copies share")
        .isEqualTo(55L);

    small.object.isAnswering = true;
    FakeClient other = FakeClient.openFramed(small.nodes.getFirst());
    other.sendWrites(1, 10);
    small.runUntil(() -> other.getConfirmedNumbers().size() == 10);

    assertThat(other.getFrames(ServerFrame.Retry.class)).isEmpty();
  }

  @Test
  void admitsLargeInputBeforeAnAttachmentOnlyToHalfOfItsPool() {
    var payload = new byte[100_000];
    FakeFleet small = createSmallFleet(1, 10L * InputBudget.getCost(payload));
    FakeClient client = FakeClient.openFramed(small.nodes.getFirst());

    for (long number = 1; number <= 9; number++) {
      client.session.handleFrame(new ClientFrame.Send(number, 0, payload));
    }
    small.runFor(Duration.ofSeconds(1));

    assertThat(client.getFrames(ServerFrame.Retry.class))
        .extracting(ServerFrame.Retry::fromNumber)
        .containsExactly(7L);
  }

  @Test
  void sendsItsClientsElsewhereWhenItReachesNoPeer() {
    FakeClient client = openAttachedClient();
    fleet.isBlocked = (_, _) -> true;
    gateway.isWithdrawn = true;

    fleet.runUntil(() -> client.closeStatusCode != 0);

    assertThat(client.getFrames(ServerFrame.Close.class).getFirst().error().isRetryable()).isTrue();
  }

  @Test
  void releasesSessionsOfAGatewayThatIsGone() {
    openAttachedClient();
    fleet.isBlocked = (sender, receiver) -> sender.equals(gateway) || receiver.equals(gateway);

    fleet.runUntil(() -> object.closedCount == 1);

    assertThat(fleet.owner.router.getStatus().linkCount()).isZero();
  }

  @Test
  void runsNoTimerOnceItsLinksAreIdle() {
    openAttachedClient().session.handleClosed();

    fleet.runUntil(fleet::isIdle);

    assertThat(object.closedCount).isOne();
    assertThat(gateway.router.getStatus().sessionCount()).isZero();
    assertThat(fleet.nodes).allMatch(node -> node.router.getStatus().linkCount() == 0);
  }
}
