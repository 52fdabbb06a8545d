package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StandbyRefreshTest {
  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<FakeLink> openLinks = new ArrayList<>();

  @Test
  void repeatsARefreshOnAStandbyOnlyDuringAnUpload() {
    SessionDriver driver = startAttachedDriver();
    FakeLink primary = openLinks.getFirst();
    var first = new ClientFrame.Refresh("first", 1);
    var second = new ClientFrame.Refresh("second", 2);
    driver.sendRefresh(first.token());
    driver.getSession().send(new byte[1_000_000], _ -> {});
    loop.runPendingTasks();
    assertThat(openLinks).containsExactly(primary);

    driver.sendRefresh(second.token());
    loop.runPendingTasks();

    FakeLink standby = openLinks.get(1);
    ClientFrame.Hello hello = standby.listSentFrames(ClientFrame.Hello.class).getFirst();
    assertThat(hello.isStandby()).isTrue();
    assertThat(hello.token()).isEqualTo("second");
    ClientFrame.Hello primaryHello = primary.listSentFrames(ClientFrame.Hello.class).getFirst();
    assertThat(hello.clientId()).isEqualTo(primaryHello.clientId());
    assertThat(hello.socketId()).isPositive().isEqualTo(primaryHello.socketId());
    assertThat(standby.listSentFrames(ClientFrame.Refresh.class)).containsExactly(second);
    assertThat(primary.listSentFrames(ClientFrame.Refresh.class)).containsExactly(first, second);
    standby.receiveFrame(new ServerFrame.Ready());
    assertThat(openLinks).containsExactly(primary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARefreshBehindSmallWritesUnlessTheNodeHasReadThem(boolean isRead) {
    SessionDriver driver = startAttachedDriver();
    FakeLink primary = openLinks.getFirst();
    for (int count = 0; count < 16; count++) {
      driver.getSession().send(new byte[2000], _ -> {});
      loop.runPendingTasks();
    }
    var refresh = new ClientFrame.Refresh("second", 1);

    driver.sendRefresh(refresh.token());
    loop.runPendingTasks();
    if (isRead) {
      long pingId = primary.listSentFrames(ClientFrame.Ping.class).getLast().id();
      primary.receiveFrame(new ServerFrame.Pong(pingId));
    }
    loop.advanceTimeBy(1, TimeUnit.SECONDS);
    loop.runPendingTasks();
    loop.runPendingTasks();

    assertThat(openLinks)
        .flatMap(link -> link.listSentFrames(ClientFrame.Refresh.class))
        .isEqualTo(isRead ? List.of(refresh) : List.of(refresh, refresh));
  }

  @Test
  void repeatsARefreshThatSharesItsMessageWithALargeSend() {
    SessionDriver driver = startAttachedDriver();
    FakeLink primary = openLinks.getFirst();
    // Ping ids follow the real clock, so only a fast iteration stays within one millisecond.
    for (int count = 0; count < 100; count++) {
      driver.sendRefresh("token-" + count);
      long pingId = primary.listSentFrames(ClientFrame.Ping.class).getLast().id();
      driver.getSession().send(new byte[8192], _ -> {});
      loop.runPendingTasks();
      primary.receiveFrame(new ServerFrame.Pong(pingId));
      loop.advanceTimeBy(250, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
      loop.runPendingTasks();

      assertThat(openLinks).hasSize(2);
      assertThat(openLinks.getLast().listSentFrames(ClientFrame.Refresh.class))
          .containsExactly(new ClientFrame.Refresh("token-" + count, count + 1));
      long lastPingId =
          primary.listSentFrames(ClientFrame.Ping.class).stream()
              .mapToLong(ClientFrame.Ping::id)
              .max()
              .orElseThrow();
      primary.receiveFrame(new ServerFrame.Pong(lastPingId));
      primary.receiveFrame(
          new ServerFrame.Confirm(count + 1, new Position(1, count + 1), new byte[0]));
    }
  }

  private SessionDriver startAttachedDriver() {
    loop.freezeTime();
    var driver =
        new SessionDriver(
            loop.eventLoop(),
            FakeLink.createOptions(openLinks),
            "/objects/board/a",
            new SessionListener() {},
            false);
    driver.start();
    loop.runPendingTasks();
    openLinks.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "owner", ""));
    return driver;
  }
}
