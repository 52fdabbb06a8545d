package dev.tenure.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tenure.api.ObjectId;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.Reply;
import dev.tenure.client.TenureClient;
import dev.tenure.client.TenureException;
import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against real nodes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JavaClientTest {
  private static final byte[] INCREMENT =
      BoardMessages.encode(BoardMessages.INCREMENT_COUNTER, "v");

  private static LocalCluster cluster;
  private static TenureClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(2));
    client = TenureClient.builder(cluster.getNodeUrls()).build();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void appliesPipelinedWritesBeyondTheWindowOnceAndInOrder() {
    ObjectConnection board = client.connect(new ObjectId("board", "pipelined"));
    assertCountsUp(sendIncrements(board, 3 * Limits.MAX_UNCONFIRMED_SENDS));
  }

  @Test
  void keepsOfflineEditsWithinItsBoundAndAppliesThemOnReconnect() {
    LocalNode lateNode = cluster.createNode();
    try (TenureClient offline =
        TenureClient.builder(List.of(lateNode.getUrl())).setMaxPendingBytes(100_000).build()) {
      ObjectConnection board = offline.connect(new ObjectId("board", "offline"));
      List<CompletableFuture<Reply>> replies = sendIncrements(board, 100);
      assertFails(board.send(new byte[100_000]), TenureException.Refused.class, "overloaded");

      lateNode.start();
      assertCountsUp(replies);
    }
  }

  @Test
  void leavesANodeThatHasGoneSilent() {
    cluster.waitUntilHealthy();
    LocalNode silentNode = cluster.getNodes().getFirst();
    LocalNode otherNode = cluster.getNodes().get(1);
    try (TenureClient moving =
        TenureClient.builder(
                () -> List.of((silentNode.isPaused() ? otherNode : silentNode).getUrl()))
            .build()) {
      ObjectConnection board = moving.connect(new ObjectId("board", "silent"));
      board.send(INCREMENT).join();
      silentNode.pause();
      assertThat(board.send(INCREMENT).join().getText()).isEqualTo("2");
    } finally {
      silentNode.resume();
    }
  }

  @Test
  void triesASecondNodeLongBeforeTheSilenceTimeout() throws IOException {
    try (var proxy = new ThrottlingProxy(cluster.getNodeUrls().getFirst(), 1 << 20)) {
      var urls = new AtomicReference<>(List.of(proxy.getUrl()));
      try (TenureClient hedging =
          TenureClient.builder(urls::get).setSilenceTimeout(Duration.ofHours(1)).build()) {
        ObjectConnection board = hedging.connect(new ObjectId("board", "hedged"));
        board.send(INCREMENT).join();
        urls.set(List.of(proxy.getUrl(), cluster.getNodeUrls().get(1)));
        proxy.setStalled(true);

        assertThat(board.send(INCREMENT).join().getText()).isEqualTo("2");
      }
    }
  }

  @Test
  void keepsItsSocketThroughAStallOfItsOwnLink() throws IOException {
    var disconnections = new CopyOnWriteArrayList<String>();
    ObjectListener listener =
        new ObjectListener() {
          @Override
          public void onDisconnected(String reason) {
            disconnections.add(reason);
          }
        };
    try (var proxy = new ThrottlingProxy(cluster.getNodeUrls().getFirst(), 1000);
        TenureClient mobile =
            TenureClient.builder(List.of(proxy.getUrl()))
                .setSilenceTimeout(Duration.ofHours(1))
                .build()) {
      ObjectConnection board = mobile.connect(new ObjectId("board", "mobile"), listener);
      board.send(INCREMENT).join();
      int connectionCount = proxy.getConnectionCount();
      proxy.setStalled(true);
      CompletableFuture<Reply> reply = board.send(INCREMENT);
      Polling.waitUntil(
          "the client opens a second socket",
          Duration.ofSeconds(60),
          () -> proxy.getConnectionCount() > connectionCount);
      proxy.setStalled(false);

      assertThat(reply.join().getText()).isEqualTo("2");
      assertThat(disconnections).isEmpty();
    }
  }

  @Test
  void distinguishesRejectedFromRefusedWritesAndContinues() {
    ObjectConnection board = client.connect(new ObjectId("board", "errors"));
    byte[] largestBody = new byte[Limits.MAX_MESSAGE_BYTES - BoardMessages.HEADER_BYTES - 1];
    var malformed = board.send(new byte[] {99});
    var oversized = board.send(new byte[Limits.MAX_MESSAGE_BYTES + 1]);
    var largest = board.send(BoardMessages.encode(BoardMessages.PUT_SHAPE, "a", largestBody));

    assertFails(malformed, TenureException.Rejected.class, "bad_request");
    assertFails(oversized, TenureException.Refused.class, "too_large");
    assertThat(
            board.readMirror("shape/", largest.join().position()).join().entries().get("shape/a"))
        .hasSameSizeAs(largestBody);
    assertThat(board.query(BoardMessages.encode(BoardMessages.GET_COUNTER, "v")).join().getText())
        .isEqualTo("0");
    board.close();
    assertFails(board.send(INCREMENT), TenureException.Refused.class, "shutting_down");
  }

  @Test
  void retriesTheNotFoundOfALoadBalancerButNotThatOfANode() throws IOException {
    var balancer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    balancer.start();
    URI nodeUrl = cluster.getNodeUrls().getFirst();
    var url =
        new AtomicReference<>(URI.create("http://127.0.0.1:" + balancer.getAddress().getPort()));
    balancer.createContext(
        "/",
        exchange -> {
          url.set(nodeUrl);
          exchange.sendResponseHeaders(404, -1);
        });
    try (TenureClient routed = TenureClient.builder(() -> List.of(url.get())).build()) {
      var id = new ObjectId("board", "routed");
      assertThat(routed.connect(id).send(INCREMENT).join().getText()).isEqualTo("1");

      url.set(nodeUrl.resolve("/wrong-prefix"));
      assertFails(routed.connect(id).send(INCREMENT), TenureException.Refused.class, "not_found");
    } finally {
      balancer.stop(0);
    }
  }

  @Test
  void stopsRetryingAnUnknownTypeUnlessWritesArePending() {
    var reasons = new CopyOnWriteArrayList<String>();
    ObjectListener listener =
        new ObjectListener() {
          @Override
          public void onDisconnected(String reason) {
            reasons.add(reason);
          }
        };
    ObjectConnection writer = client.connect(new ObjectId("absent", "a"), listener);
    CompletableFuture<Reply> write = writer.send(INCREMENT);
    ObjectConnection reader = client.connect(new ObjectId("absent", "a"));

    assertThatThrownBy(reader.readMirror("")::join)
        .hasCauseInstanceOf(TenureException.Refused.class);
    int refusalCount = reasons.size();
    Polling.waitUntil(
        "the writer is refused twice more",
        Duration.ofSeconds(60),
        () -> reasons.size() >= refusalCount + 2);
    assertThat(reasons).anyMatch(reason -> reason.startsWith("unknown_type"));
    assertThat(write).isNotDone();

    writer.close();
    assertThatThrownBy(write::join).hasCauseInstanceOf(TenureException.Refused.class);
    assertThat(writer.listHeldWrites()).hasSize(1);
  }

  @Test
  void deliversChangesAndCursorsToAnotherConnection() {
    var id = new ObjectId("board", "events");
    var change = new CompletableFuture<ServerFrame.Change>();
    var cursor = new CompletableFuture<ServerFrame.EphemeralFrom>();
    ObjectListener listener =
        new ObjectListener() {
          @Override
          public void onChange(ServerFrame.Change frame) {
            change.complete(frame);
          }

          @Override
          public void onEphemeral(ServerFrame.EphemeralFrom frame) {
            cursor.complete(frame);
          }
        };
    cluster.waitUntilHealthy();
    client.connect(id, listener).readMirror(BoardMessages.COUNTER_PREFIX).join();
    ObjectConnection author = client.connect(id);
    Reply reply = author.send(INCREMENT).join();
    author.sendEphemeral(BoardMessages.CURSOR_CHANNEL, "3,4".getBytes(UTF_8));

    assertThat(change.join().position()).isEqualTo(reply.position());
    assertThat(cursor.join().payload()).asString(UTF_8).isEqualTo("3,4");
  }

  private static List<CompletableFuture<Reply>> sendIncrements(ObjectConnection board, int count) {
    return Stream.generate(() -> board.send(INCREMENT)).limit(count).toList();
  }

  private static void assertCountsUp(List<CompletableFuture<Reply>> replies) {
    assertThat(replies.stream().map(reply -> Integer.parseInt(reply.join().getText())).toList())
        .isEqualTo(IntStream.rangeClosed(1, replies.size()).boxed().toList());
  }

  private static void assertFails(
      CompletableFuture<Reply> reply, Class<? extends TenureException> type, String code) {
    assertThatThrownBy(reply::join)
        .cause()
        .isInstanceOfSatisfying(type, error -> assertThat(error.getCode()).isEqualTo(code));
  }
}
