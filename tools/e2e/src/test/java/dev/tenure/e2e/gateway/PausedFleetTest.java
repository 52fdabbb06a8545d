package dev.tenure.e2e.gateway;

import static dev.tenure.e2e.gateway.RawConnection.BINARY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sockets during a bucket outage that outlasts the leases. */
final class PausedFleetTest {
  private static final String TARGET = "/objects/echo/a";

  @Test
  void closesNoSocketAndResumesInTheSameEpoch(@TempDir Path directory) throws IOException {
    ClusterOptions options =
        new ClusterOptions(directory)
            .setNodeCount(2)
            .setApplicationJar(EchoApplication.writeJar(directory))
            .addNodeArguments("--lease-duration", "5s");
    try (LocalCluster cluster = LocalCluster.start(options);
        RawConnection framed =
            RawConnection.openSession(cluster.getNodes().getFirst(), TARGET, "");
        RawConnection plain = RawConnection.openWebSocket(cluster.getNodes().getLast(), TARGET);
        RawConnection blocked = RawConnection.openWebSocket(cluster.getNodes().getLast(), TARGET)) {
      blocked.writeMessage(BINARY, new byte[1]);
      blocked.readMessage();
      plain.writeMessage(BINARY, new byte[1]);
      plain.readMessage();
      framed.readFrame(ServerFrame.Welcome.class);
      framed.writeFrames(new ClientFrame.Send(1, 0, new byte[1]));
      long epoch = framed.readFrame(ServerFrame.Confirm.class).position().epoch();

      cluster.getEmulator().setFaults("{\"outage\": \"error\"}");
      Polling.waitUntil(
          "every node has paused",
          Duration.ofSeconds(60),
          () -> cluster.getNodes().stream().allMatch(node -> node.sumMetric("tenure_paused") == 1));
      plain.writeMessage(BINARY, new byte[2]);
      for (int count = 0; count < 400; count++) {
        blocked.writeMessage(BINARY, new byte[1]);
      }
      for (long number = 2; number <= 4; number++) {
        framed.writeFrames(new ClientFrame.Send(number, 0, new byte[3 << 20]));
      }
      // The node has stopped reading from this socket, and shows that it is alive.
      assertThat(framed.readFrame(ServerFrame.Pong.class).id()).isZero();
      assertThat(blocked.readMessage().firstByte()).isEqualTo(RawConnection.PING);
      cluster.getEmulator().clearFaults();

      assertThat(plain.readMessage().payload()).hasSize(2);
      for (long number = 2; number <= 4; number++) {
        assertThat(framed.readFrame(ServerFrame.Confirm.class).position().epoch()).isEqualTo(epoch);
      }
    }
  }
}
