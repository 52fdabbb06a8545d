package dev.tenure.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.RequestBody;
import dev.tenure.api.Response;
import dev.tenure.api.ResponseStream;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackCertificate;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Java object's streams on real connections. Of the two nodes, one always forwards. */
final class StreamedBodyTest {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static LocalCluster cluster;

  /** Stores an upload in chunks, and streams it back. */
  @ObjectType("file")
  public record StoredFile(ObjectContext context) implements DurableObject {
    @Override
    public Response onRequest(Request request) {
      if (request.method().equals("PUT")) {
        return storeChunks(context.getRequestBody(), 0);
      } else if (request.method().equals("POST")) {
        return Response.text(200, String.valueOf(request.body().length));
      }
      sendChunks(context.streamResponse(), 0);
      return Response.bytes(200, new byte[0]);
    }

    private Response storeChunks(RequestBody body, int index) {
      return body.readChunk()
          .respondWith(
              chunk -> {
                context.getStorage().put("chunk/" + index, chunk);
                return chunk.length == 0 ? Response.noContent() : storeChunks(body, index + 1);
              });
    }

    private void sendChunks(ResponseStream stream, int index) {
      byte[] chunk = context.getStorage().get("chunk/" + index).orElseThrow();
      if (chunk.length == 0) {
        stream.end();
      } else {
        stream.write(chunk);
        stream.awaitCapacity().whenDone(_ -> sendChunks(stream, index + 1), _ -> {});
      }
    }
  }

  /** Opens a silent stream for a GET, and tells any other request whether that is still open. */
  @ObjectType("silent")
  public static final class SilentStream implements DurableObject {
    private final ObjectContext context;
    private ResponseStream stream;

    public SilentStream(ObjectContext context) {
      this.context = context;
    }

    @Override
    public Response onRequest(Request request) {
      if (request.method().equals("GET")) {
        stream = context.streamResponse();
        return Response.bytes(200, new byte[0]);
      }
      return Response.text(200, stream.isOpen() ? "open" : "closed");
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(2)
                .setApplicationJar(EchoApplication.writeJar(directory, StoredFile.class)));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static HttpResponse<byte[]> sendRequest(LocalNode node, String method, BodyPublisher body)
      throws IOException, InterruptedException {
    URI uri = URI.create(node.getUrl() + "/objects/file/a");
    return CLIENT.send(
        HttpRequest.newBuilder(uri).method(method, body).build(), BodyHandlers.ofByteArray());
  }

  private static BodyPublisher publishChunked(byte[] content) {
    return BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(content));
  }

  @Test
  void cancelsASilentStreamAfterItsClientsCloseNotify(@TempDir Path directory) throws Exception {
    LoopbackCertificate certificate = LoopbackCertificate.generateFiles(directory);
    SocketFactory sockets = RawConnection.createTrustingContext(certificate).getSocketFactory();
    ClusterOptions options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setCertificate(certificate)
            .setApplicationJar(EchoApplication.writeJar(directory, SilentStream.class));
    try (LocalCluster secure = LocalCluster.start(options)) {
      URI url = secure.getNodes().getFirst().getUrl();
      Socket socket = sockets.createSocket(url.getHost(), url.getPort());
      try (var subscriber = new RawConnection(socket);
          var observer = new RawConnection(sockets.createSocket(url.getHost(), url.getPort()))) {
        subscriber.writeRequest("GET /objects/silent/a", "");
        assertThat(subscriber.readReplyHead().status()).isEqualTo(200);
        assertThat(readStreamState(observer)).isEqualTo("open");

        socket.shutdownOutput();

        Polling.waitUntil(
            "the stream is closed",
            Duration.ofSeconds(60),
            () -> readStreamState(observer).equals("closed"));
      }
    }
  }

  private static String readStreamState(RawConnection observer) {
    try {
      observer.writeRequest("POST /objects/silent/a", "");
      return observer.readReply().body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void returnsALargeUploadThroughEveryNode() throws IOException, InterruptedException {
    var random = new Random(1);
    var content = new byte[9 << 20];
    for (LocalNode node : cluster.getNodes()) {
      for (boolean isChunked : List.of(false, true)) {
        random.nextBytes(content);
        BodyPublisher body =
            isChunked ? publishChunked(content) : BodyPublishers.ofByteArray(content);
        assertThat(sendRequest(node, "PUT", body).statusCode()).isEqualTo(204);

        byte[] download = sendRequest(node, "GET", BodyPublishers.noBody()).body();
        assertThat(Arrays.mismatch(download, content)).isEqualTo(-1);
      }
    }
  }

  @Test
  void givesAHandlerAWholeChunkedBodyExactlyUpToTheLimit()
      throws IOException, InterruptedException {
    LocalNode node = cluster.getNodes().getFirst();
    var largest = sendRequest(node, "POST", publishChunked(new byte[Limits.MAX_MESSAGE_BYTES]));
    var larger = sendRequest(node, "POST", publishChunked(new byte[Limits.MAX_MESSAGE_BYTES + 1]));

    assertThat(largest.body()).asString().isEqualTo(String.valueOf(Limits.MAX_MESSAGE_BYTES));
    assertThat(larger.statusCode()).isEqualTo(413);
  }
}
