package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Storage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Connections survive the kit's deploy, as they do a rolling restart of real nodes. */
class DeployTest {
  @ObjectType("room")
  static final class Room implements DurableObject {
    private final Storage storage;

    Room(ObjectContext context) {
      storage = context.getStorage();
    }

    @Override
    public void onOpen(Connection connection) {
      storage.append("opens", new byte[1]);
    }

    @Override
    public void onClose(Connection connection) {
      storage.append("closes", new byte[1]);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message.payload().length == 0) {
        connection.subscribe("");
      } else {
        storage.put("value", message.payload());
      }
    }
  }

  @Test
  void keepsConnectionsAndTheirSubscriptions() {
    TestHost host = TestHost.start(Room.class);
    List<TestConnection> connections =
        IntStream.range(0, 12)
            .mapToObj(index -> host.getObject("room", "name-" + index / 2).connect())
            .toList();
    connections.forEach(connection -> connection.send(""));

    host.deploy(Room.class);
    host.deploy(Room.class);

    for (TestConnection connection : connections) {
      connection.send("new");
      assertThat(connection.readMirror("")).containsOnlyKeys("opens", "value");
      assertThat(connection.readMirror("").get("opens")).hasSize(2);
    }
  }
}
