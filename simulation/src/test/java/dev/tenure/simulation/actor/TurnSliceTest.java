package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.wire.ServerFrame;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch of messages leaves its shard to other work after a millisecond. */
class TurnSliceTest {
  private static final int MESSAGE_COUNT = 20;

  private final ObjectFleet objects = ObjectFleet.start(ComputingObject::new);

  /** All handlers of one turn see the same time. */
  private final Set<Instant> turnTimes = new HashSet<>();

  private long handlerMillis;

  @ParameterizedTest
  @CsvSource({"0, 1, 3", "1, 20, 20"})
  void endsATurnBetweenItsMessages(long millis, int minTurnCount, int maxTurnCount) {
    handlerMillis = millis;
    TestSocket socket = objects.connect(FIRST, "client");

    List<Long> numbers =
        Stream.generate(() -> socket.startSend("append log x")).limit(MESSAGE_COUNT).toList();

    assertThat(numbers.stream().map(socket::waitForAnswer))
        .hasOnlyElementsOfType(ServerFrame.Confirm.class);
    assertThat(turnTimes).hasSizeBetween(minTurnCount, maxTurnCount);
  }

  private final class ComputingObject extends ScriptedObject {
    ComputingObject(ObjectContext context) {
      super(context);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      turnTimes.add(context.getTime());
      objects.fleet.getNodes().forEach(node -> node.getLoop().addComputeMillis(handlerMillis));
      super.onMessage(connection, message);
    }
  }
}
