package dev.tenure.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientSessionTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private final List<String> results = new ArrayList<>();
  private long timeMillis = 1000;
  private int clientIdCount;
  private final ClientSession session = new ClientSession(new Transport(), new Listener(), true);

  @Test
  void sendsOfflineEditsInOrderAfterHello() {
    send("a");
    send("b");
    assertThat(session.pollFrame()).isNull();

    assertThat(connect().resendAgeMillis()).isZero();
    assertThat(pollSends()).containsExactly("1:a", "2:b");
  }

  @Test
  void resendsOnlyUnconfirmedWritesUnderTheSameIdAndNumbers() {
    connect();
    Stream.of("a", "b", "c").forEach(this::send);
    pollSends();
    confirm(1, 7);
    session.handleDisconnected("reset");
    timeMillis += 250;

    assertThat(connect())
        .isEqualTo(
            new ClientFrame.Hello(
                "client-1", "", new Position(1, 7), 1, 250, List.of(), "", false, false, 0, true));
    assertThat(pollSends()).containsExactly("2:b", "3:c");
    confirm(1, 7);
    confirm(2, 8);
    assertThat(results).containsExactly("a at 1.7", "b at 1.8");
  }

  @Test
  void holdsWritesBeyondTheWindow() {
    connect();
    Stream.generate(() -> "x").limit(Limits.MAX_UNCONFIRMED_SENDS + 2).forEach(this::send);
    assertThat(pollSends()).hasSize(Limits.MAX_UNCONFIRMED_SENDS);
    confirm(1, 1);
    assertThat(pollSends()).containsExactly("4097:x");
  }

  @Test
  void resendsFromTheRetryNumberAfterItsDelay() {
    connect();
    Stream.of("a", "b", "c").forEach(this::send);
    pollSends();
    session.handleFrame(new ServerFrame.Retry(2, 50, "overloaded"));
    assertThat(pollSends()).isEmpty();

    timers.removeFirst().run();
    assertThat(pollSends()).containsExactly("2:b", "3:c");
  }

  @Test
  void keepsToTheAnnouncedWindowUntilTheNextSocket() {
    connect();
    session.handleFrame(new ServerFrame.Window(2, 0));
    Stream.of("a", "b", "c", "d").forEach(this::send);
    assertThat(pollSends()).containsExactly("1:a", "2:b");
    confirm(1, 1);
    assertThat(pollSends()).containsExactly("3:c");
    assertThat(session.isThrottled()).isTrue();

    connect();
    assertThat(pollSends()).containsExactly("2:b", "3:c", "4:d");
    assertThat(session.isThrottled()).isFalse();
  }

  @Test
  void batchesWritesForTheAnnouncedIntervalUnlessABatchIsFull() {
    connect();
    session.handleFrame(new ServerFrame.Window(100, 50));
    send("a");
    assertThat(pollSends()).containsExactly("1:a");
    Stream.of("b", "c").forEach(this::send);
    assertThat(pollSends()).isEmpty();
    timers.removeFirst().run();
    assertThat(pollSends()).containsExactly("2:b", "3:c");

    Stream.generate(() -> "x").limit(8).forEach(this::send);
    assertThat(pollSends()).hasSize(8);
    send("d");
    assertThat(pollSends()).isEmpty();
    connect();
    assertThat(pollSends()).endsWith("12:d");
  }

  @Test
  void sendsTheLatestEphemeralAfterTheAnnouncedInterval() {
    connect();
    session.handleFrame(new ServerFrame.Window(100, 50));
    session.sendEphemeral("cursor", encode("first"));
    assertThat(pollFrames()).hasSize(1);
    session.sendEphemeral("cursor", encode("replaced"));
    assertThat(pollFrames()).isEmpty();
    session.sendEphemeral("cursor", encode("latest"));

    timers.removeFirst().run();

    assertThat(pollFrames())
        .singleElement()
        .isInstanceOfSatisfying(
            ClientFrame.Ephemeral.class,
            frame -> assertThat(frame.payload()).isEqualTo(encode("latest")));
  }

  @Test
  void treatsAConfirmationGapAsAProtocolViolation() {
    connect();
    Stream.of("a", "b").forEach(this::send);
    pollSends();
    confirm(2, 2);
    assertThat(events).containsExactly("violation", "reconnect");
    assertThat(results).isEmpty();
  }

  @Test
  void failsPendingWritesAndDropsMirrorsOnDivergence() {
    connect();
    session.handleFrame(new ServerFrame.Welcome(1, new Position(1, 9), "node", ""));
    loadMirror("shape/", 9, "shape/a");
    send("sent");
    pollSends();
    send("unsent");
    session.handleFrame(new ServerFrame.Diverged(new Position(1, 5)));

    assertThat(results)
        .containsExactly("sent history_diverged UNKNOWN", "unsent history_diverged REFUSED");
    assertThat(events).containsExactly("reconnect", "diverged 1.5");
    assertThat(connect())
        .isEqualTo(
            new ClientFrame.Hello(
                "client-2",
                "",
                Position.START,
                0,
                0,
                List.of(),
                "client-1",
                false,
                false,
                0,
                true));
  }

  @Test
  void refusesTheBacklogOfASocketThatDivergesBeforeItsWelcome() {
    connect();
    send("earlier");
    pollSends();
    session.handleDisconnected("reset");
    send("backlog");
    openSocket();
    assertThat(pollFrames()).containsExactly(new ClientFrame.Ping(0, true));
    session.handleDisconnected("reset before the Welcome");
    openSocket();
    assertThat(pollSends()).isEmpty();
    session.handleFrame(new ServerFrame.Diverged(new Position(1, 5)));

    assertThat(results)
        .containsExactly("earlier history_diverged UNKNOWN", "backlog history_diverged REFUSED");
  }

  @Test
  void neverResendsUnderANewIdAfterDeduplicationExpired() {
    connect();
    send("a");
    pollSends();
    session.handleFrame(new ServerFrame.Close(HostError.of(ErrorCode.DEDUPLICATION_EXPIRED, "")));

    assertThat(results).containsExactly("a deduplication_expired UNKNOWN");
    assertThat(connect().clientId()).isEqualTo("client-2");
    assertThat(pollSends()).isEmpty();
  }

  @Test
  void reportsAWriteOfAnEarlierSocketAsUnknownWhenHelloIsRefused() {
    connect();
    send("earlier");
    pollSends();
    session.handleDisconnected("reset");
    send("later");
    openSocket();
    pollSends();
    session.handleFrame(new ServerFrame.Close(HostError.of(ErrorCode.UNAUTHORIZED, "")));
    send("after");

    assertThat(results)
        .containsExactly(
            "earlier unauthorized UNKNOWN",
            "later unauthorized REFUSED",
            "after unauthorized REFUSED");
    assertThat(events).containsExactly("disconnect");
  }

  @Test
  void sendsNoWriteAndKeepsNoMirrorUnderAnotherPrincipal() {
    connect();
    loadMirror("shape/", 4, "shape/a");
    session.handleDisconnected("reset");
    send("a");
    openSocket();
    welcome("grace");

    assertThat(pollFrames()).isEmpty();
    assertThat(results).containsExactly("a principal_changed REFUSED");
    assertThat(session.findMirror("shape/")).isNull();
  }

  @Test
  void stopsAMirrorWhoseSubscriptionNarrowsOnAnotherSocket() {
    connect();
    loadMirror("doc/", 4, "doc/public/a", "doc/private/b");
    connect();
    loadMirror("doc/public/", 5, "doc/public/a");
    change(7, new ChangeOperation.Delete("doc/public/a"));

    assertThat(session.findMirror("doc/").getPosition().sequence()).isEqualTo(4);
    assertThat(connect().mirrors())
        .containsExactly(new ClientFrame.Mirror("doc/public/", new Position(1, 7)));
    session.handleFrame(new ServerFrame.Synced("doc/", new Position(1, 7)));
    assertThat(events).containsExactly("violation", "reconnect");
  }

  @Test
  void refusesAnOversizedWriteWithoutConsumingANumber() {
    connect();
    session.send(new byte[Limits.MAX_MESSAGE_BYTES + 1], result -> recordResult("large", result));
    send("a");
    assertThat(results).containsExactly("large too_large REFUSED");
    assertThat(pollSends()).containsExactly("1:a");
  }

  @Test
  void repeatsAQueryAfterARetryableErrorAndAfterAReconnect() {
    connect();
    session.query(new byte[0], result -> recordResult("query", result));
    pollFrames();
    session.handleFrame(new ServerFrame.QueryError(1, HostError.of(ErrorCode.OVERLOADED, "")));
    timers.removeFirst().run();
    assertThat(pollFrames()).singleElement().isInstanceOf(ClientFrame.Query.class);
    connect();
    assertThat(pollFrames()).singleElement().isInstanceOf(ClientFrame.Query.class);

    session.handleFrame(new ServerFrame.Answer(1, new Position(1, 3), new byte[0]));
    assertThat(results).containsExactly("query at 1.3");
  }

  @Test
  void appliesEachChangeToAMirrorOnce() {
    connect();
    loadMirror("shape/", 4, "shape/a", "shape/b", "shape/c");
    change(5, new ChangeOperation.Append("shape/a", encode("+")));
    change(5, new ChangeOperation.Append("shape/a", encode("+")));
    change(6, new ChangeOperation.DeleteRange("shape/b", ""));
    change(7, new ChangeOperation.Put("counter/x", encode("1")));

    Mirror mirror = session.findMirror("shape/");
    assertThat(mirror.getEntries()).containsOnlyKeys("shape/a");
    assertThat(mirror.getEntries().get("shape/a")).isEqualTo(encode("v+"));
    assertThat(mirror.getPosition().sequence()).isEqualTo(7);
  }

  @Test
  void doesNotAdvanceAMirrorThatIsCatchingUpWithAnotherPrefix() {
    connect();
    loadMirror("counter/", 4);
    loadMirror("shape/", 4);
    session.handleFrame(new ServerFrame.Welcome(1, new Position(2, 9), "node", ""));
    change(9, new ChangeOperation.Put("shape/a", encode("v")));
    change(6, new ChangeOperation.Put("counter/x", encode("1")));

    assertThat(session.findMirror("counter/").getEntries()).containsOnlyKeys("counter/x");
  }

  @Test
  void keepsTheOldEntriesReadableWhenAStateTransferBreaks() {
    connect();
    loadMirror("shape/", 4, "shape/a");
    session.handleFrame(
        new ServerFrame.State("shape/", new Position(1, 9), true, false, List.of()));

    assertThat(connect().mirrors()).isEmpty();
    assertThat(session.findMirror("shape/").getEntries()).containsOnlyKeys("shape/a");
  }

  @Test
  void sendsOnlyTheLatestEphemeralOfAChannel() {
    connect();
    session.sendEphemeral("cursor", encode("old"));
    session.sendEphemeral("cursor", encode("new"));
    assertThat(pollFrames())
        .extracting(frame -> ((ClientFrame.Ephemeral) frame).payload())
        .containsExactly(encode("new"));
  }

  private ClientFrame.Hello connect() {
    ClientFrame.Hello hello = openSocket();
    welcome("ada");
    return hello;
  }

  private void welcome(String principal) {
    session.handleFrame(new ServerFrame.Welcome(1, Position.START, "node", "", principal, 0));
  }

  private ClientFrame.Hello openSocket() {
    session.handleConnected("");
    return (ClientFrame.Hello) session.pollFrame();
  }

  private void send(String text) {
    session.send(encode(text), result -> recordResult(text, result));
  }

  private void recordResult(String name, CallResult result) {
    results.add(
        switch (result) {
          case CallResult.ReplyErased erased -> "erased " + erased.position();
          case CallResult.Success success -> name + " at " + success.position();
          case CallResult.Rejected rejected -> name + " rejected " + rejected.error().code();
          case CallResult.Failed(HostError error) ->
              name + " " + error.code() + " " + error.outcome();
        });
  }

  private void confirm(long number, long sequence) {
    session.handleFrame(new ServerFrame.Confirm(number, new Position(1, sequence), new byte[0]));
  }

  private void change(long sequence, ChangeOperation operation) {
    session.handleFrame(new ServerFrame.Change(new Position(1, sequence), List.of(operation)));
  }

  private void loadMirror(String prefix, long sequence, String... keys) {
    var position = new Position(1, sequence);
    var entries = Stream.of(keys).map(key -> new ServerFrame.Entry(key, encode("v"))).toList();
    session.handleFrame(new ServerFrame.State(prefix, position, true, true, entries));
    session.handleFrame(new ServerFrame.Synced(prefix, position));
  }

  private List<ClientFrame> pollFrames() {
    return Stream.generate(session::pollFrame).takeWhile(Objects::nonNull).toList();
  }

  private List<String> pollSends() {
    return pollFrames().stream()
        .filter(ClientFrame.Send.class::isInstance)
        .map(ClientFrame.Send.class::cast)
        .map(send -> send.number() + ":" + new String(send.payload(), StandardCharsets.UTF_8))
        .toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private final class Transport implements SessionTransport {
    @Override
    public long getTimeMillis() {
      return timeMillis;
    }

    @Override
    public String createClientId() {
      return "client-" + ++clientIdCount;
    }

    @Override
    public void requestFlush() {}

    @Override
    public void schedule(long delayMillis, Runnable task) {
      timers.add(task);
    }

    @Override
    public void reconnect(long minimumDelayMillis) {
      events.add("reconnect");
    }

    @Override
    public void disconnect() {
      events.add("disconnect");
    }
  }

  private final class Listener implements SessionListener {
    @Override
    public void onDiverged(Position survivingPosition) {
      events.add("diverged " + survivingPosition);
    }

    @Override
    public void onProtocolViolation(String description) {
      events.add("violation");
    }
  }
}
