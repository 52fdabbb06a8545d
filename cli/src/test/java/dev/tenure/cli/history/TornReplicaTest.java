package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tenure.api.ObjectId;
import dev.tenure.cli.Main;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.emulator.Emulator;
import dev.tenure.node.probe.BucketOrigin;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second store has the same URL and modification times, and lacks the keys of one object. */
class TornReplicaTest extends BackupFixtureTest {
  private Emulator originalStore;

  @BeforeEach
  void startReplica() throws IOException {
    createClusterIdentity("test");
    try (BucketSession session = openSession("test")) {
      var origin = new BucketOrigin(session.getBucketClient(), session.getConfig().url());
      assertThat(session.<Optional<String>>await(origin::adoptPrefix)).isEmpty();
    }
    checkSuccess(run("import", writeBoards("boards.jsonl", 2, "v").toString()));
    stopEmulator();
    Path replicaDirectory = Files.createDirectory(directory.resolve("replica"));
    copyDirectory(directory.resolve("bucket"), replicaDirectory.resolve("bucket"));
    startEmulator();
    originalStore = emulator;
    directory = replicaDirectory;
    startEmulator();
    String missingHash = ObjectKey.of(new ObjectId("board", "b0")).toString();
    listKeys("").filter(key -> key.contains(missingHash)).forEach(key -> deleteKey("test", key));
  }

  @AfterEach
  void stopOriginalStore() throws IOException {
    originalStore.close();
  }

  @Test
  void verifyRefusesTheReplicaIfItHasTheEndpointOfTheOriginal() {
    checkFailure(
        run("verify", "--original-endpoint", originalStore.getEndpoint().toString()),
        "the copy is torn");
  }

  /** Key by key, the replica equals an original that never had the missing object. */
  @Test
  void verifyOfTheReplicaAloneSaysThatItHasMadeNoComparison() {
    Result result = run("verify", "--json");

    checkSuccess(result);
    assertThat(result.parseJson().required("comparedWithOriginal").asBoolean()).isFalse();
    assertThat(result.errorOutput()).contains("Not checked", "--original-endpoint");
  }

  @ParameterizedTest
  @CsvSource({"REPLICA, 1", "COMPLETED, 0"})
  void verifyRequiresAComparisonIfTheStoreMarksTheReplica(String status, int expectedExitCode)
      throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server =
        HttpServer.create(address, 0, "/", exchange -> forwardRead(exchange, status));
    server.start();
    try {
      var errorOutput = new StringWriter();
      String command =
          "verify --bucket s3://tenure/test --region us-east-1 --access-key-id test"
              + " --secret-access-key test --endpoint http://127.0.0.1:"
              + server.getAddress().getPort();

      int exitCode =
          Main.createCommandLine(Map.of())
              .setOut(new PrintWriter(new StringWriter()))
              .setErr(new PrintWriter(errorOutput))
              .execute(command.split(" ", -1));

      assertThat(exitCode).as(errorOutput.toString()).isEqualTo(expectedExitCode);
      assertThat(errorOutput.toString().contains("cannot be compared with its original"))
          .isEqualTo(expectedExitCode == 1);
    } finally {
      server.stop(0);
    }
  }

  private void forwardRead(HttpExchange exchange, String replicationStatus) throws IOException {
    URL url = emulator.getEndpoint().resolve(exchange.getRequestURI()).toURL();
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    int statusCode = connection.getResponseCode();
    try (exchange;
        InputStream body =
            statusCode == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      Optional.ofNullable(connection.getHeaderField("ETag"))
          .ifPresent(etag -> exchange.getResponseHeaders().add("ETag", etag));
      exchange.getResponseHeaders().add("x-amz-replication-status", replicationStatus);
      exchange.sendResponseHeaders(statusCode, connection.getContentLengthLong());
      body.transferTo(exchange.getResponseBody());
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
