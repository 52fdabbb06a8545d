package dev.tenure.e2e.gateway;

import static dev.tenure.e2e.gateway.RawConnection.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.Reply;
import dev.tenure.client.TenureClient;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackCertificate;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Access rules, token expiry and TLS on the client port. */
final class AccessTest {
  private static final String TARGET = "/objects/guarded/a";
  private static final long SOCKET_ID = 2;

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static LocalNode node;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(1)
                .setApplicationJar(EchoApplication.writeJar(directory)));
    node = cluster.getNodes().getFirst();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesEveryKindOfClientBeforeActivatingTheObject() throws IOException {
    String target = "/objects/guarded/never-activated";
    assertThat(fetch(node, "GET " + target, "").describeProblem())
        .isEqualTo("401 unauthorized refused");
    assertThat(fetch(node, "GET " + target + "?token=banned", "").describeProblem())
        .isEqualTo("403 forbidden refused");
    assertThat(fetch(node, "GET " + target + "?token=ada:-1", "").status()).isEqualTo(401);
    assertThat(fetch(node, "GET " + target + "?token=makes-the-rule-throw", "").describeProblem())
        .isEqualTo("500 handler_failed refused");
    try (RawConnection plain = RawConnection.connect(node);
        RawConnection framed = RawConnection.openSession(node, target, "banned")) {
      assertThat(plain.requestUpgrade(target).status()).isEqualTo(401);
      assertThat(framed.readFailure()).isEqualTo("forbidden 1008");
    }

    assertThat(fetch(node, "GET " + TARGET, "", "Authorization: Bearer ada:9999").status())
        .isEqualTo(200);
    assertThat(cluster.runBucketCommand("list", "--json").requireSuccess().output())
        .contains("guarded")
        .doesNotContain("never-activated");
  }

  @Test
  void answersADenialWithoutAReason() throws IOException {
    try (RawConnection socket = RawConnection.openSession(node, TARGET, "no-reason")) {
      assertThat(socket.readFailure()).isEqualTo("unauthorized 1008");
    }
  }

  @Test
  void letsAClientRetryWhenTheRuleReportsAnOutage() throws IOException {
    assertThat(fetch(node, "GET " + TARGET + "?token=outage", "").describeProblem())
        .isEqualTo("503 unavailable refused");
  }

  @Test
  void letsOnlyAnAllowedPageReadTheRefusalOfItsBody() throws IOException {
    for (String origin : List.of("http://localhost:3000", "https://other.example")) {
      try (RawConnection connection = RawConnection.connect(node)) {
        connection.writeText(
            "POST "
                + TARGET
                + " HTTP/1.1\r\nOrigin: "
                + origin
                + "\r\nIdempotency-Key: key\r\nContent-Length: 5000000\r\n\r\n");
        RawConnection.Reply reply = connection.readReply();

        assertThat(reply.status()).isEqualTo(413);
        assertThat(reply.headers().get("access-control-allow-origin"))
            .isEqualTo(origin.contains("localhost") ? origin : null);
      }
    }
  }

  @Test
  void runsFramesThatFollowTheHelloAtOnce() throws IOException {
    try (RawConnection socket = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED)) {
      socket.writeFrames(
          RawConnection.createHello("ada:60000"), new ClientFrame.Send(1, 0, new byte[1]));
      socket.writeFrames(new ClientFrame.Send(2, 0, new byte[1]));

      assertThat(socket.readFrame(ServerFrame.Confirm.class).number()).isEqualTo(1);
      assertThat(socket.readFrame(ServerFrame.Confirm.class).number()).isEqualTo(2);
    }
  }

  @Test
  void closesASocketAtExpiryUnlessItRefreshes() throws IOException {
    try (RawConnection refreshed =
        RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED)) {
      refreshed.writeFrames(
          RawConnection.createHello("ada:1500"), new ClientFrame.Refresh("ada:60000"));
      refreshed.readFrame(ServerFrame.Welcome.class);
      try (RawConnection expiring = RawConnection.openSession(node, TARGET, "bob:1500")) {
        assertThat(expiring.readFailure()).isEqualTo("token_expired 1013");
      }

      refreshed.writeFrames(new ClientFrame.Query(1, new byte[0]));
      assertThat(refreshed.readFrame(ServerFrame.Answer.class).reply())
          .asString()
          .contains("ada:60000");
      refreshed.writeFrames(new ClientFrame.Refresh("bob:60000"));
      assertThat(refreshed.readFailure()).isEqualTo("principal_changed 1008");
    }
  }

  @ParameterizedTest
  @CsvSource({"banned, forbidden", "bob:600000, principal_changed"})
  void continuesNoSubscriptionAfterARefusedRefresh(String token, String code) throws IOException {
    String name = "refresh-" + code;
    Position mirrored = padObject(name);
    try (RawConnection socket = openSubscriber(name, "ada:600000", mirrored)) {
      socket.readFrame(ServerFrame.Synced.class);
      socket.writeFrames(new ClientFrame.Refresh(token));
      assertThat(socket.readFailure()).isEqualTo(code + " 1008");
    }

    assertThat(countChangesAfterOverwrite(name, mirrored)).isZero();
  }

  @Test
  @ExpectedFailure(message = "the changes since the refusal")
  void continuesNoSubscriptionAfterARefusedHello() throws IOException {
    Position mirrored = padObject("refused-hello");
    try (RawConnection socket = openSubscriber("refused-hello", "ada:600000", mirrored)) {
      socket.readFrame(ServerFrame.Synced.class);
      socket.writeMessage(RawConnection.CLOSE, new byte[0]);
      socket.readUntilClosed();
    }
    try (RawConnection socket = openSubscriber("refused-hello", "banned", mirrored)) {
      assertThat(socket.readFailure()).isEqualTo("forbidden 1008");
    }

    assertThat(countChangesAfterOverwrite("refused-hello", mirrored))
        .as("the changes since the refusal")
        .isZero();
  }

  /** Makes the state larger than the later changes, and returns its position. */
  private static Position padObject(String name) throws IOException {
    var reply = fetch(node, "POST /objects/guarded/" + name + "/padding?token=bob:600000", "");
    return Position.parse(reply.headers().get("tenure-position"));
  }

  private static RawConnection openSubscriber(String name, String token, Position mirrored)
      throws IOException {
    RawConnection socket =
        RawConnection.openWebSocket(node, "/objects/guarded/" + name, RawConnection.FRAMED);
    var mirrors = List.of(new ClientFrame.Mirror("value", mirrored));
    socket.writeFrames(new ClientFrame.Hello("subscriber", token, mirrored, 0, 0, mirrors));
    return socket;
  }

  /** Puts the subscribed key twice, and counts the Changes that the subscriber then catches up. */
  private static int countChangesAfterOverwrite(String name, Position mirrored) throws IOException {
    try (RawConnection writer =
        RawConnection.openSession(node, "/objects/guarded/" + name, "bob:600000")) {
      for (int number = 1; number <= 2; number++) {
        writer.writeFrames(new ClientFrame.Send(number, 0, new byte[] {(byte) number}));
        writer.readFrame(ServerFrame.Confirm.class);
      }
    }
    try (RawConnection socket = openSubscriber(name, "ada:600000", mirrored)) {
      int changeCount = 0;
      ServerFrame frame;
      do {
        frame = socket.readFrame(ServerFrame.class);
        changeCount += frame instanceof ServerFrame.Change ? 1 : 0;
      } while (!(frame instanceof ServerFrame.Synced));
      return changeCount;
    }
  }

  @Test
  void appliesTheRefreshOfAStandbyToTheSocketOfTheSameClient() throws IOException {
    try (RawConnection active = openActiveSocket("uploader", "ada:600000")) {
      refreshOnStandby("uploader", SOCKET_ID, "ada:700000", 2);
      refreshOnStandby("uploader", SOCKET_ID, "bob:800000", 8);
      refreshOnStandby("another", SOCKET_ID, "ada:800000", 9);
      waitUntilObjectSeesToken(active, "ada:700000");

      // The first token precedes that of the standby, and would close the socket.
      active.writeFrames(
          new ClientFrame.Refresh("bob:600000", 1),
          new ClientFrame.Refresh("ada:700000", 2),
          new ClientFrame.Refresh("ada:900000", 3));
      waitUntilObjectSeesToken(active, "ada:900000");

      refreshOnStandby("uploader", SOCKET_ID, "ada:900000", 3);
      active.writeFrames(new ClientFrame.Refresh("ada:950000", 4));
      waitUntilObjectSeesToken(active, "ada:950000");
    }
  }

  @Test
  void ignoresAStandbyTokenThatTheSocketHasReplaced() throws IOException {
    try (RawConnection active = openActiveSocket("overtaken", "ada:600000")) {
      active.writeFrames(
          new ClientFrame.Refresh("ada:700000", 1), new ClientFrame.Refresh("ada:800000", 2));
      active.writeFrames(new ClientFrame.Ping(7, false));
      long pongId;
      do {
        pongId = active.readFrame(ServerFrame.Pong.class).id();
      } while (pongId != 7);

      refreshOnStandby("overtaken", SOCKET_ID, "ada:700000", 1);

      assertKeepsTokenAndChecksNextRefresh(active, "overtaken", "ada:800000");
    }
  }

  @Test
  void ignoresAStandbyTokenThatAnotherStandbyHasReplaced() throws IOException {
    try (RawConnection active = openActiveSocket("reordered", "ada:600000")) {
      refreshOnStandby("reordered", SOCKET_ID, "ada:800000", 2);

      refreshOnStandby("reordered", SOCKET_ID, "ada:700000", 1);

      assertKeepsTokenAndChecksNextRefresh(active, "reordered", "ada:800000");
    }
  }

  @Test
  void appliesAStandbyRefreshThatReturnsToAnEarlierToken() throws IOException {
    try (RawConnection active = openActiveSocket("returning", "ada:600000")) {
      active.writeFrames(
          new ClientFrame.Refresh("ada:700000", 1), new ClientFrame.Refresh("ada:800000", 2));
      waitUntilObjectSeesToken(active, "ada:800000");

      refreshOnStandby("returning", SOCKET_ID, "ada:700000", 3);

      waitUntilObjectSeesToken(active, "ada:700000");
    }
  }

  @Test
  void checksARefreshAfterTheStandbyTokenOfAnEarlierSocket() throws IOException {
    try (RawConnection active = openActiveSocket("moved", "ada:800000")) {
      refreshOnStandby("moved", SOCKET_ID - 1, "ada:700000", 9);

      assertKeepsTokenAndChecksNextRefresh(active, "moved", "ada:800000");
    }
  }

  @Test
  void appliesAnUnnumberedRefreshOfAStandbyToNoOtherSocket() throws IOException {
    try (RawConnection active = openActiveSocket("unnumbered", "ada:800000")) {
      refreshOnStandby("unnumbered", SOCKET_ID, "ada:700000", 0);

      assertKeepsTokenAndChecksNextRefresh(active, "unnumbered", "ada:800000");
    }
  }

  @Test
  void runsTheFirstCallOfAnActivatedStandbyWithItsLastToken() throws IOException {
    try (RawConnection standby = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED)) {
      standby.writeFrames(createHello("activated", SOCKET_ID, "ada:600000", true));
      standby.readFrame(ServerFrame.Ready.class);
      standby.writeFrames(new ClientFrame.Activate(0));
      standby.readFrame(ServerFrame.Welcome.class);

      standby.writeFrames(
          new ClientFrame.Refresh("ada:700000", 1),
          new ClientFrame.Refresh("ada:800000", 2),
          new ClientFrame.Query(1, new byte[0]));

      assertThat(standby.readFrame(ServerFrame.Answer.class).reply())
          .asString()
          .contains("ada:800000");
    }
  }

  /**
   * {@code active} must have made no call, so that its Query waits for any running check. Checks
   * run in order, so a refused Refresh closes the socket before a later token applies.
   */
  private void assertKeepsTokenAndChecksNextRefresh(
      RawConnection active, String clientId, String token) throws IOException {
    active.writeFrames(new ClientFrame.Query(1, new byte[0]));
    assertThat(active.readFrame(ServerFrame.Answer.class).reply()).asString().contains(token);

    active.writeFrames(new ClientFrame.Refresh("bob:900000", 3), new ClientFrame.Ping(1, false));
    ServerFrame frame = readFrameOrClose(active, ServerFrame.Pong.class);
    refreshOnStandby(clientId, SOCKET_ID, "ada:950000", 10);
    while (!(frame instanceof ServerFrame.Close close)) {
      if (frame instanceof ServerFrame.Answer answer) {
        assertThat(new String(answer.reply(), StandardCharsets.UTF_8))
            .as("the socket has skipped its Refresh")
            .doesNotContain("ada:950000");
      }
      active.writeFrames(new ClientFrame.Query(1, new byte[0]));
      frame = readFrameOrClose(active, ServerFrame.Answer.class);
    }
    assertThat(close.error().code()).isEqualTo("principal_changed");
  }

  private static ServerFrame readFrameOrClose(
      RawConnection socket, Class<? extends ServerFrame> type) throws IOException {
    while (true) {
      ServerFrame frame = socket.readFrame(ServerFrame.class);
      if (type.isInstance(frame) || frame instanceof ServerFrame.Close) {
        return frame;
      }
    }
  }

  private static ClientFrame.Hello createHello(
      String clientId, long socketId, String token, boolean isStandby) {
    return new ClientFrame.Hello(
        clientId,
        token,
        Position.START,
        0,
        0,
        List.of(),
        "",
        isStandby,
        false,
        0,
        false,
        socketId,
        false);
  }

  private RawConnection openActiveSocket(String clientId, String token) throws IOException {
    RawConnection socket = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED);
    socket.writeFrames(createHello(clientId, SOCKET_ID, token, false));
    socket.readFrame(ServerFrame.Welcome.class);
    return socket;
  }

  private void refreshOnStandby(String clientId, long socketId, String token, long number)
      throws IOException {
    try (RawConnection standby = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED)) {
      standby.writeFrames(
          createHello(clientId, socketId, token, true), new ClientFrame.Refresh(token, number));
      standby.readFrame(ServerFrame.Ready.class);
    }
  }

  private static void waitUntilObjectSeesToken(RawConnection socket, String token) {
    Polling.waitUntil(
        "the object sees the token " + token,
        Duration.ofSeconds(60),
        () -> {
          try {
            socket.writeFrames(new ClientFrame.Query(1, new byte[0]));
            byte[] reply = socket.readFrame(ServerFrame.Answer.class).reply();
            return new String(reply, StandardCharsets.UTF_8).contains(token);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void servesOtherClientsWhileARuleBlocks() throws IOException {
    try (RawConnection blocked = RawConnection.connect(node)) {
      blocked.writeRequest("GET " + TARGET + "?token=block", "");

      assertThat(fetch(node, "GET " + TARGET + "?token=ada:9999", "").status()).isEqualTo(200);
    }
  }

  @Test
  void answersTheRequestsThatPrecedeACloseNotify(@TempDir Path certificateDirectory)
      throws Exception {
    LoopbackCertificate served = LoopbackCertificate.generateFiles(certificateDirectory);
    LocalNode secure = startSecureNode(served);
    SocketFactory sockets = RawConnection.createTrustingContext(served).getSocketFactory();

    for (List<Integer> lengths : List.of(List.of(1), List.of(1, 1, 1), List.of(20_000, 5000, 1))) {
      Socket socket = sockets.createSocket(secure.getUrl().getHost(), secure.getUrl().getPort());
      try (var connection = new RawConnection(socket)) {
        for (int length : lengths) {
          connection.writeRequest("POST /objects/echo/half-closed", "x".repeat(length));
        }
        socket.shutdownOutput();

        for (int length : lengths) {
          assertThat(connection.readReply().body().length()).isEqualTo(length);
        }
        connection.readUntilClosed();
      }
    }
  }

  private static LocalNode startSecureNode(LoopbackCertificate served) throws Exception {
    LocalNode secure = cluster.createNode();
    secure.setExtraArguments(served.toNodeArguments());
    secure.start();
    SSLContext tls = RawConnection.createTrustingContext(served);
    Polling.waitUntil("the node is ready", Duration.ofSeconds(60), () -> isReady(tls, secure));
    return secure;
  }

  @Test
  void servesTlsAndRotatesItsCertificate() throws Exception {
    LoopbackCertificate served = LoopbackCertificate.generateFiles(directory);
    LocalNode secure = startSecureNode(served);
    SSLContext tls = RawConnection.createTrustingContext(served);

    try (RawConnection socket = connectWithTls(tls, secure)) {
      assertThat(socket.requestUpgrade("/objects/echo/tls").status()).isEqualTo(101);
      socket.writeMessage(RawConnection.BINARY, new byte[100_000]);
      assertThat(socket.readMessage().payload()).hasSize(100_000);
    }
    assertThat(secure.isReady()).as("answers without TLS").isFalse();
    URI secureUrl = URI.create("https://localhost:" + secure.getUrl().getPort());
    try (TenureClient client =
        TenureClient.builder(List.of(secureUrl))
            .setSslContext(
                SslContextBuilder.forClient()
                    .trustManager(served.certificateFile().toFile())
                    .build())
            .build()) {
      Reply reply =
          client.connect(new ObjectId("echo", "tls")).send(new byte[1]).get(60, TimeUnit.SECONDS);
      assertThat(reply.position().sequence()).isPositive();
    }

    LoopbackCertificate next =
        LoopbackCertificate.generateFiles(Files.createDirectory(directory.resolve("next")));
    SSLContext newTls = RawConnection.createTrustingContext(next);
    assertThat(isReady(newTls, secure)).isFalse();
    Files.write(served.certificateFile(), Files.readAllBytes(next.certificateFile()));
    Polling.waitUntil(
        "the mismatched pair is refused",
        Duration.ofSeconds(60),
        () -> secure.readLog().contains("the key does not match the certificate"));
    assertThat(secure.readLog()).doesNotContain("Reloaded");
    assertThat(isReady(tls, secure)).as("serves the previous certificate").isTrue();
    Files.write(served.keyFile(), Files.readAllBytes(next.keyFile()));
    Polling.waitUntil(
        "the new certificate is served", Duration.ofSeconds(60), () -> isReady(newTls, secure));
  }

  @Test
  void javaClientReconnectsWithANewTokenAfterExpiryAndRefreshesIt() throws Exception {
    var tokens = new ArrayDeque<>(List.of("ada:1500", "ada:60000"));
    var disconnected = new CompletableFuture<String>();
    var listener =
        new ObjectListener() {
          @Override
          public void onDisconnected(String reason) {
            disconnected.complete(reason);
          }
        };
    try (TenureClient client =
        TenureClient.builder(List.of(node.getUrl()))
            .setTokenSupplier(() -> tokens.size() > 1 ? tokens.remove() : tokens.element())
            .build()) {
      ObjectConnection connection = client.connect(new ObjectId("guarded", "java"), listener);
      assertThat(disconnected.get(60, TimeUnit.SECONDS)).contains("token_expired");
      assertThat(connection.query(new byte[0]).join().getText()).contains("ada:60000");

      connection.refreshToken("ada:70000");
      Polling.waitUntil(
          "the object sees the refreshed token",
          Duration.ofSeconds(60),
          () -> connection.query(new byte[0]).join().getText().contains("ada:70000"));
    }
  }

  private static boolean isReady(SSLContext tls, LocalNode secure) {
    try (RawConnection connection = connectWithTls(tls, secure)) {
      connection.writeRequest("GET /ready", "");
      return connection.readReply().status() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  private static RawConnection connectWithTls(SSLContext tls, LocalNode secure) throws IOException {
    return RawConnection.connect(secure, tls.getSocketFactory());
  }
}
