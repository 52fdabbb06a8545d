package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.transport.FakeLink;
import dev.tenure.client.transport.TransportOptions;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ObjectConnectionTest {
  private static final List<URI> URLS = List.of(URI.create("http://127.0.0.1:1"));

  @Test
  void sendsACursorInTheMessageOfAWriteOfTheSameIteration() {
    var loop = new EmbeddedChannel();
    loop.freezeTime();
    var links = new ArrayList<FakeLink>();
    var connection =
        new ObjectConnection(
            loop.eventLoop(),
            FakeLink.createOptions(links),
            "/objects/board/plan",
            new ObjectListener() {},
            1 << 20,
            _ -> {});
    connection.start();
    loop.runPendingTasks();
    links.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "owner", ""));
    loop.runPendingTasks();

    var _ = connection.send(new byte[1]);
    connection.sendEphemeral("cursor", new byte[1]);
    loop.runPendingTasks();

    assertThat(links.getFirst().getLastMessage())
        .hasExactlyElementsOfTypes(ClientFrame.Send.class, ClientFrame.Ephemeral.class);
  }

  @Test
  void reportsThatAParticipantHasLeftIfTheNextOwnerDoesNotAnnounceIt() {
    var client = new ScriptedClient(() -> URLS);
    FakeLink link = client.links.getFirst();
    link.receiveFrame(new ServerFrame.Welcome(1, Position.START, "first", ""));
    link.receiveFrame(new ServerFrame.Presence(2, true, "ada", new byte[1]));
    link.receiveFrame(new ServerFrame.Welcome(1, Position.START, "second", ""));

    client.advanceTime(Participants.RESUME_TIMEOUT_MILLIS);

    assertThat(client.presenceEvents).containsExactly("ada joined", "ada left");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void connectsAndReconnectsAlthoughTheSupplierOfNodesFails(boolean returnsEmptyList) {
    var callCount = new AtomicInteger();
    var client =
        new ScriptedClient(
            () -> {
              if (callCount.incrementAndGet() == 2) {
                return URLS;
              } else if (returnsEmptyList) {
                return List.of();
              }
              throw new IllegalStateException("the lookup failed");
            });
    client.advanceTime(100);
    assertThat(client.links).hasSize(1);

    client.links.getFirst().fail();
    client.advanceTime(100);

    assertThat(client.links).hasSize(1);
  }

  @Test
  void numbersTheAttemptAfterARefusedUpgrade() {
    var client = new ScriptedClient(() -> URLS);

    client.links.getFirst().refuseUpgrade(503);
    client.advanceTime(100);

    assertThat(client.offers.getLast()).contains("tenure.attempt-1");
  }

  @Test
  void failsMirrorReadsAtLostPositionsOnly() {
    var client = new ScriptedClient(() -> URLS);
    client.links.getFirst().receiveFrame(new ServerFrame.Welcome(1, new Position(1, 3), "a", ""));
    var pendingRead = client.readMirror(new Position(1, 3));

    client.links.getFirst().receiveFrame(new ServerFrame.Diverged(new Position(1, 1)));
    client.loadMirror(new Position(2, 7));

    for (var read : List.of(pendingRead, client.readMirror(new Position(1, 2)))) {
      assertThat(read).isCompletedExceptionally();
      assertThat(read.exceptionNow()).hasMessageStartingWith("history_diverged");
    }
    assertThat(client.readMirror(Position.START)).isCompleted();
    assertThat(client.readMirror(new Position(1, 1))).isCompleted();
    assertThat(client.readMirror(new Position(2, 2))).isCompleted();
  }

  @Test
  void readsTheMirrorOfAReplacedClusterThatRepeatsAnEpoch() {
    var client = new ScriptedClient(() -> URLS);
    client.links.getFirst().receiveFrame(new ServerFrame.Welcome(1, new Position(4, 9), "a", ""));

    client.links.getFirst().receiveFrame(new ServerFrame.Diverged(Position.START));
    client.loadMirror(new Position(1, 2));

    assertThat(client.readMirror(new Position(1, 2))).isCompleted();
  }

  @Test
  void failsAMirrorReadAtAPositionThatOnlyAnotherConnectionHasLost() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(2, 7));

    // The history is 1.1, then 2.2 to 2.7.
    var lostRead = client.readMirror(new Position(1, 2));
    var survivingRead = client.readMirror(new Position(1, 1));
    assertThat(lostRead).isNotDone();
    client.answerPositionCheck(new Position(1, 2), new ServerFrame.Ready(true));
    assertThat(survivingRead).isNotDone();
    client.answerPositionCheck(new Position(1, 1), new ServerFrame.Ready(false));

    assertThat(lostRead.exceptionNow()).hasMessageStartingWith("history_diverged");
    assertThat(survivingRead).isCompleted();
    assertThat(client.readMirror(new Position(1, 1))).isCompleted();
    assertThat(client.links).hasSize(1);
  }

  @Test
  void readsNoMirrorOfALostHistoryAtAPositionOfItsSuccessor() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(1, 7));

    var read = client.readMirror(new Position(2, 2));
    client.answerPositionCheck(new Position(2, 2), new ServerFrame.Ready(false));
    assertThat(read).isNotDone();
    client.links.getFirst().receiveFrame(new ServerFrame.Diverged(new Position(1, 1)));
    client.loadMirror(new Position(2, 2));

    assertThat(read.resultNow().position()).isEqualTo(new Position(2, 2));
  }

  @Test
  void readsTheMirrorOfflineAtAPositionOfAnEpochThatItHasSeen() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(1, 3));
    client.loadMirror(new Position(2, 7));

    client.links.getFirst().fail();

    assertThat(client.readMirror(new Position(1, 2))).isCompleted();
  }

  @Test
  void readsALiveMirrorAtAConfirmedWriteThatChangedNoKey() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(1, 2));
    client.links.getFirst().receiveFrame(new ServerFrame.Synced("", new Position(1, 2)));
    var position = new Position(1, 3);
    var earlyRead = client.readMirror(position);

    client.confirmFirstWrite(position);

    assertThat(earlyRead).isCompleted();
    assertThat(client.readMirror(position).resultNow().position()).isEqualTo(position);
  }

  @Test
  void readsNoMirrorThatCatchesUpAtAConfirmedWrite() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(1, 2));

    client.confirmFirstWrite(new Position(1, 3));

    assertThat(client.readMirror(new Position(1, 3))).isNotDone();
  }

  @Test
  void repeatsAPositionCheckAfterATransientRefusalButNotAFinalOne() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(2, 7));
    var position = new Position(1, 2);
    var read = client.readMirror(position);

    for (ErrorCode code :
        List.of(ErrorCode.HANDLER_FAILED, ErrorCode.HANDLER_TIMEOUT, ErrorCode.UNKNOWN_TYPE)) {
      client.answerPositionCheck(position, new ServerFrame.Close(HostError.of(code, "refused")));
      client.advanceTime(1000);
      assertThat(read).as("read after %s", code).isNotDone();
    }
    client.answerPositionCheck(
        position, new ServerFrame.Close(HostError.of(ErrorCode.FORBIDDEN, "refused")));

    assertThat(read.exceptionNow()).hasMessageStartingWith("forbidden");
    assertThat(client.links).hasSize(1);
  }

  @Test
  void failsAReadAtADeletedPositionWhoseSequenceTheSuccessorLacks() {
    checkReadAtDeletedPosition(new Position(2, 2));
    checkReadAtDeletedPosition(Position.START);
  }

  private static void checkReadAtDeletedPosition(Position mirrorPosition) {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(mirrorPosition);
    var position = new Position(1, 10);
    var read = client.readMirror(position);

    client.answerPositionCheck(
        position, new ServerFrame.Close(HostError.of(ErrorCode.HISTORY_DIVERGED, "deleted")));

    assertThat(read.exceptionNow()).hasMessageStartingWith("history_diverged");
  }

  @Test
  void sendsNoFrameBeforeALargeHello() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(1, 2));
    for (int index = 0; index < 10; index++) {
      String prefix = index + "p".repeat(1000);
      client
          .links
          .getFirst()
          .receiveFrame(new ServerFrame.State(prefix, new Position(1, 2), true, true, List.of()));
    }

    client.links.getFirst().fail();
    client.advanceTime(1000);

    assertThat(client.links.getFirst().listSentFrames(ClientFrame.class).getFirst())
        .isInstanceOfSatisfying(
            ClientFrame.Hello.class, hello -> assertThat(hello.mirrors()).hasSize(10));
  }

  @Test
  void repeatsAPositionCheckUntilTheConnectionCloses() {
    var client = new ScriptedClient(() -> URLS);
    client.loadMirror(new Position(2, 7));
    var read = client.readMirror(new Position(1, 2));

    client.links.getLast().fail();
    client.advanceTime(1000);
    assertThat(client.links).hasSize(2);
    client.connection.close();
    client.advanceTime(0);

    assertThat(read).isCompletedExceptionally();
    assertThat(client.links).isEmpty();
  }

  /**
   * A node stops reading at 256 unanswered queries, so it would not get an Activate behind them.
   */
  @Test
  void activatesAHedgeThatReplacesALostSocketBeforeItSendsQueries() {
    var client =
        new ScriptedClient(() -> List.of(URLS.getFirst(), URI.create("http://127.0.0.1:2")));
    client.links.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "a", ""));
    var _ = client.connection.query(new byte[1]);
    while (client.links.size() < 2) {
      client.advanceTime(10);
    }
    FakeLink hedge = client.links.getLast();

    client.links.getFirst().fail();
    client.advanceTime(0);
    assertThat(hedge.listSentFrames(ClientFrame.Query.class)).isEmpty();
    assertThat(hedge.listSentFrames(ClientFrame.Ping.class))
        .anyMatch(ClientFrame.Ping::hasWaitingCalls);
    hedge.receiveFrame(new ServerFrame.Ready());
    hedge.receiveFrame(new ServerFrame.Welcome(2, Position.START, "b", ""));
    client.advanceTime(0);

    assertThat(hedge.listSentFrames(ClientFrame.Activate.class)).hasSize(1);
    assertThat(hedge.listSentFrames(ClientFrame.Query.class)).hasSize(1);
  }

  /** A started connection over {@link FakeLink}s, in virtual time. */
  private static final class ScriptedClient implements ObjectListener {
    final List<FakeLink> links = new ArrayList<>();
    final List<String> offers = new ArrayList<>();
    final List<String> presenceEvents = new ArrayList<>();
    final ObjectConnection connection;
    private final EmbeddedChannel loop = new EmbeddedChannel();

    ScriptedClient(Supplier<List<URI>> nodeUrls) {
      loop.freezeTime();
      TransportOptions defaults = FakeLink.createOptions(links);
      var options =
          new TransportOptions(
              nodeUrls,
              defaults.tokenSupplier(),
              defaults.silenceTimeout(),
              (eventLoop, uri, subprotocols, handler) -> {
                offers.add(subprotocols);
                return defaults.linkFactory().openLink(eventLoop, uri, subprotocols, handler);
              },
              false,
              defaults.nodeOrder());
      connection =
          new ObjectConnection(
              loop.eventLoop(), options, "/objects/board/plan", this, 1 << 20, _ -> {});
      connection.start();
      loop.runPendingTasks();
    }

    /** Waits for a socket, and sends it an empty mirror at {@code position}. */
    void loadMirror(Position position) {
      advanceTime(100);
      links.getFirst().receiveFrame(new ServerFrame.Welcome(2, position, "owner", ""));
      links.getFirst().receiveFrame(new ServerFrame.State("", position, true, true, List.of()));
    }

    CompletableFuture<MirrorSnapshot> readMirror(Position minimumPosition) {
      var read = connection.readMirror("", minimumPosition);
      loop.runPendingTasks();
      return read;
    }

    void confirmFirstWrite(Position position) {
      var reply = connection.send(new byte[1]);
      advanceTime(0);
      links.getFirst().receiveFrame(new ServerFrame.Confirm(1, position, new byte[0]));
      assertThat(reply).isCompleted();
    }

    void answerPositionCheck(Position expectedPosition, ServerFrame answer) {
      loop.runPendingTasks();
      assertThat(links.getLast().listSentFrames(ClientFrame.Hello.class))
          .singleElement()
          .matches(hello -> hello.isStandby() && hello.lastPosition().equals(expectedPosition));
      links.getLast().receiveFrame(answer);
    }

    void advanceTime(long millis) {
      loop.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
      loop.runPendingTasks();
    }

    @Override
    public void onPresence(ServerFrame.Presence presence) {
      presenceEvents.add(presence.principal() + (presence.joined() ? " joined" : " left"));
    }
  }
}
