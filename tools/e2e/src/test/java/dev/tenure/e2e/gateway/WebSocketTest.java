package dev.tenure.e2e.gateway;

import static dev.tenure.e2e.gateway.RawConnection.BINARY;
import static dev.tenure.e2e.gateway.RawConnection.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both kinds of WebSocket through a node that is not the owner, while owners come and go. */
final class WebSocketTest {
  private static LocalCluster cluster;

  private final ObjectId objectId = new ObjectId("echo", UUID.randomUUID().toString());
  private final String target = "/objects/" + objectId;
  private LocalNode owner;
  private LocalNode gateway;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setApplicationJar(EchoApplication.writeJar(directory))
                .addNodeArguments("--memory-limit", "4MiB"));
  }

  @BeforeEach
  void findOwnerAndGateway() {
    cluster.startStoppedNodes();
    owner = cluster.findOwner(objectId);
    gateway =
        cluster.getNodes().stream().filter(node -> !node.equals(owner)).findAny().orElseThrow();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static void writeSends(RawConnection socket, long first, long last) throws IOException {
    for (long number = first; number <= last; number++) {
      socket.writeFrames(new ClientFrame.Send(number, 0, new byte[10]));
    }
  }

  /** Each reply is the object's message count, so a lost or a repeated write shows. */
  private static void readConfirms(RawConnection socket, long first, long last) throws IOException {
    for (long number = first; number <= last; number++) {
      ServerFrame.Confirm confirm = socket.readFrame(ServerFrame.Confirm.class);
      assertThat(confirm.number()).isEqualTo(number);
      assertThat(Codec.LONG.decode(confirm.reply())).isEqualTo(number);
    }
  }

  /** Frames that one iteration of the shard handles are answered in one WebSocket message. */
  @Test
  void yieldsTheShardInsideAMessageOfManyRefreshFrames() throws IOException {
    var frames = new ClientFrame[10_000];
    Arrays.fill(frames, new ClientFrame.Refresh(""));
    frames[0] = new ClientFrame.Ping(1);
    frames[frames.length - 1] = new ClientFrame.Ping(2);
    try (RawConnection socket = RawConnection.openSession(owner, target, "")) {
      socket.readFrame(ServerFrame.Welcome.class);

      socket.writeFrames(frames);

      List<ServerFrame> answers;
      do {
        answers = ServerFrameCodec.decodeAll(socket.readMessage().payload());
      } while (!answers.contains(new ServerFrame.Pong(1)));
      assertThat(answers).doesNotContain(new ServerFrame.Pong(2));
    }
  }

  @Test
  void answersOnlySomePingsOfABurstAndTheLastOne() throws IOException {
    int pingCount = 8000;
    ByteBuffer pings = ByteBuffer.allocate(6 * pingCount);
    while (pings.hasRemaining()) {
      pings.put((byte) RawConnection.PING).put((byte) 0x80).putInt(0);
    }
    try (RawConnection socket = RawConnection.openWebSocket(owner, target, RawConnection.FRAMED)) {
      socket.writeBytes(pings.array());
      socket.writeMessage(RawConnection.PING, new byte[] {1});

      int earlierPongCount = 0;
      while (socket.readMessage().payload().length == 0) {
        earlierPongCount++;
      }
      assertThat(earlierPongCount).isBetween(512, pingCount - 1);
    }
  }

  @Test
  void passesPlainMessagesInOrderAndTheApplicationsClose() throws IOException {
    try (RawConnection socket = RawConnection.connect(gateway)) {
      assertThat(socket.requestUpgrade(target, "Sec-WebSocket-Protocol: chat, other").headers())
          .containsEntry("sec-websocket-protocol", "chat");
      socket.writeMessage(RawConnection.PING, new byte[] {1});
      assertThat(socket.readMessage().firstByte()).isEqualTo(RawConnection.PONG);
      for (int length = 0; length < 1000; length++) {
        socket.writeMessage(length % 2 == 0 ? BINARY : TEXT, new byte[length]);
      }
      socket.writeMessage(TEXT, "close".getBytes(UTF_8));

      for (int length = 0; length < 1000; length++) {
        RawConnection.WebSocketMessage echo = socket.readMessage();
        assertThat(echo.firstByte()).isEqualTo(length % 2 == 0 ? BINARY : TEXT);
        assertThat(echo.payload()).hasSize(length);
      }
      assertThat(socket.readCloseStatusCode()).isEqualTo(4000);
    }
  }

  @Test
  void releasesTheInputOfSocketsThatCloseDuringTheUpgrade() throws IOException {
    String head =
        String.join(
            "\r\n",
            "GET " + target + " HTTP/1.1",
            "Host: localhost",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            RawConnection.FRAMED,
            "\r\n");
    for (int count = 0; count < 200; count++) {
      try (RawConnection socket = RawConnection.connect(gateway)) {
        socket.writeText(head + "x".repeat(20_000));
      }
    }
    RawConnection.openWebSocket(gateway, target).close();

    Polling.waitUntil(
        "the gateway has no upload reserved",
        Duration.ofSeconds(60),
        () ->
            gateway.fetchAdminJson("/api/node").requiredAt("/memory/usedBytes/upload").asLong()
                == 0);
  }

  @Test
  void keepsTheFramedSocketAndClosesThePlainOneWhenTheOwnerIsKilled() throws IOException {
    try (RawConnection framed = RawConnection.openSession(gateway, target, "");
        RawConnection plain = RawConnection.openWebSocket(gateway, target)) {
      ServerFrame.Welcome welcome = framed.readFrame(ServerFrame.Welcome.class);

      writeSends(framed, 1, 1000);
      readConfirms(framed, 1, 10);

      cluster.getNode(welcome.ownerName()).kill();
      writeSends(framed, 1001, 1100);

      readConfirms(framed, 11, 1100);
      assertThat(plain.readCloseStatusCode()).isEqualTo(1012);
    }
  }

  @Test
  void deliversWhatAPlainClientSentJustBeforeItClosed() throws IOException {
    String coldTarget = target + "-cold";
    try (RawConnection socket = RawConnection.openWebSocket(gateway, coldTarget)) {
      socket.writeMessage(BINARY, new byte[1]);
      socket.writeMessage(BINARY, new byte[1]);
      socket.writeMessage(RawConnection.CLOSE, new byte[0]);
      socket.readUntilClosed();
    }

    Polling.waitUntil(
        "both messages are applied",
        Duration.ofSeconds(60),
        () ->
            LoopbackHttp.send("GET", gateway.getUrl().resolve(coldTarget), "").body().equals("2"));
  }

  @Test
  void answersEveryFrameOfAVeryLongMessage() throws IOException {
    try (RawConnection socket = RawConnection.openSession(gateway, target, "")) {
      socket.writeFrames(
          LongStream.rangeClosed(1, 20_000)
              .mapToObj(id -> new ClientFrame.Query(id, new byte[0]))
              .toArray(ClientFrame[]::new));

      for (long id = 1; id <= 20_000; id++) {
        assertThat(socket.readFrame(ServerFrame.Answer.class).id()).isEqualTo(id);
      }
    }
  }

  @Test
  void movesOnFromAPausedOwner() throws IOException {
    try (RawConnection socket = RawConnection.openSession(gateway, target, "")) {
      LocalNode paused = cluster.getNode(socket.readFrame(ServerFrame.Welcome.class).ownerName());
      paused.pause();
      writeSends(socket, 1, 10);
      readConfirms(socket, 1, 10);

      paused.resume();
      paused.waitUntilReady();
      assertThat(RawConnection.fetch(paused, "GET " + target, "").body()).isEqualTo("10");
    }
  }

  @Test
  void survivesACleanShutdownOfTheOwnerAndRedirectsItsOwnClients() throws IOException {
    try (RawConnection forwarded = RawConnection.openSession(gateway, target, "");
        RawConnection direct = RawConnection.openSession(owner, target, "")) {
      direct.readFrame(ServerFrame.Welcome.class);
      writeSends(forwarded, 1, 500);

      assertThat(owner.terminate()).isZero();
      writeSends(forwarded, 501, 600);

      readConfirms(forwarded, 1, 600);
      assertThat(direct.readFailure()).isEqualTo("shutting_down 1012");
    }
  }

  @Test
  @ExpectedFailure(message = "the upgrade status of the draining node")
  void refusesNewSessionsDuringADrain() {
    // The drain cannot end during the outage.
    cluster.getEmulator().setFaults("{\"outage\": \"writes\"}");
    CompletableFuture<Integer> exitCode =
        CompletableFuture.supplyAsync(owner::terminate, Thread::startVirtualThread);
    try {
      Polling.waitUntil(
          "the drain has begun",
          Duration.ofSeconds(30),
          () -> owner.fetchAdminJson("/api/node").at("/core/cluster/leaving").asBoolean(false));
      assertThat(requestUpgradeStatus(gateway)).isEqualTo(101);
      assertThat(requestUpgradeStatus(owner))
          .as("the upgrade status of the draining node")
          .isEqualTo(503);
    } finally {
      cluster.getEmulator().clearFaults();
      assertThat(exitCode.join()).isZero();
    }
  }

  private int requestUpgradeStatus(LocalNode node) {
    try (RawConnection connection = RawConnection.connect(node)) {
      return connection.requestUpgrade(target, RawConnection.FRAMED).status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void keepsASubscriptionWhileItsIdleObjectLeavesMemory() throws IOException {
    try (RawConnection viewer = RawConnection.openSession(gateway, target, "")) {
      LocalNode host = cluster.getNode(viewer.readFrame(ServerFrame.Welcome.class).ownerName());
      viewer.writeFrames(new ClientFrame.Send(1, 0, new byte[3_500_000]));
      viewer.readFrame(ServerFrame.Confirm.class);
      Polling.waitUntil(
          "the object has left memory",
          Duration.ofSeconds(60),
          () -> host.sumMetric("tenure_events_total{event=\"object_hibernated\"") > 0);

      try (RawConnection writer = RawConnection.openSession(host, target, "")) {
        writeSends(writer, 1, 1);
        assertThat(viewer.readFrame(ServerFrame.Change.class).position().sequence()).isEqualTo(2);
      }
    }
  }
}
