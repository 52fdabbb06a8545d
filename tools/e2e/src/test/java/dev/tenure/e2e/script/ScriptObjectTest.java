package dev.tenure.e2e.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.Reply;
import dev.tenure.client.TenureClient;
import dev.tenure.client.TenureException;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TypeScript objects on three nodes, each with one worker, through the failures of both. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScriptObjectTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SEND_COUNT = 1500;
  private static final Path PROJECT =
      Path.of(System.getProperty("tenure.root"), "typescript/test/failures");

  @TempDir private static Path directory;
  private static Path bundle;
  private static LocalCluster cluster;
  private static TenureClient client;

  @BeforeAll
  static void startCluster() {
    bundle = directory.resolve("app.zip");
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(0)
                .setApplicationJar(bundle)
                .addNodeArguments("--shards=1", "--handler-timeout=3s", "--idle-timeout=2s")
                .addNodeArguments("--worker-memory=300MiB", "--max-object-state=4MiB"));
    cluster.runCommand("build", PROJECT.toString(), "--output=" + bundle).requireSuccess();
    IntStream.range(0, 3).forEach(_ -> cluster.createNode());
    cluster.startStoppedNodes();
    client = TenureClient.builder(cluster.getNodeUrls()).setTokenSupplier(() -> "secret").build();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void reachesOneObjectThroughTheEntryOfEveryNode() throws InterruptedException {
    List<URI> urls = cluster.getNodeUrls();
    assertThat(post(urls.get(0), "/fetch/entry", "increment").body()).isEqualTo("1");
    assertThat(post(urls.get(1), "/rpc/entry", "increment").body()).isEqualTo("2");
    try (var socket = new PlainSocket(urls.get(2), "/fetch/entry")) {
      assertThat(socket.takeEvent()).isEqualTo("welcome");
      assertThat(socket.exchangeText("increment")).isEqualTo("3");
    }
    assertThat(runCommand("entry", "read")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource({"x-other, immediate", "x-delay, delayed"})
  void appliesAnIdempotencyKeyOnceThroughAnyNode(String header, String name) {
    for (URI url : cluster.getNodeUrls()) {
      String path = "/objects/counter/" + name;
      assertThat(post(url, path, "increment", "Idempotency-Key", "key", header, "20").body())
          .isEqualTo("1");
    }
    assertThat(runCommand(name, "read")).isEqualTo("1");
  }

  @Test
  void givesNoStoredAnswerToACallerOfTheEntry() {
    URI url = cluster.getNodeUrls().getFirst();
    for (String expected : List.of("1", "2")) {
      assertThat(post(url, "/fetch/users", "increment", "Idempotency-Key", "key").body())
          .isEqualTo(expected);
    }
  }

  @Test
  void opensNeitherAClassWithoutAccessNorAFetchBehindTheEntry() {
    URI url = cluster.getNodeUrls().getFirst();
    for (String type : List.of("hidden", "framed")) {
      String path = "/objects/%s/a?token=secret".formatted(type);
      assertThat(post(url, path, "increment").statusCode()).isEqualTo(403);
      assertThatThrownBy(() -> new PlainSocket(url, path).close()).hasStackTraceContaining("403");
    }
    try (ObjectConnection admitted = client.connect(new ObjectId("framed", "a"));
        ObjectConnection refused = client.connect(new ObjectId("hidden", "a"))) {
      assertThat(admitted.query(new byte[0]).join().getText()).isEqualTo("editor 0");
      assertFailsWith(send(refused, "increment"), "forbidden");
    }
  }

  @Test
  void rollsBackAFailedSendAndAppliesThoseBehindIt() {
    try (ObjectConnection connection = client.connect(toId("rollback"))) {
      assertThat(send(connection, "increment").join().getText()).isEqualTo("1");
      var refused = send(connection, "fail");
      var crashed = send(connection, "crash");
      assertThat(send(connection, "increment").join().getText()).isEqualTo("2");
      assertFailsWith(refused, "failed_on_purpose");
      assertFailsWith(crashed, "handler_failed");
    }
  }

  @Test
  void discardsTheInstanceWhoseTransactionTheHostRefuses() {
    try (ObjectConnection connection = client.connect(toId("overflow"))) {
      assertThat(send(connection, "increment").join().getText()).isEqualTo("1");
      var refused = send(connection, "overflow");
      var later = List.of(send(connection, "increment"), send(connection, "increment"));
      assertFailsWith(refused, "limit_exceeded");
      assertThat(later.stream().map(reply -> reply.join().getText())).containsExactly("2", "3");
    }
    for (String header : List.of("x-other", "x-delay")) {
      assertThat(
              cluster.sendRequest("POST", toId("overflow"), "/", "overflow", header, "20").body())
          .contains("limit_exceeded");
      assertThat(runCommand("overflow", "read")).isEqualTo("3");
    }
  }

  @Test
  void admitsClientsByTheAccessRuleAndByOnOpen() {
    var guarded = new ObjectId("guarded", "a");
    assertThat(cluster.sendRequest("POST", guarded, "/", "increment").statusCode()).isEqualTo(401);
    try (ObjectConnection admitted = client.connect(guarded);
        ObjectConnection refused = client.connect(guarded, "?refuse", new ObjectListener() {})) {
      assertThat(admitted.query(new byte[0]).join().getText()).isEqualTo("editor 0");
      assertFailsWith(send(refused, "increment"), "not_welcome");
    }
  }

  @Test
  void appliesEverySendOnceThroughAKilledWorkerAndACrashedOwner() {
    try (ObjectConnection writer = client.connect(toId("failover"));
        ObjectConnection reader = client.connect(toId("failover"))) {
      var replies = new ArrayList<CompletableFuture<Reply>>();
      List<Consumer<LocalNode>> faults =
          List.of(ScriptObjectTest::killWorker, ScriptObjectTest::crashNode);
      for (Consumer<LocalNode> fault : faults) {
        LocalNode owner = cluster.findOwner(toId("failover"));
        int firstIndex = replies.size();
        IntStream.range(0, SEND_COUNT).forEach(_ -> replies.add(send(writer, "deliver copy")));
        replies.get(firstIndex).join();
        fault.accept(owner);
      }
      assertThat(replies.stream().map(reply -> Integer.valueOf(reply.join().getText())))
          .containsExactlyElementsOf(IntStream.rangeClosed(1, replies.size()).boxed().toList());
      String expected = String.valueOf(replies.size());
      var mirror = reader.readMirror("count", replies.getLast().join().position()).join();
      assertThat(mirror.entries().get("count")).isEqualTo(Codec.STRING.encode(expected));
      waitUntilCountReaches("copy", replies.size());
    }
  }

  @Test
  void keepsAHibernatingSocketThroughAKilledWorker() throws InterruptedException {
    try (var socket = new PlainSocket(cluster.getNodeUrls().getFirst(), "/objects/counter/kept")) {
      assertThat(socket.takeEvent()).isEqualTo("welcome");
      assertThat(socket.exchangeText("increment")).isEqualTo("1");
      killWorker(cluster.findOwner(toId("kept")));
      assertThat(socket.exchangeText("increment")).isEqualTo("2");
    }
  }

  @Test
  void retriesAnAlarmAfterItsOwnerHasCrashed() {
    runCommand("alarm", "alarm 1500");
    crashNode(cluster.findOwner(toId("alarm")));
    // No request activates the object, so the wake-up index has to.
    waitUntilCountReaches("witness", 1);
    waitUntilCountReaches("alarm", 1);
  }

  @ParameterizedTest
  @CsvSource({"loop", "allocate"})
  void quarantinesOnlyTheObjectThatEndsItsWorker(String command) {
    runCommand(command, "increment");
    LocalNode owner;
    // A socket keeps the object at its owner, which the idle timeout could otherwise change.
    try (ObjectConnection guilty = client.connect(toId(command))) {
      guilty.query(new byte[0]).join();
      owner = cluster.findOwner(toId(command));
      try (ObjectConnection innocent = client.connect(findObjectAt(owner, command))) {
        var response =
            CompletableFuture.supplyAsync(
                () -> cluster.sendRequest("POST", toId(command), "/", command));
        int count = incrementUntil(innocent, response::isDone);
        assertThat(response.join().body()).contains("\"quarantined\"", "\"refused\"");
        assertThat(send(innocent, "read").join().getText()).isEqualTo(String.valueOf(count));
      }
    }
    assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);

    crashNode(owner);
    waitUntilCountReaches(command, 1);
  }

  @Test
  void quarantinesAnObjectThatLoopsAfterAwaitingADigest() {
    ObjectId objectId = toId("digest");
    // A socket keeps the object at its owner.
    try (ObjectConnection guilty = client.connect(objectId)) {
      guilty.query(new byte[0]).join();

      cluster.sendRequest("POST", objectId, "/", "loop", "x-digest", "true");

      assertThat(cluster.sendRequest("POST", objectId, "/", "read").body()).contains("quarantined");
    }
  }

  @Test
  void quarantinesAnObjectThatLeaksSlowlyAndKeepsItsWorker() {
    try (ObjectConnection guilty = client.connect(toId("leak"))) {
      guilty.query(new byte[0]).join();
      LocalNode owner = cluster.findOwner(toId("leak"));
      // Earlier tests may have left garbage, which would be resident.
      killWorker(owner);
      try (ObjectConnection innocent = client.connect(findObjectAt(owner, "leak"))) {
        innocent.query(new byte[0]).join();
        List<ProcessHandle> workers = listWorkers(owner);
        runCommand("leak", "leak");

        incrementUntil(
            innocent,
            () -> cluster.sendRequest("GET", toId("leak"), "/", "").body().contains("quarantined"));

        assertThat(listWorkers(owner)).isEqualTo(workers);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"loop", "leak"})
  void quarantinesNothingIfTheEntryEndsItsWorker(String route) {
    LocalNode node = cluster.getNodes().getFirst();
    try (ObjectConnection innocent = client.connect(findObjectAt(node, "entry-" + route))) {
      var response = CompletableFuture.supplyAsync(() -> post(node.getUrl(), "/" + route, ""));

      int count = incrementUntil(innocent, response::isDone);

      assertThat(response.join().body()).contains("the entry's worker has ended");
      assertThat(send(innocent, "read").join().getText()).isEqualTo(String.valueOf(count));
    }
    assertThat(post(node.getUrl(), "/", "").body()).isEqualTo("version 1");
    assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);
  }

  @Test
  void countsAWorkersMemoryInTheNodesBudget() {
    runCommand("large", "retain");
    Polling.waitUntil(
        "a node counts 40 MB",
        TIMEOUT,
        () ->
            cluster.getNodes().stream()
                .anyMatch(
                    node ->
                        node.fetchAdminJson("/api/node").at("/memory/usedBytes/script").asLong()
                            > 40e6));
    runCommand("large", "release");
  }

  @Test
  void restoresKeysAndTablesTogetherAndDeletesThem() {
    String position = writeAndGetPosition("restored", "increment");
    assertThat(runCommand("restored", "increment")).isEqualTo("2");
    String adminUrl = "--admin-url=" + cluster.getNodes().getFirst().getAdminUrl();
    cluster
        .runCommand("restore", "counter/restored", "--at=" + position, adminUrl)
        .requireSuccess();
    assertThat(runCommand("restored", "events")).isEqualTo("restored " + position);
    assertThat(runCommand("restored", "read")).isEqualTo("1");
    runCommand("restored", "delete");
    Polling.waitUntil("the object is empty", TIMEOUT, () -> readCount("restored") == 0);
  }

  @Test
  void reportsASocketThatHasEndedWithItsOwner() throws InterruptedException {
    runCommand("lost", "increment");
    try (var socket = new PlainSocket(cluster.getNodeUrls().getFirst(), "/objects/counter/lost")) {
      assertThat(socket.takeEvent()).isEqualTo("welcome");
      crashNode(cluster.findOwner(toId("lost")));
    }

    Polling.waitUntil(
        "onConnectionLost has run once",
        TIMEOUT,
        () -> cluster.sendRequest("POST", toId("lost"), "/", "events").body().equals("lost"));
  }

  @Test
  void keepsADatabaseWholeThroughHistoryExportAndBackup() throws IOException {
    String position = writeAndGetPosition("database", "fill first");
    String lastPosition = writeAndGetPosition("database", "fill second");
    assertThat(runCommand("database", "search second")).isEqualTo("2 ok 400");

    // It waits until the bucket has the writes.
    String exported = runBucketCommand("export", "counter/database");
    assertThat(runBucketCommand("history", "counter/database", "--json"))
        .contains(position, lastPosition, "\"overwrite\"");
    Path file = directory.resolve("database.jsonl");
    Files.writeString(file, exported.replace("\"name\":\"database\"", "\"name\":\"imported\""));
    runBucketCommand("import", file.toString());
    assertThat(runCommand("imported", "search second")).isEqualTo("2 ok 400");
    runCommand("imported", "fill second");
    assertThat(runCommand("imported", "search second")).isEqualTo("3 ok 800");

    String backupBucket = "--backup-bucket=" + LocalCluster.BUCKET_URL + "-backup";
    runBucketCommand("backup", backupBucket);
    String adminUrl = "--admin-url=" + cluster.getNodes().getFirst().getAdminUrl();
    cluster.runCommand("delete", "counter/database", adminUrl).requireSuccess();
    runBucketCommand("restore-backup", "counter/database", backupBucket);
    assertThat(runCommand("database", "search second")).isEqualTo("2 ok 400");

    cluster
        .runCommand("restore", "counter/database", "--at=" + position, adminUrl)
        .requireSuccess();
    assertThat(runCommand("database", "search second")).isEqualTo("1 ok 0");
    assertThat(runCommand("database", "search first")).isEqualTo("1 ok 400");
    runBucketCommand("verify", "counter/database");
  }

  @Test
  void deploysToAShareOfTheObjectsAndRollsBackWhileSocketsStay() throws Exception {
    Path first = Files.copy(bundle, directory.resolve("first.zip"));
    cluster.waitUntilHealthy();
    List<String> incarnations = cluster.listIncarnations();
    URI url = cluster.getNodeUrls().getFirst();
    try (ObjectConnection writer = client.connect(toId("deployed"));
        var socket = new PlainSocket(url, "/fetch/deployed")) {
      assertThat(socket.takeEvent()).isEqualTo("welcome");
      var isDone = new AtomicBoolean();
      var writeCount = CompletableFuture.supplyAsync(() -> incrementUntil(writer, isDone::get));

      buildVersion("'version 2'", "--base=" + first, "--percent=50");
      assertThat(deploy().requireSuccess().output().lines()).hasSameSizeAs(cluster.getNodes());
      assertThat(listVersions()).containsOnly("version 1", "version 2");
      assertThat(post(url, "/", "").body()).isEqualTo("version 1");

      buildVersion("'version 2'");
      deploy().requireSuccess();
      assertThat(listVersions()).containsOnly("version 2");
      assertThat(post(url, "/", "").body()).isEqualTo("version 2");

      buildVersion("JSON.parse('{')");
      assertThat(deploy().errorOutput()).contains("cannot start the application", "SyntaxError");
      assertThat(socket.exchangeText("version")).isEqualTo("version 2");

      Files.copy(first, bundle, StandardCopyOption.REPLACE_EXISTING);
      deploy().requireSuccess();
      assertThat(socket.exchangeText("version")).isEqualTo("version 1");
      isDone.set(true);
      assertThat(writeCount.join()).isPositive().isEqualTo(readCount("deployed"));
    } finally {
      Files.copy(first, bundle, StandardCopyOption.REPLACE_EXISTING);
    }
    assertThat(cluster.listIncarnations()).containsExactlyInAnyOrderElementsOf(incarnations);
    Polling.waitUntil(
        "the replaced workers have ended",
        TIMEOUT,
        () -> cluster.getNodes().stream().allMatch(node -> listWorkers(node).size() == 1));
  }

  private static int incrementUntil(ObjectConnection connection, BooleanSupplier isDone) {
    int count = 0;
    do {
      assertThat(send(connection, "increment").join().getText()).isEqualTo(String.valueOf(++count));
    } while (!isDone.getAsBoolean());
    return count;
  }

  private static ObjectId findObjectAt(LocalNode owner, String namePrefix) {
    return IntStream.range(0, 200)
        .mapToObj(index -> toId(namePrefix + index))
        .filter(id -> cluster.findOwner(id).equals(owner))
        .findFirst()
        .orElseThrow();
  }

  /** Replaces the bundle with one whose version is {@code expression}. */
  private static void buildVersion(String expression, String... options) throws IOException {
    Path project = Files.createDirectories(directory.resolve("project/src")).getParent();
    Files.copy(
        PROJECT.resolve("wrangler.jsonc"),
        project.resolve("wrangler.jsonc"),
        StandardCopyOption.REPLACE_EXISTING);
    String source = Files.readString(PROJECT.resolve("src/index.ts"));
    Files.writeString(project.resolve("src/index.ts"), source.replace("'version 1'", expression));
    var arguments = new ArrayList<>(List.of("build", project.toString(), "--output=" + bundle));
    arguments.addAll(List.of(options));
    cluster.runCommand(arguments.toArray(String[]::new)).requireSuccess();
  }

  private static CommandResult deploy() {
    List<String> urls =
        cluster.getNodes().stream().map(node -> node.getAdminUrl().toString()).toList();
    return cluster.runCommand("deploy", "--admin-url=" + String.join(",", urls));
  }

  private static List<String> listVersions() {
    return IntStream.range(0, 12)
        .mapToObj(index -> runCommand("share" + index, "version"))
        .toList();
  }

  private static ObjectId toId(String name) {
    return new ObjectId("counter", name);
  }

  private static HttpResponse<String> post(URI url, String path, String body, String... headers) {
    return LoopbackHttp.send("POST", url.resolve(path), body, headers);
  }

  private static String runCommand(String name, String command) {
    HttpResponse<String> response = cluster.sendRequest("POST", toId(name), "/", command);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private static String writeAndGetPosition(String name, String command) {
    HttpResponse<String> response = cluster.sendRequest("POST", toId(name), "/", command);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.headers().firstValue("Tenure-Position").orElseThrow();
  }

  private static String runBucketCommand(String... arguments) {
    return cluster.runBucketCommand(arguments).requireSuccess().output();
  }

  /** Returns -1 while the object does not answer. */
  private static int readCount(String name) {
    HttpResponse<String> response = cluster.sendRequest("GET", toId(name), "/", "");
    return response.statusCode() == 200 ? Integer.parseInt(response.body()) : -1;
  }

  private static void waitUntilCountReaches(String name, int expected) {
    Polling.waitUntil(name + " counts " + expected, TIMEOUT, () -> readCount(name) >= expected);
    assertThat(readCount(name)).isEqualTo(expected);
  }

  private static CompletableFuture<Reply> send(ObjectConnection connection, String command) {
    return connection.send(Codec.STRING.encode(command));
  }

  private static void assertFailsWith(CompletableFuture<Reply> reply, String code) {
    assertThatThrownBy(reply::join)
        .cause()
        .isInstanceOfSatisfying(
            TenureException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  static List<ProcessHandle> listWorkers(LocalNode node) {
    return ProcessHandle.of(node.getPid())
        .orElseThrow()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("worker.mjs"))
        .toList();
  }

  private static void killWorker(LocalNode node) {
    List<ProcessHandle> workers = listWorkers(node);
    assertThat(workers).hasSize(1);
    workers.getFirst().destroyForcibly();
    workers.getFirst().onExit().join();
  }

  private static void crashNode(LocalNode node) {
    node.kill();
    cluster.startStoppedNodes();
  }
}
