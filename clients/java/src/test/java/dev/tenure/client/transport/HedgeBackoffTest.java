package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hedges of one session with a pending write on a silent or stalled node, in virtual time. */
final class HedgeBackoffTest {
  private static final int STEP_MILLIS = 10;

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<FakeLink> openLinks = new ArrayList<>();
  private Duration silenceTimeout = TransportOptions.DEFAULT_SILENCE_TIMEOUT;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backsOffWhicheverNodeIsSilent(int nodeRank) {
    connectToNode(nodeRank);

    assertThat(countRefusedHedges(Duration.ofSeconds(9))).isBetween(5, 30);
  }

  @Test
  void triesEachNodeOnceWithoutABackoff() {
    connectToNode(0);
    var triedUris = new ArrayList<URI>();

    for (int attempt = 0; attempt < 20 && !openLinks.isEmpty(); attempt++) {
      openLinks.getFirst().fail();
      loop.runPendingTasks();
      loop.runPendingTasks();
      openLinks.forEach(link -> triedUris.add(link.getUri()));
    }

    // A later backoff may be drawn as 0.
    assertThat(triedUris).hasSizeBetween(3, 9);
    assertThat(triedUris.subList(0, 3)).doesNotHaveDuplicates();
  }

  @Test
  void waitsForHalfTheTimeoutWhileTheNodeIsOverloaded() {
    connectToNode(0);
    openLinks.getFirst().receiveFrame(new ServerFrame.Window(100, 100));

    assertThat(countRefusedHedges(Duration.ofMillis(4900))).isZero();
    assertThat(countRefusedHedges(Duration.ofSeconds(1))).isPositive();
  }

  @Test
  void waitsForHalfTheTimeoutAtTheFirstNodeThatAcceptsAfterAnOutage() {
    connectToNode(0);
    refuseAttempts(10);

    assertThat(countRefusedHedges(Duration.ofMillis(4900))).isZero();
    assertThat(countRefusedHedges(Duration.ofSeconds(1))).isPositive();
  }

  @Test
  void hedgesPromptlyAgainOnceTheRestartedNodeHasAnswered() {
    connectToNode(0);
    refuseAttempts(10);
    runStep();
    openLinks.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "owner", ""));

    assertThat(countRefusedHedges(Duration.ofSeconds(2))).isPositive();
  }

  @Test
  void leavesANodeThatAnswersOnlyPings() {
    connectToNode(0);
    FakeLink stalled = openLinks.getFirst();

    List<FakeLink> hedges = listHedgesWhileAnsweringPings(Duration.ofMillis(4500), _ -> {});
    hedges.getLast().receiveFrame(new ServerFrame.Ready(false));

    assertThat(hedges).hasSize(2);
    assertThat(hedges.getFirst().getUri()).isEqualTo(stalled.getUri());
    assertThat(openLinks).containsExactly(hedges.getLast());
    assertThat(hedges.getLast().getUri()).isNotEqualTo(stalled.getUri());
    assertThat(hedges.getLast().listSentFrames(ClientFrame.Activate.class)).hasSize(1);
  }

  @Test
  void staysWithASlowObjectThatItsNodeReaches() {
    connectToNode(0);
    FakeLink primary = openLinks.getFirst();

    List<FakeLink> hedges =
        listHedgesWhileAnsweringPings(
            Duration.ofSeconds(60), hedge -> hedge.receiveFrame(new ServerFrame.Ready(false)));

    assertThat(hedges)
        .hasSizeBetween(1, 4)
        .allMatch(hedge -> hedge.getUri().equals(primary.getUri()));
    assertThat(openLinks).containsExactly(primary);
  }

  @Test
  void keepsItsSocketAndHedgesRarelyWhileNoNodeReachesTheObject() {
    connectToNode(0);
    FakeLink primary = openLinks.getFirst();

    assertThat(listHedgesWhileAnsweringPings(Duration.ofMinutes(2), _ -> {})).hasSizeBetween(2, 10);
    assertThat(openLinks).contains(primary);
  }

  @Test
  void opensNoHedgeWhileAnOverloadedNodeAnswersPings() {
    connectToNode(0);
    openLinks.getFirst().receiveFrame(new ServerFrame.Window(100, 100));

    assertThat(listHedgesWhileAnsweringPings(Duration.ofSeconds(60), _ -> {})).isEmpty();
  }

  @Test
  void waitsForThePongsOfAStartingNodeAlthoughItsTimeoutIsShorter() {
    silenceTimeout = Duration.ofSeconds(1);
    connectToNode(0);
    FakeLink held = openLinks.getFirst();

    held.receiveFrame(new ServerFrame.Pong(0));
    countRefusedHedges(Duration.ofMillis(1500));
    assertThat(openLinks).contains(held);

    countRefusedHedges(Duration.ofSeconds(2));
    assertThat(openLinks).doesNotContain(held);
  }

  private List<FakeLink> listHedgesWhileAnsweringPings(
      Duration duration, Consumer<FakeLink> onHedge) {
    var hedges = new ArrayList<FakeLink>();
    for (int step = 0; step < duration.toMillis() / STEP_MILLIS; step++) {
      runStep();
      List.copyOf(openLinks).forEach(FakeLink::answerPings);
      if (openLinks.size() > 1 && !hedges.contains(openLinks.getLast())) {
        hedges.add(openLinks.getLast());
        onHedge.accept(hedges.getLast());
      }
    }
    return hedges;
  }

  private void connectToNode(int nodeRank) {
    loop.freezeTime();
    List<URI> urls =
        IntStream.rangeClosed(1, 3)
            .mapToObj(port -> URI.create("http://127.0.0.1:" + port))
            .toList();
    var options =
        new TransportOptions(
            () -> urls,
            () -> "",
            silenceTimeout,
            FakeLink.createOptions(openLinks).linkFactory(),
            false,
            NodeOrder.HASHED);
    var driver =
        new SessionDriver(
            loop.eventLoop(), options, "/objects/board/a", new SessionListener() {}, false);
    driver.start();
    driver.getSession().send(new byte[1], _ -> {});
    refuseAttempts(nodeRank);
    runStep();
    openLinks.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "owner", ""));
  }

  private void refuseAttempts(int attemptCount) {
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      runStep();
      openLinks.getFirst().fail();
      while (openLinks.isEmpty()) {
        runStep();
      }
    }
  }

  private int countRefusedHedges(Duration duration) {
    int hedgeCount = 0;
    for (int step = 0; step < duration.toMillis() / STEP_MILLIS; step++) {
      runStep();
      if (openLinks.size() > 1) {
        openLinks.getLast().fail();
        hedgeCount++;
      }
    }
    return hedgeCount;
  }

  private void runStep() {
    loop.advanceTimeBy(STEP_MILLIS, TimeUnit.MILLISECONDS);
    loop.runPendingTasks();
    loop.runPendingTasks();
  }
}
