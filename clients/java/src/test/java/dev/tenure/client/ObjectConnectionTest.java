package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.client.transport.FakeLink;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class ObjectConnectionTest {
  @Test
  void sendsACursorInTheMessageOfAWriteOfTheSameIteration() {
    var loop = new EmbeddedChannel();
    loop.freezeTime();
    var links = new ArrayList<FakeLink>();
    var connection =
        new ObjectConnection(
            loop.eventLoop(),
            FakeLink.createOptions(links),
            "/objects/board/plan",
            new ObjectListener() {},
            1 << 20,
            _ -> {});
    connection.start();
    loop.runPendingTasks();
    links.getFirst().receiveFrame(new ServerFrame.Welcome(1, Position.START, "owner", ""));
    loop.runPendingTasks();

    var _ = connection.send(new byte[1]);
    connection.sendEphemeral("cursor", new byte[1]);
    loop.runPendingTasks();

    assertThat(links.getFirst().getLastMessage())
        .hasExactlyElementsOfTypes(ClientFrame.Send.class, ClientFrame.Ephemeral.class);
  }
}
