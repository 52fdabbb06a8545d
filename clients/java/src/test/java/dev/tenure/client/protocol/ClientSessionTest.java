package dev.tenure.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What {@link ConformanceTest} does not observe: limits, and the Java API. */
class ClientSessionTest {
  private final List<String> events = new ArrayList<>();
  private final List<String> results = new ArrayList<>();
  private long timeMillis = 1000;
  private int clientIdCount;
  private final ClientSession session = new ClientSession(new Transport(), new Listener(), true);

  @Test
  void resendsOnlyUnconfirmedWritesUnderTheSameIdAndNumbers() {
    connect();
    Stream.of("a", "b", "c").forEach(this::send);
    pollSends();
    confirm(1, 7);
    session.handleDisconnected("reset");
    timeMillis += 250;

    assertThat(connect())
        .usingRecursiveComparison()
        .isEqualTo(
            new ClientFrame.Hello(
                    "client-1",
                    "",
                    new Position(1, 7),
                    1,
                    250,
                    List.of(),
                    "",
                    false,
                    false,
                    0,
                    true)
                .withResumption(false, new byte[0]));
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
  void treatsAConfirmationGapAsAProtocolViolation() {
    connect();
    Stream.of("a", "b").forEach(this::send);
    pollSends();
    confirm(2, 2);
    assertThat(events).containsExactly("violation", "reconnect");
    assertThat(results).isEmpty();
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
      throw new AssertionError("unexpected timer: delayMillis=" + delayMillis);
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
