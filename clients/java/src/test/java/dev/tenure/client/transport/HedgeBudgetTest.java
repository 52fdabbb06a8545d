package dev.tenure.client.transport;

import static dev.tenure.client.transport.HedgeBudget.MAX_HEDGES_PER_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.wire.ClientFrame.Ping;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sessions with pending writes on a silent node, in virtual time. */
final class HedgeBudgetTest {
  private static final int SESSION_COUNT = MAX_HEDGES_PER_NODE + 184;

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<SessionDriver> drivers = new ArrayList<>();
  private final List<FakeLink> openLinks = new ArrayList<>();
  private final List<FakeLink> primaries = new ArrayList<>();

  @BeforeEach
  void connectSessions() {
    loop.freezeTime();
    TransportOptions options = FakeLink.createOptions(openLinks);
    for (int index = 0; index < SESSION_COUNT; index++) {
      var driver =
          new SessionDriver(
              loop.eventLoop(),
              options,
              "/objects/board/" + index,
              new SessionListener() {},
              false);
      drivers.add(driver);
      driver.start();
      driver.getSession().send(new byte[1], _ -> {});
    }
    loop.runPendingTasks();
    primaries.addAll(openLinks);
    primaries.forEach(link -> link.receiveFrame(createWelcome("first")));
  }

  @Test
  void opensFewSocketsInEachStall() {
    for (int stall = 0; stall < 2; stall++) {
      runForTwoSeconds();
      assertThat(listHedges()).hasSize(MAX_HEDGES_PER_NODE);

      primaries.forEach(link -> link.receiveFrame(new ServerFrame.Message(new byte[0])));
      assertThat(listHedges()).isEmpty();
    }
  }

  @Test
  void doesNotTakeAnUploadToASilentNodeForATransfer() {
    drivers.forEach(driver -> driver.getSession().send(new byte[20_000], _ -> {}));

    runForTwoSeconds();

    assertThat(listHedges()).hasSize(MAX_HEDGES_PER_NODE);
  }

  @Test
  void hedgesEverySessionOnceOneHasFoundANewOwner() {
    runForTwoSeconds();

    FakeLink hedge = listHedges().getFirst();
    hedge.receiveFrame(new ServerFrame.Ready());
    hedge.receiveFrame(createWelcome("second"));
    runForTwoSeconds();

    assertThat(listHedges()).hasSize(SESSION_COUNT);
  }

  @Test
  void announcesACallOnAHedgeThatWasOpenedWithoutOne() {
    loop.runPendingTasks();
    for (FakeLink link : primaries) {
      link.receiveFrame(new ServerFrame.Confirm(1, new Position(1, 1), new byte[0]));
    }
    drivers.getFirst().getSession().send(new byte[1], _ -> {});
    runForTwoSeconds();
    FakeLink firstHedge = listHedges().getFirst();
    firstHedge.receiveFrame(new ServerFrame.Ready());
    firstHedge.receiveFrame(createWelcome("second"));
    runForTwoSeconds();
    assertThat(listHedges()).hasSize(SESSION_COUNT);
    FakeLink idleHedge = listHedges().getLast();
    assertThat(idleHedge.listSentFrames(Ping.class)).noneMatch(Ping::hasWaitingCalls);

    drivers.forEach(driver -> driver.getSession().send(new byte[1], _ -> {}));
    loop.runPendingTasks();

    assertThat(idleHedge.listSentFrames(Ping.class)).anyMatch(Ping::hasWaitingCalls);
  }

  private List<FakeLink> listHedges() {
    return openLinks.stream().filter(link -> !primaries.contains(link)).toList();
  }

  private void runForTwoSeconds() {
    for (int step = 0; step < 40; step++) {
      loop.advanceTimeBy(50, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
      loop.runPendingTasks();
      listHedges().forEach(link -> link.receiveFrame(new ServerFrame.Pong(0)));
    }
  }

  private static ServerFrame createWelcome(String ownerName) {
    return new ServerFrame.Welcome(1, Position.START, ownerName, "");
  }
}
