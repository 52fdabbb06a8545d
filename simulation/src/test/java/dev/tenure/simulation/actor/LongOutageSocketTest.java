package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.LibraryClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R3: the Java library has pending calls when an outage that has outlasted the lease ends. */
class LongOutageSocketTest {
  private static final int CLIENT_COUNT = 12;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void disconnectsNoClient(long seed) {
    var fleet =
        new ObjectFleet(
            seed, ActorConfig.createDefault(), ObjectDefinition.of("test", ScriptedObject::new));
    var disconnectReasons = new ArrayList<String>();
    var listener =
        new SessionListener() {
          @Override
          public void onDisconnected(String reason) {
            disconnectReasons.add(reason);
          }
        };
    List<LibraryClient> clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(
                index ->
                    new LibraryClient(
                        fleet.fleet,
                        "user" + index,
                        FIRST,
                        LibraryClient.Entry.RANDOM_BALANCER,
                        listener))
            .toList();
    fleet.runFor(Duration.ofSeconds(5));
    fleet.setUnavailablePrefix("");
    fleet.runFor(fleet.fleet.getConfig().cluster().leaseDuration().plusSeconds(1));
    // The gateways of these clients attach them only after the pause.
    clients
        .subList(0, CLIENT_COUNT / 2)
        .forEach(client -> client.listOpenLinks().getFirst().resetAtClient());
    disconnectReasons.clear();
    var results = new ArrayList<CallResult>();
    clients.forEach(client -> client.getSession().send(toBytes("append a x"), results::add));
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(results).isEmpty();

    fleet.setUnavailablePrefix(null);
    fleet.waitUntil("all writes are answered", () -> results.size() == CLIENT_COUNT);

    assertThat(results).hasOnlyElementsOfType(CallResult.Success.class);
    assertThat(disconnectReasons).isEmpty();
  }
}
