package dev.tenure.e2e.objectapi;

import static dev.tenure.e2e.objectapi.ProbeCluster.TIMEOUT;
import static dev.tenure.e2e.objectapi.ProbeCluster.toProbeId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.TenureClient;
import dev.tenure.client.TenureException;
import dev.tenure.e2e.objectapi.application.ProbeVersion1;
import dev.tenure.e2e.objectapi.application.ProbeVersion2;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses each feature of the object API through real clients, across a crash of the owner. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ObjectApiTest {
  @TempDir static Path directory;
  private static ProbeCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ProbeCluster(directory, ProbeVersion1.class);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsTypedValuesAndHistory() {
    HttpResponse<String> first =
        cluster.postCommand("values", "put color red", "Authorization", "Bearer writer");
    String position = first.headers().firstValue("Tenure-Position").orElseThrow();
    Polling.waitUntil(
        "the clock advances",
        TIMEOUT,
        () -> Instant.now().minusMillis(1).isAfter(Instant.parse(first.body())));
    cluster.runCommand("values", "put-profile profile ada");
    assertThat(cluster.runCommand("values", "get-position color")).isEqualTo(position);
    cluster.runCommand("values", "put color blue");

    cluster.crashOwner("values");

    assertThat(cluster.runCommand("values", "get-profile profile")).isEqualTo("ada");
    assertThat(cluster.runCommand("values", "read-at-position color " + position)).isEqualTo("red");
    assertThat(cluster.runCommand("values", "read-at-time color " + first.body())).isEqualTo("red");
    assertThat(cluster.runCommand("values", "list-writes")).isEqualTo(position + " writer");
    assertThat(cluster.runCommand("values", "get-setting greeting")).isEqualTo("hello");
    assertThat(cluster.runCommand("values", "get-secret API_KEY")).isEqualTo("hidden-value");
    assertThat(
            cluster
                .postCommand("values", "put a b", "Authorization", "Bearer stranger")
                .statusCode())
        .isEqualTo(403);
  }

  @Test
  void copiesAndDeletesObjects() {
    String position =
        cluster
            .postCommand("original", "put color red")
            .headers()
            .firstValue("Tenure-Position")
            .orElseThrow();
    assertThat(cluster.runCommand("copy", "copy original")).isEqualTo(position);
    cluster.runCommand("original", "delete-object");

    cluster.crashOwner("copy");

    assertThat(cluster.readKey("copy", "color")).isEqualTo("red");
    assertThat(cluster.readKey("original", "color")).isEmpty();
    assertThat(cluster.postCommand("original", "read-at-position color " + position).body())
        .isNotEqualTo("red");
  }

  @Test
  void finishesAlarmsOutboxAndTasksOfAnObjectThatNobodyOpens() throws IOException {
    Path taskInput = directory.resolve("task-input");
    cluster.runCommand("sender", "set-alarm cancelled 3000");
    cluster.runCommand("sender", "delete-alarm cancelled");
    cluster.runCommand("sender", "set-alarm woken 4000");
    cluster.runCommand("sender", "start-task read " + taskInput);
    var expectedInbox = new StringBuilder();
    for (int number = 0; number < 20; number++) {
      cluster.runCommand("sender", "send receiver " + number);
      expectedInbox.append(number).append(';');
    }

    cluster.crashOwner("sender");
    Files.move(Files.writeString(directory.resolve("staged"), "done"), taskInput);

    cluster.waitUntilKeyEquals("receiver", "inbox", expectedInbox.toString());
    cluster.waitUntilKeyEquals("woken", "inbox", "alarm;");
    cluster.waitUntilKeyEquals("sender", "tasks", "done;");
    assertThat(cluster.readKey("sender", "alarms")).isEqualTo("woken;");
    assertThat(cluster.runCommand("sender", "call receiver ping"))
        .isEqualTo("probe/sender sent ping");
  }

  @Test
  void resumesConnectionsWithTheirTagsAttachmentsAndPresence() throws Exception {
    var redEvents = new RecordingListener();
    var blueEvents = new RecordingListener();
    try (var pin = new OwnerPin(cluster, "room");
        var client =
            TenureClient.builder(pin.listGatewayUrls()).setTokenSupplier(() -> "member").build()) {
      ObjectConnection red = client.connect(toProbeId("room"), "?team=red", redEvents);
      ObjectConnection blue = client.connect(toProbeId("room"), "?team=blue", blueEvents);
      blue.send(encode("put before 1")).get();
      String attachment = red.query(new byte[0]).get().getText();
      pin.release();

      cluster.crashOwner("room");

      assertThat(red.query(new byte[0]).get().getText()).isEqualTo(attachment);
      blue.send(encode("broadcast red hello")).get();
      blue.sendEphemeral("cursor", encode("here"));
      redEvents.waitUntilReceived("message hello", "ephemeral here", "joined blue");
      var position = blue.send(encode("put after 2")).get().position();
      assertThat(red.readMirror("", position).get().entries()).containsKeys("before", "after");
      assertThat(blueEvents.events).doesNotContain("message hello", "disconnected");
      assertThat(cluster.readKey("room", "resumed")).startsWith("member;member;");
      blue.close();
      cluster.waitUntilKeyEquals("room", "closed", "pin;member;");
    }
  }

  @Test
  void excludesAnIdleViewerThatIsRevokedDuringFailover() throws Exception {
    var failure = new CompletableFuture<String>();
    var listener =
        new ObjectListener() {
          @Override
          public void onChange(ServerFrame.Change change) {
            if (change.operations().getFirst() instanceof ChangeOperation.Put put
                && put.key().equals("secret")) {
              failure.complete("the viewer has read the secret");
            }
          }

          @Override
          public void onFailed(TenureException error) {
            failure.complete(error.getCode());
          }
        };
    try (var pin = new OwnerPin(cluster, "private");
        var client = TenureClient.builder(pin.listGatewayUrls()).build()) {
      client.connect(toProbeId("private"), "?team=red", listener).query(new byte[0]).get();
      pin.release();
      // A socket that has seen no write for 3 s is reattached late.
      Thread.sleep(3500);
      cluster.nodes.findOwner(toProbeId("private")).kill();
      assertThat(
              cluster
                  .postCommand("private", "revoke red", "Idempotency-Key", "revoke")
                  .statusCode())
          .isEqualTo(200);
      cluster.runCommand("private", "put secret 1");
      cluster.nodes.startStoppedNodes();

      assertThat(failure.get()).isEqualTo("revoked");
    }
  }

  @Test
  void reportsARevocationToTheClient() throws Exception {
    var failure = new CompletableFuture<TenureException>();
    var listener =
        new ObjectListener() {
          @Override
          public void onFailed(TenureException error) {
            failure.complete(error);
          }
        };
    try (var client = TenureClient.builder(cluster.nodes.getNodeUrls()).build()) {
      ObjectConnection connection = client.connect(toProbeId("revoking"), "?team=red", listener);
      connection.readMirror("").get();

      cluster.runCommand("revoking", "revoke red");

      assertThat(failure.get().getCode()).isEqualTo("closed_4003");
      assertThat(failure.get()).hasMessageContaining("revoked");
      assertThat(connection.readMirror("").handle((_, error) -> error).get()).isNotNull();
    }
  }

  @Test
  void interruptsASupersededTaskAndGivesItsNextRunAHigherNumber() throws IOException {
    Path firstRunFile = directory.resolve("first-run");
    String position = cluster.runCommandForPosition("render", "start-task sleep " + firstRunFile);
    Polling.waitUntil("the first run has started", TIMEOUT, () -> Files.exists(firstRunFile));

    cluster.restoreObject("render", position);

    Polling.waitUntil(
        "the first run is interrupted", TIMEOUT, () -> firstRunFile.toFile().length() > 0);
    Polling.waitUntil(
        "the task has a result", TIMEOUT, () -> !cluster.readKey("render", "tasks").isEmpty());
    assertThat(Long.parseLong(cluster.readKey("render", "tasks").replace(";", "")))
        .isGreaterThan(Long.parseLong(Files.readString(firstRunFile)));
  }

  @Test
  void keepsARevocationInARestoreAndUpdatesAnIndex() {
    String position = cluster.runCommandForPosition("restored", "put title good");
    cluster.runCommand("restored", "put title mistake");
    cluster.runCommand("restored", "revoke guests");

    cluster.restoreObject("restored", position);

    cluster.waitUntilKeyEquals("restored-index", "inbox", "good;");
    assertThat(cluster.readKey("restored", "title")).isEqualTo("good");
    assertThat(cluster.readKey("restored", "revoked")).isEqualTo("guests");
  }

  @Test
  void freesTheSeatOfASocketThatIsLostWithItsOwner() {
    var room = new ObjectId("seats", "room");
    Supplier<String> readSeatCount = () -> cluster.nodes.sendRequest("GET", room, "/", "").body();
    URI ownerUrl = cluster.nodes.findOwner(room).getUrl();
    try (var client = TenureClient.builder(List.of(ownerUrl)).build()) {
      client.connect(room, "", new RecordingListener());
      Polling.waitUntil("the seat is taken", TIMEOUT, () -> readSeatCount.get().equals("1"));
      cluster.nodes.findOwner(room).kill();
    }
    cluster.nodes.startStoppedNodes();

    Polling.waitUntil("the seat is free", TIMEOUT, () -> readSeatCount.get().equals("0"));
  }

  @Test
  void admitsOnlyTheSocketsThatAnotherObjectApproves() throws Exception {
    cluster.runCommand("directory", "put member ada");

    assertThat(sendFirstWrite("ada")).isEqualTo("confirmed");
    assertThat(sendFirstWrite("outsider")).isEqualTo("not_a_member");
    assertThat(cluster.readKey("guarded", "writer")).isEqualTo("ada");
  }

  @Test
  void keepsFieldsAcrossRefusals() throws Exception {
    try (var client = TenureClient.builder(cluster.nodes.getNodeUrls()).build()) {
      ObjectConnection connection = client.connect(toProbeId("limited"));
      int admittedCount = 0;
      for (int index = 0; index < 40; index++) {
        admittedCount +=
            connection.send(encode("admit")).handle((_, error) -> error == null ? 1 : 0).get();
      }
      assertThat(admittedCount).isEqualTo(10);
    }
  }

  @Test
  void confinesAFailingHandlerToItsObject() {
    assertThat(cluster.postCommand("failing", "throw victim rolled-back").body())
        .contains("handler_failed", "probe/failing");
    assertThat(cluster.postCommand("failing", "put-oversized big").body()).contains("too_large");
    cluster.runCommand("failing", "send victim committed");
    cluster.waitUntilKeyEquals("victim", "inbox", "committed;");
    assertThat(cluster.readKey("failing", "victim")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"block", "spin"})
  void servesOtherObjectsWhileAHandlerDoesNotReturn(String verb) {
    var stuck = CompletableFuture.supplyAsync(() -> cluster.postCommand(verb, verb));
    for (int index = 0; !stuck.isDone(); index++) {
      cluster.runCommand("neighbor-" + index % 12, "put key value");
    }
    assertThat(stuck.join().body()).contains("handler_timeout", "probe/" + verb);
    cluster.runCommand(verb, "put key value");
    // Only the end of its process stops the abandoned thread.
    cluster.crashOwner(verb);
  }

  @Test
  void wakesAReleasedObjectForItsAlarm() {
    cluster.runCommand("sleeper", "set-alarm alarm-witness 6000");
    Polling.waitUntil(
        "the idle object is released",
        TIMEOUT,
        () ->
            cluster.nodes.getNodes().stream()
                .anyMatch(node -> node.readLog().contains("deactivated probe/sleeper")));
    cluster.waitUntilKeyEquals("alarm-witness", "inbox", "alarm;");
  }

  @Test
  void quarantinesAnObjectThatKeepsHaltingItsHosts() {
    cluster.runCommand("unrelated", "put color red");
    Polling.waitUntil(
        "the object is quarantined",
        TIMEOUT.multipliedBy(2),
        () -> {
          cluster.nodes.startStoppedNodes();
          try {
            return cluster.postCommand("halting", "halt").body().contains("quarantined");
          } catch (UncheckedIOException _) {
            // The request entered through the owner, which halted.
            return false;
          }
        });
    cluster.nodes.startStoppedNodes();
    assertThat(cluster.readKey("unrelated", "color")).isEqualTo("red");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void migratesOnceAfterADeployment() throws IOException {
    cluster.runCommand("old", "put color red");

    cluster.nodes.killAllNodes();
    cluster.writeApplicationJar(ProbeVersion2.class);
    cluster.nodes.startStoppedNodes();

    assertThat(cluster.readKey("old", "migrations")).isEqualTo("from 1;");
    cluster.crashOwner("old");
    assertThat(cluster.readKey("old", "migrations")).isEqualTo("from 1;");
    assertThat(cluster.readKey("new", "migrations")).isEmpty();
  }

  /** Returns "confirmed", or the code of the error. */
  private static String sendFirstWrite(String user) throws Exception {
    try (var client =
        TenureClient.builder(cluster.nodes.getNodeUrls()).setTokenSupplier(() -> user).build()) {
      return client
          .connect(toProbeId("guarded"), "?directory=directory", new RecordingListener())
          .send(encode("put writer " + user))
          .handle((_, error) -> error == null ? "confirmed" : ((TenureException) error).getCode())
          .get();
    }
  }

  private static byte[] encode(String text) {
    return Codec.STRING.encode(text);
  }

  private static final class RecordingListener implements ObjectListener {
    final List<String> events = new CopyOnWriteArrayList<>();

    @Override
    public void onMessage(byte[] payload) {
      events.add("message " + Codec.STRING.decode(payload));
    }

    @Override
    public void onEphemeral(ServerFrame.EphemeralFrom message) {
      events.add("ephemeral " + Codec.STRING.decode(message.payload()));
    }

    @Override
    public void onPresence(ServerFrame.Presence presence) {
      events.add((presence.joined() ? "joined " : "left ") + Codec.STRING.decode(presence.info()));
    }

    @Override
    public void onDisconnected(String reason) {
      events.add("disconnected");
    }

    void waitUntilReceived(String... expected) {
      Polling.waitUntil(
          "the events include " + List.of(expected),
          TIMEOUT,
          () -> events.containsAll(List.of(expected)));
    }
  }
}
