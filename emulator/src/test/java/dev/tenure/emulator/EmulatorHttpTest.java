package dev.tenure.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The control endpoints, and the parts of S3 that other tools use but Tenure does not. */
final class EmulatorHttpTest {
  private static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private Emulator emulator;
  private URI endpoint;

  @BeforeEach
  void startEmulator(@TempDir Path directory) throws IOException {
    emulator = Emulator.startWithDirectory(FREE_PORT, directory);
    endpoint = emulator.getEndpoint();
  }

  @AfterEach
  void stopEmulator() throws IOException {
    client.close();
    emulator.close();
  }

  @Test
  void keepsTheActiveFaultsWhenNewOnesAreInvalid() throws Exception {
    assertThat(send("PUT", "/_faults", "{\"outage\":\"error\"}").statusCode()).isEqualTo(200);
    HttpResponse<String> refused = send("PUT", "/_faults", "{\"typo\":1}");
    assertThat(refused.statusCode()).isEqualTo(400);
    assertThat(refused.body()).contains("unknown field 'typo'");
    assertThat(send("GET", "/bucket/key", "").statusCode()).isEqualTo(503);
    send("PUT", "/_faults", "{}");
    assertThat(send("GET", "/bucket/key", "").statusCode()).isEqualTo(404);
  }

  @Test
  void countsRequestsAndBytesByMethodAndPrefix() throws Exception {
    send("PUT", "/bucket/dev/logs/0a1b2c3d/1", "12345");
    send("PUT", "/bucket/dev/logs/4e5f/1", "123");
    send("GET", "/bucket/dev/logs/4e5f/1", "");
    send("GET", "/bucket?list-type=2&prefix=dev/members/", "");
    JsonNode stats = JsonMapper.shared().readTree(send("GET", "/_stats", "").body());
    assertThat(stats.at("/total/requests").asInt()).isEqualTo(4);
    assertThat(stats.at("/byMethod/GET/bytesOut").asInt()).isEqualTo(3);
    assertThat(stats.get("byPrefix").get("dev/logs/").at("/PUT/bytesIn").asInt()).isEqualTo(8);
    assertThat(stats.get("byPrefix").get("dev/members/").at("/LIST/requests").asInt()).isOne();
    send("DELETE", "/_stats", "");
    assertThat(send("GET", "/_stats", "").body()).contains("\"requests\":0");
  }

  @Test
  void tracesTheRequestsBetweenStartAndStop() throws Exception {
    send("PUT", "/bucket/before", "12345");
    send("PUT", "/_trace", "");
    send("GET", "/bucket/before", "");
    // The connection's next request is read only after the GET has been recorded.
    JsonNode requests =
        JsonMapper.shared().readTree(send("DELETE", "/_trace", "").body()).get("requests");
    send("GET", "/bucket/before", "");

    assertThat(requests).hasSize(1);
    assertThat(requests.at("/0/method").asString()).isEqualTo("GET");
    assertThat(requests.at("/0/key").asString()).isEqualTo("before");
    assertThat(requests.at("/0/bytesOut").asInt()).isEqualTo(5);
    assertThat(send("DELETE", "/_trace", "").body()).contains("\"requests\":[]");
  }

  @Test
  void listsCommonPrefixesAndEscapesKeys() throws Exception {
    send("PUT", "/bucket/a/1", "");
    send("PUT", "/bucket/a/2", "");
    send("PUT", "/bucket/b%3C+%C3%A9", "");
    assertThat(send("GET", "/bucket?delimiter=/", "").body())
        .contains("<Prefix>a/</Prefix>", "<Key>b&lt;+é</Key>", "<KeyCount>2</KeyCount>");
    assertThat(send("GET", "/bucket?prefix=b&encoding-type=url", "").body())
        .contains("<Key>b%3C%2B%C3%A9</Key>");
  }

  @Test
  void decodesChunkedUploadsAndAnswersHead() throws Exception {
    String framed = "3\r\nabc\r\n2;chunk-signature=0\r\nde\r\n0\r\nx-amz-checksum-crc32:0\r\n\r\n";
    send("PUT", "/bucket/key", framed, "x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD");
    assertThat(send("GET", "/bucket/key", "", "Range", "bytes=-4").body()).isEqualTo("bcde");
    HttpResponse<String> head = send("HEAD", "/bucket/key", "");
    assertThat(head.headers().firstValue("Content-Length")).hasValue("5");
    assertThat(head.headers().firstValue("ETag")).hasValue("\"ab56b4d92b40713acc5af89985d4b786\"");
  }

  @Test
  void refusesWhatItDoesNotImplement() throws Exception {
    send("PUT", "/bucket/key", "body");
    assertThat(send("PUT", "/bucket/key?partNumber=1", "part").statusCode()).isEqualTo(501);
    assertThat(send("DELETE", "/bucket/key", "", "If-Match", "x").statusCode()).isEqualTo(501);
    assertThat(send("PUT", "/bucket/" + "k".repeat(1025), "").statusCode()).isEqualTo(400);
    assertThat(send("GET", "/bucket?max-keys=-1", "").statusCode()).isEqualTo(400);
    assertThat(send("GET", "/bucket/key", "").body()).isEqualTo("body");
  }

  @Test
  void injectsFaultsBeforeAnUpstream() throws Exception {
    try (Emulator proxy = Emulator.startWithUpstream(FREE_PORT, emulator.getEndpoint())) {
      endpoint = proxy.getEndpoint();
      assertThat(send("PUT", "/bucket/key", "body").statusCode()).isEqualTo(200);
      assertThat(send("HEAD", "/bucket/key", "").headers().firstValue("Content-Length"))
          .hasValue("4");
      assertThat(send("PUT", "/_faults", "{\"maxListKeys\":1}").statusCode()).isEqualTo(400);
      send("PUT", "/_faults", "{\"outage\":\"writes\"}");
      assertThat(send("DELETE", "/bucket/key", "").statusCode()).isEqualTo(503);
      assertThat(send("GET", "/bucket/key", "").body()).isEqualTo("body");
      emulator.setFaults("{\"outage\":\"reset\"}");
      assertThat(send("GET", "/bucket/key", "").statusCode()).isEqualTo(502);
    }
  }

  private HttpResponse<String> send(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(endpoint.resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
