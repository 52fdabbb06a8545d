package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A socket is no slow reader for output that it has had no chance to take. */
class BroadcastBurstTest {
  private static final int MESSAGE_BYTES = 1 << 20;
  private static final int MESSAGE_COUNT = 64;

  private final ObjectFleet objects = ObjectFleet.start(Broadcaster::new);

  private static final class Broadcaster extends ScriptedObject {
    Broadcaster(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      if (!request.method().equals("POST")) {
        return super.onRequest(request);
      }
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        context.broadcast(new byte[MESSAGE_BYTES]);
      }
      return Response.noContent();
    }
  }

  @Test
  @ExpectedFailure(message = "close code] expected: 0 but was: 1013")
  void deliversTheLargestBroadcastsOfOneTransactionOnTheOwner() {
    checkLargestBroadcasts(0);
  }

  @Test
  void deliversTheLargestBroadcastsOfOneTransactionThroughAGateway() {
    checkLargestBroadcasts(1);
  }

  private void checkLargestBroadcasts(int offsetFromOwner) {
    SimulatedNode gateway =
        objects.fleet.getNodes().get((objects.findOwner(FIRST).getIndex() + offsetFromOwner) % 3);
    var socket = new TestSocket(objects, gateway, FIRST, null);
    objects.runFor(Duration.ofMillis(200));

    assertThat(objects.post(FIRST, "").status()).isEqualTo(204);
    objects.waitUntil(
        "the socket has all messages or is closed",
        () -> socket.closeCode != 0 || socket.plainMessages.size() == MESSAGE_COUNT);

    assertThat(socket.closeCode).as("the socket's close code").isZero();
  }
}
