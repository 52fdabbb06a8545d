package dev.tenure.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.node.gateway.SocketHints;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sockets at a node that restarts after a crash, and cannot write its lease yet. */
final class StartingNodeTest {
  private static final String TARGET = "/objects/echo/a";
  private static final String EXPIRED_TOKEN = "ann:0";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Between the renewal timeout of 5 s and the hold's timeout of 30 s. */
  private static final Duration HOLD_END_TIMEOUT = Duration.ofSeconds(20);

  @TempDir private Path directory;

  @Test
  void holdsItsOwnSocketsAndDelaysOthersUntilItServes() throws IOException {
    try (LocalCluster cluster = startCluster(1)) {
      LocalNode node = cluster.getNodes().getFirst();
      killNodeWithSocket(node);
      startWithoutLeaseWrites(cluster, node);
      Polling.waitUntil("the node holds sockets", TIMEOUT, () -> requestUpgrade(node) == 101);
      Polling.waitUntil(
          "threads wait for the quick compiler",
          TIMEOUT,
          () -> readCompilerDirectives(node).contains("BackgroundCompilation:false"));

      try (RawConnection own = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED);
          RawConnection minimal = RawConnection.openSession(node, TARGET, "");
          RawConnection other =
              RawConnection.openWebSocket(
                  node, "/objects/echo/b", RawConnection.FRAMED + ", tenure.attempt-2")) {
        own.writeFrames(createLibraryHello(), new ClientFrame.Ping(7, true));
        minimal.writeFrames(new ClientFrame.Ping(9));
        HostError refusal = other.readFrame(ServerFrame.Close.class).error();
        assertThat(refusal.code()).isEqualTo("unavailable");
        assertThat(refusal.retryAfterMillis()).isBetween(1000L, 2000L);
        assertThat(own.readFrame(ServerFrame.Pong.class).id()).isZero();
        assertThat(own.readFrame(ServerFrame.Pong.class).id()).isZero();
        assertThat(RawConnection.fetch(node, "GET /ready", "").status()).isEqualTo(503);
        own.writeFrames(new ClientFrame.Send(1, 0, new byte[1]));

        cluster.getEmulator().clearFaults();

        assertThat(own.readFrame(ServerFrame.Confirm.class).number()).isEqualTo(1);
        own.writeFrames(new ClientFrame.Ping(8));
        assertThat(own.readFrame(ServerFrame.Pong.class).id()).isEqualTo(8);
        long pongId;
        do {
          pongId = minimal.readFrame(ServerFrame.Pong.class).id();
        } while (pongId == 0);
        assertThat(pongId).isEqualTo(9);
      }
      Polling.waitUntil(
          "both starts have logged their phases",
          TIMEOUT,
          () -> node.readLog().lines().filter(line -> line.contains("journalMillis")).count() == 2);
      Polling.waitUntil(
          "the optimizing compiler has a lower priority",
          TIMEOUT,
          () -> readNiceValue(node, "C2 Compiler") > readNiceValue(node, "java"));
    }
  }

  @Test
  void asksForAnotherTokenIfThatOfAHeldHelloIsRejected() throws IOException {
    String target = "/objects/guarded/a";
    try (LocalCluster cluster = startCluster(1)) {
      LocalNode node = cluster.getNodes().getFirst();
      killNodeWithSocket(node, target, () -> {});
      startWithoutLeaseWrites(cluster, node);
      Polling.waitUntil("the node holds sockets", TIMEOUT, () -> requestUpgrade(node) == 101);

      try (RawConnection held = RawConnection.openSession(node, target, EXPIRED_TOKEN)) {
        // The second Pong follows the Hello.
        held.readFrame(ServerFrame.Pong.class);
        held.readFrame(ServerFrame.Pong.class);
        cluster.getEmulator().clearFaults();

        assertThat(held.readFrame(ServerFrame.Close.class).error().code())
            .isEqualTo("token_expired");
      }
      try (RawConnection next = RawConnection.openSession(node, target, EXPIRED_TOKEN)) {
        assertThat(next.readFrame(ServerFrame.Close.class).error().code())
            .isEqualTo("unauthorized");
      }
    }
  }

  @Test
  void refusesAtOnceIfAnotherNodeHasTakenOver() throws IOException {
    try (LocalCluster cluster = startCluster(3)) {
      LocalNode node = cluster.getNodes().getFirst();
      killNodeWithSocket(node);
      Polling.waitUntil(
          "a peer has closed the log",
          TIMEOUT,
          () ->
              cluster.getNodes().stream().anyMatch(peer -> peer.readLog().contains("log closed")));
      startWithoutLeaseWrites(cluster, node);
      Polling.waitUntil("the port is open", TIMEOUT, () -> requestUpgrade(node) != 0);

      assertThat(requestUpgrade(node)).isEqualTo(503);
    }
  }

  @Test
  void answersARequestAsUnavailable() throws IOException {
    try (LocalCluster cluster = startCluster(1)) {
      LocalNode node = cluster.getNodes().getFirst();
      node.kill();
      startWithoutWrites(cluster, node, LocalCluster.KEY_PREFIX);
      Polling.waitUntil("the port is open", TIMEOUT, () -> requestUpgrade(node) != 0);

      RawConnection.Reply reply = RawConnection.fetch(node, "GET " + TARGET, "");

      assertThat(reply.describeProblem()).isEqualTo("503 unavailable refused");
      assertThat(reply.body()).contains("the node is starting");
    }
  }

  @Test
  void endsTheHoldIfTheBucketStopsAnswering() throws IOException {
    try (LocalCluster cluster = startCluster(1)) {
      LocalNode node = cluster.getNodes().getFirst();
      killNodeWithSocket(node);
      startWithoutLeaseWrites(cluster, node);
      Polling.waitUntil("the node holds sockets", TIMEOUT, () -> requestUpgrade(node) == 101);

      try (RawConnection own = RawConnection.openWebSocket(node, TARGET, RawConnection.FRAMED)) {
        own.writeFrames(createLibraryHello());
        cluster.getEmulator().setFaults("{\"outage\": \"error\"}");

        // The renewal timeout of 5 s allows 5 Pongs, and the hold's timeout of 30 s about 20.
        assertThat(countPongsUntilClose(own)).isLessThan(12);
      }
    }
  }

  @Test
  void endsTheHoldDuringAWriteOutage() throws IOException {
    try (LocalCluster cluster = startCluster(1)) {
      LocalNode node = cluster.getNodes().getFirst();
      killNodeWithSocket(node);
      startWithoutWrites(cluster, node, LocalCluster.KEY_PREFIX);
      Polling.waitUntil("the node holds sockets", TIMEOUT, () -> requestUpgrade(node) == 101);

      Polling.waitUntil(
          "the node refuses sockets", HOLD_END_TIMEOUT, () -> requestUpgrade(node) == 503);
    }
  }

  @Test
  void doesNotHoldASocketWhoseObjectRunsOnAPeer() throws IOException {
    try (LocalCluster cluster = startCluster(3);
        RawConnection first = RawConnection.openSession(cluster.getNodes().getLast(), TARGET, "")) {
      String ownerName = first.readFrame(ServerFrame.Welcome.class).ownerName();
      LocalNode node =
          cluster.getNodes().stream()
              .filter(peer -> !peer.getName().equals(ownerName))
              .findFirst()
              .orElseThrow();
      // No peer can close the log.
      String faults =
          "{\"outage\": \"writes\", \"keyPrefix\": \"%sleases/\"}"
              .formatted(LocalCluster.KEY_PREFIX);
      killNodeWithSocket(node, TARGET, () -> cluster.getEmulator().setFaults(faults));
      node.start();
      Polling.waitUntil(
          "the node has started its core",
          TIMEOUT,
          () -> node.readLog().lines().filter(line -> line.contains("Node started")).count() == 2);

      assertThat(requestUpgrade(node)).as("the upgrade status for a peer's object").isEqualTo(503);
    }
  }

  private static int countPongsUntilClose(RawConnection socket) throws IOException {
    int pongCount = 0;
    while (socket.readFrame(ServerFrame.class) instanceof ServerFrame.Pong) {
      pongCount++;
    }
    return pongCount;
  }

  private static ClientFrame.Hello createLibraryHello() {
    return new ClientFrame.Hello(
        "library", "", Position.START, 0, 0, List.of(), "", false, true, 0, true, 1, false);
  }

  private LocalCluster startCluster(int nodeCount) throws IOException {
    return LocalCluster.start(
        new ClusterOptions(directory)
            .setNodeCount(nodeCount)
            .addNodeJavaOptions("-XX:TieredStopAtLevel=4")
            .setApplicationJar(EchoApplication.writeJar(directory)));
  }

  private static void killNodeWithSocket(LocalNode node) throws IOException {
    killNodeWithSocket(node, TARGET, () -> {});
  }

  private static void killNodeWithSocket(LocalNode node, String target, Runnable beforeKill)
      throws IOException {
    try (RawConnection socket = RawConnection.openSession(node, target, "ann:3600000")) {
      socket.readFrame(ServerFrame.Welcome.class);
      Polling.waitUntil(
          "the hints have an object",
          TIMEOUT,
          () -> SocketHints.load(node.getDataDirectory().resolve("socket-hints")).isPresent());
      beforeKill.run();
      node.kill();
    }
  }

  private static void startWithoutLeaseWrites(LocalCluster cluster, LocalNode node) {
    startWithoutWrites(cluster, node, LocalCluster.KEY_PREFIX + "leases/");
  }

  private static void startWithoutWrites(LocalCluster cluster, LocalNode node, String keyPrefix) {
    String faults =
        """
        {"rules": [{"keyPrefix": "%s", "nodes": ["%s"], "operations": ["PUT"], "outage": "error"}]}
        """
            .formatted(keyPrefix, node.getName());
    cluster.getEmulator().setFaults(faults);
    node.start();
  }

  private static String readCompilerDirectives(LocalNode node) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    return CommandResult.run(
            new ProcessBuilder(jcmd, Long.toString(node.getPid()), "Compiler.directives_print"))
        .output();
  }

  /** Returns the highest of the threads whose names start with {@code prefix}. */
  private static int readNiceValue(LocalNode node, String prefix) {
    int highestValue = Integer.MIN_VALUE;
    for (File task : new File("/proc/" + node.getPid() + "/task").listFiles()) {
      try {
        String stat = Files.readString(task.toPath().resolve("stat"));
        if (stat.contains("(" + prefix)) {
          String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
          highestValue = Math.max(highestValue, Integer.parseInt(fields[16]));
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return highestValue;
  }

  /** Returns the status, or 0 if the port is closed. */
  private static int requestUpgrade(LocalNode node) {
    try (RawConnection connection = RawConnection.connect(node)) {
      return connection.requestUpgrade(TARGET, RawConnection.FRAMED).status();
    } catch (IOException _) {
      return 0;
    }
  }
}
