package dev.tenure.core.session.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sockets share an owner that serves 5,000 Sends a second from one queue, on a manual clock. */
final class OverloadTest {
  private static final int CAPACITY = 5000;
  private static final Duration MEASUREMENT = Duration.ofSeconds(5);

  private final FakeFleet fleet = new FakeFleet(1, RoutingConfig.createDefault());

  OverloadTest() {
    fleet.object.serviceNanos = 1_000_000_000 / CAPACITY;
  }

  private PacedClient startClient(int nodeIndex, int writesPerSecond, boolean obeysWindow) {
    return new PacedClient(fleet.nodes.get(nodeIndex), writesPerSecond, obeysWindow);
  }

  private void measureSteadyState(List<PacedClient> clients) {
    fleet.runFor(Duration.ofSeconds(10));
    clients.forEach(PacedClient::resetMeasurement);
    fleet.runFor(MEASUREMENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsThroughputAndDelayAtTwiceTheCapacity(boolean obeysWindow) {
    PacedClient busiest = startClient(0, 7000, obeysWindow);
    PacedClient busy = startClient(1, 3000, true);
    PacedClient quiet = startClient(2, 30, true);
    List<PacedClient> clients = List.of(busiest, busy, quiet);
    measureSteadyState(clients);

    long capacityCount = CAPACITY * MEASUREMENT.toSeconds();
    assertThat(clients.stream().mapToLong(client -> client.measuredCount).sum())
        .isGreaterThan(capacityCount * 95 / 100);
    assertThat(busy.measuredCount).isGreaterThan(capacityCount * 40 / 100);
    assertThat(quiet.maxLatency).isLessThan(Duration.ofMillis(150));
    assertThat(busy.maxLatency).isLessThan(Duration.ofMillis(150));
    assertThat(quiet.shedCount).isZero();
    assertThat(quiet.socket.getFrames(ServerFrame.Retry.class)).isEmpty();
    assertThat(busy.socket.getFrames(ServerFrame.Retry.class)).isEmpty();
    assertThat(busiest.socket.getFrames(ServerFrame.Retry.class)).isEmpty();
    assertThat(busiest.maxLatency.toMillis() < 150)
        .as("the excess waits in the client")
        .isEqualTo(obeysWindow);
    for (PacedClient client : clients) {
      List<Long> numbers = client.socket.getConfirmedNumbers();
      assertThat(numbers).isEqualTo(LongStream.rangeClosed(1, numbers.size()).boxed().toList());
    }
  }

  @Test
  void sparesAQuietClientWhileAnOverloadedOwnerAlsoPauses() {
    startClient(0, 2 * CAPACITY, true);
    PacedClient quiet = startClient(2, 30, true);
    for (int count = 0; count < 20; count++) {
      fleet.runFor(Duration.ofMillis(700));
      fleet.object.pauseService(Duration.ofMillis(400));
    }

    assertThat(quiet.shedCount).isZero();
  }

  @Test
  void readsABusyPlainSocketOnlyAsFastAsItsOwnerAnswers() {
    fleet.object.acknowledgesPlainMessages = true;
    fleet.object.serviceNanos = Duration.ofMillis(5).toNanos();
    FakeClient busy = FakeClient.openPlain(fleet.nodes.getFirst());
    PacedClient quiet = startClient(2, 10, true);

    for (int millis = 0; millis < 30_000; millis++) {
      while (busy.isReading) {
        busy.session.handlePlainMessage(new PlainMessage(new byte[100], false));
      }
      fleet.runFor(Duration.ofMillis(1));
      if (millis == 20_000) {
        quiet.resetMeasurement();
      }
    }

    assertThat(quiet.maxLatency).isLessThan(Duration.ofMillis(300));
    assertThat(fleet.object.plainMessages).hasSizeGreaterThan(30 * 180);
  }

  @Test
  void limitsASuddenFivefoldLoadWithinASecond() {
    PacedClient client = startClient(0, 5 * CAPACITY, true);

    assertThat(fleet.runUntil(() -> client.windowSize < 4096)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void limitsNobodyAfterPausesAndAFailover() {
    PacedClient client = startClient(0, CAPACITY / 2, false);
    for (int pauseMillis : List.of(200, 700, 1500)) {
      fleet.runFor(Duration.ofSeconds(4));
      fleet.object.pauseService(Duration.ofMillis(pauseMillis));
    }
    fleet.runFor(Duration.ofSeconds(4));
    fleet.silenceOwner();
    fleet.runFor(Duration.ofSeconds(1));
    fleet.failOver(true);
    fleet.runFor(Duration.ofSeconds(4));

    assertThat(client.maxLatency).isGreaterThan(Duration.ofMillis(1400));
    assertThat(client.socket.getFrames(ServerFrame.Window.class)).isEmpty();
    assertThat(client.socket.getFrames(ServerFrame.Retry.class)).isEmpty();
  }

  @Test
  void restoresTheWindowWhenTheOverloadEnds() {
    PacedClient client = startClient(0, 2 * CAPACITY, true);
    measureSteadyState(List.of(client));
    assertThat(client.windowSize).isLessThan(CAPACITY / 8);

    fleet.object.serviceNanos /= 4;
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(client.windowSize).isEqualTo(4096);
  }
}
