package dev.tenure.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Ping, a Close and the end of the input that arrive while the node owes the client output. */
final class PendingOutputTest {
  private static final String TARGET = "/objects/echo/a";
  private static final int MESSAGE_BYTES = 4 << 20;
  private static final int LONG_HEADER_BYTES = 10;

  private static LocalCluster cluster;

  private final Socket socket = new Socket();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(1)
                .setApplicationJar(EchoApplication.writeJar(directory)));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersAPingThatArrivesDuringADownload() throws IOException {
    try (RawConnection connection = startDownload()) {
      connection.writeMessage(RawConnection.PING, new byte[] {1});
      connection.skipBytes(MESSAGE_BYTES);

      assertThat(connection.readMessage().firstByte()).isEqualTo(RawConnection.PONG);
    }
  }

  @Test
  void answersACloseThatArrivesDuringADownload() throws IOException {
    try (RawConnection connection = startDownload()) {
      connection.writeMessage(RawConnection.CLOSE, new byte[0]);
      connection.skipBytes(MESSAGE_BYTES);

      assertThat(connection.readCloseStatusCode()).isEqualTo(1000);
      connection.readUntilClosed();
    }
  }

  @Test
  void answersTheRequestOfAClientThatHasEndedItsInput() throws IOException {
    try (RawConnection connection = connect()) {
      connection.writeRequest("POST " + TARGET, "first");
      socket.shutdownOutput();

      assertThat(connection.readReply().body()).isEqualTo("first");
      connection.readUntilClosed();
    }
  }

  @Test
  void answersPipelinedRequestsOfAClientThatHasEndedItsInput() throws IOException {
    try (RawConnection connection = connect()) {
      String head = "POST " + TARGET + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n";
      connection.writeText(head + "0" + head + "1" + head + "2");
      socket.shutdownOutput();

      for (int index = 0; index < 3; index++) {
        assertThat(connection.readReply().body()).isEqualTo("" + index);
      }
      connection.readUntilClosed();
    }
  }

  @Test
  void sendsALargeResponseToAClientThatHasEndedItsInput() throws IOException {
    try (RawConnection connection = connect()) {
      connection.writeRequest("POST " + TARGET, "x".repeat(MESSAGE_BYTES));
      socket.shutdownOutput();

      assertThat(connection.readReply().body().length()).isEqualTo(MESSAGE_BYTES);
      connection.readUntilClosed();
    }
  }

  private RawConnection connect() throws IOException {
    LocalNode node = cluster.getNodes().getFirst();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(node.getUrl().getHost(), node.getUrl().getPort()));
    return new RawConnection(socket);
  }

  /** Returns a socket that has read the header of a large message. */
  private RawConnection startDownload() throws IOException {
    RawConnection connection = connect();
    connection.requestUpgrade(TARGET);
    connection.writeMessage(RawConnection.BINARY, new byte[MESSAGE_BYTES]);
    connection.skipBytes(LONG_HEADER_BYTES);
    return connection;
  }
}
