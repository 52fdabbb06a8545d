package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import org.junit.jupiter.api.Test;

/** {@code loseConnections} reports each connection, whose client then opens another. */
class ConnectionLossTest {
  @ObjectType("room")
  record Room(ObjectContext context) implements DurableObject {
    @Override
    public void onOpen(Connection connection) {
      context.getStorage().put("seat/" + connection.getId(), new byte[0]);
    }

    @Override
    public void onConnectionLost(long connectionId) {
      context.getStorage().delete("seat/" + connectionId);
    }

    @Override
    public Response onRequest(Request request) {
      return Response.text(200, String.valueOf(context.getStorage().getKeyCount()));
    }
  }

  @Test
  void replacesTheSeatsOfLostConnections() {
    TestObject room = TestHost.start(Room.class).getObject("room", "a");
    room.connect();
    room.connect();

    room.loseConnections();

    assertThat(room.sendRequest("GET", "/").getText()).isEqualTo("2");
    assertThat(room.sendRequest("GET", "/").position().sequence())
        .as("writes of 4 opens and 2 losses")
        .isGreaterThanOrEqualTo(6);
  }
}
