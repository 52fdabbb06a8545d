package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that replaces the primary repeats only a Refresh that is newer than its Hello. */
final class RefreshRepetitionTest {
  private static final ServerFrame WELCOME =
      new ServerFrame.Welcome(1, Position.START, "owner", "");
  private static final ClientFrame.Refresh LATE_REFRESH = new ClientFrame.Refresh("late", 2);

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<FakeLink> openLinks = new ArrayList<>();
  private final SessionDriver driver =
      new SessionDriver(
          loop.eventLoop(),
          new TransportOptions(
              () -> List.of(URI.create("http://127.0.0.1:1"), URI.create("http://127.0.0.1:2")),
              () -> "",
              TransportOptions.DEFAULT_SILENCE_TIMEOUT,
              FakeLink.createOptions(openLinks).linkFactory(),
              false,
              NodeOrder.HASHED),
          "/objects/board/a",
          new SessionListener() {},
          false);

  @BeforeEach
  void connectAndRefresh() {
    loop.freezeTime();
    driver.start();
    loop.runPendingTasks();
    openLinks.getFirst().receiveFrame(WELCOME);
    driver.sendRefresh("early");
    loop.runPendingTasks();
    long pingId = openLinks.getFirst().listSentFrames(ClientFrame.Ping.class).getLast().id();
    openLinks.getFirst().receiveFrame(new ServerFrame.Pong(pingId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARefreshAfterAMove(boolean hasLateRefresh) {
    FakeLink primary = openLinks.getFirst();
    primary.receiveFrame(new ServerFrame.Move(1, true));
    FakeLink standby = waitForStandbyHello(hasLateRefresh);

    standby.receiveFrame(new ServerFrame.Ready());
    primary.receiveFrame(
        new ServerFrame.Close(HostError.of(ErrorCode.CONNECTION_REPLACED, "moved")));

    assertRefreshesAfterWelcome(standby, hasLateRefresh);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARefreshOnAHedgeThatAnswersFirst(boolean hasLateRefresh) {
    driver.getSession().send(new byte[1], _ -> {});
    FakeLink hedge = waitForStandbyHello(hasLateRefresh);

    hedge.receiveFrame(new ServerFrame.Ready());

    assertRefreshesAfterWelcome(hedge, hasLateRefresh);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARefreshOnTheHedgeOfALostPrimary(boolean hasLateRefresh) {
    driver.getSession().send(new byte[1], _ -> {});
    FakeLink hedge = waitForStandbyHello(hasLateRefresh);

    openLinks.getFirst().fail();
    hedge.receiveFrame(new ServerFrame.Ready());

    assertRefreshesAfterWelcome(hedge, hasLateRefresh);
  }

  private FakeLink waitForStandbyHello(boolean hasLateRefresh) {
    for (int step = 0; step < 1000 && openLinks.size() < 2; step++) {
      loop.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
    }
    loop.runPendingTasks();
    assertThat(openLinks).hasSize(2);
    assertThat(openLinks.getLast().listSentFrames(ClientFrame.Hello.class)).hasSize(1);
    assertThat(openLinks)
        .flatMap(link -> link.listSentFrames(ClientFrame.Hello.class))
        .map(ClientFrame.Hello::socketId)
        .containsExactly(1L, 2L);
    if (hasLateRefresh) {
      driver.sendRefresh(LATE_REFRESH.token());
      loop.runPendingTasks();
    }
    return openLinks.getLast();
  }

  private void assertRefreshesAfterWelcome(FakeLink standby, boolean hasLateRefresh) {
    standby.receiveFrame(WELCOME);
    loop.runPendingTasks();
    assertThat(openLinks).containsExactly(standby);
    assertThat(standby.listSentFrames(ClientFrame.Refresh.class))
        .isEqualTo(hasLateRefresh ? List.of(LATE_REFRESH) : List.of());
  }
}
