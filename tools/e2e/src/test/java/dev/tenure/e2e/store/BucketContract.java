package dev.tenure.e2e.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.port.Bucket.Absent;
import dev.tenure.core.port.Bucket.Deleted;
import dev.tenure.core.port.Bucket.Entry;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Bucket.PutResult;
import dev.tenure.core.port.Bucket.Rejected;
import dev.tenure.core.port.Bucket.Stored;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.node.s3.BlockingBucket;
import dev.tenure.node.s3.S3Config;
import dev.tenure.node.s3.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Amazon S3 documents, seen through the bucket port. A subclass states where it differs. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BucketContract {
  private static final int WRITER_COUNT = 16;

  record Server(URI endpoint, AutoCloseable process) {}

  private Server server;
  private S3Store store;
  BlockingBucket bucket;

  abstract Server startServer(Path directory);

  @BeforeAll
  void openBucket(@TempDir Path directory) {
    server = startServer(directory);
    S3Config config =
        S3Config.createWithKey(
            LocalCluster.BUCKET_URL,
            server.endpoint(),
            ClusterOptions.ACCESS_KEY_ID,
            ClusterOptions.SECRET_ACCESS_KEY);
    // The contract is about answers, so a slow machine must not turn one into a timeout.
    store = new S3Store(config.withProgressTimeout(Duration.ofSeconds(60)), "contract");
    bucket = openPool();
  }

  @AfterAll
  void stopServer() throws Exception {
    if (server != null) {
      store.close();
      server.process().close();
    }
  }

  @Test
  void createsAKeyOnce() {
    assertThat(bucket.get("create")).isEqualTo(new Absent());
    String etag = put("create", null, "first");
    assertThat(bucket.put("create", null, new byte[1])).isEqualTo(new Rejected(412));
    assertThat(bucket.get("create"))
        .usingRecursiveComparison()
        .isEqualTo(createFound("first", etag));
  }

  @Test
  void replacesOnlyTheExpectedVersion() {
    String firstEtag = put("swap", null, "first");
    String secondEtag = put("swap", firstEtag, "second");
    assertThat(bucket.put("swap", firstEtag, new byte[1])).isEqualTo(new Rejected(412));
    assertThat(bucket.get("swap"))
        .usingRecursiveComparison()
        .isEqualTo(createFound("second", secondEtag));
  }

  @Test
  void givesEqualBodiesEqualEtags() {
    String etag = put("repeat", null, "abcde");
    assertThat(etag).isEqualTo("\"ab56b4d92b40713acc5af89985d4b786\"");
    assertThat(put("repeat", put("repeat", etag, "other"), "abcde")).isEqualTo(etag);
  }

  @Test
  void answersIfMatchOnAMissingKey() {
    assertThat(bucket.put("missing", "\"0\"", new byte[1])).isEqualTo(new Rejected(404));
    assertThat(bucket.get("missing")).isEqualTo(new Absent());
  }

  @Test
  void allowsACreateAfterADelete() {
    put("delete", null, "first");
    assertThat(bucket.delete("delete")).isEqualTo(new Deleted());
    assertThat(bucket.delete("delete")).isEqualTo(new Deleted());
    assertThat(bucket.get("delete")).isEqualTo(new Absent());
    put("delete", null, "second");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 10, 0123456789",
    "0, 1, 0",
    "3, 4, 3456",
    "9, 1, 9",
    "7, 99, 789",
    "10, 1, ''",
    "99, 5, ''"
  })
  void readsARangeUpToTheEndOfTheBody(long offset, int length, String expected) {
    String key = "range-" + offset + "-" + length;
    assertThat(bucket.getRange(key, offset, length)).isEqualTo(new Absent());
    put(key, null, "0123456789");
    assertThat(bucket.getRange(key, offset, length))
        .isInstanceOfSatisfying(
            Found.class, found -> assertThat(found.body()).asString(UTF_8).isEqualTo(expected));
  }

  @Test
  void readsSmallAndLargeBodies() {
    for (int size : List.of(100, 5 << 20)) {
      byte[] body = new byte[size];
      new Random(size).nextBytes(body);
      String key = "body-" + size;
      bucket.put(key, null, body);
      assertThat(((Found) bucket.get(key)).body()).isEqualTo(body);
    }
  }

  @Test
  void listsInKeyOrderAThousandAtATime() {
    List<String> keys = IntStream.range(0, 1005).mapToObj("list/%04d"::formatted).toList();
    try (var executor = Executors.newFixedThreadPool(4)) {
      keys.forEach(key -> executor.execute(() -> put(key, null, "abc")));
    }
    put("list0", null, "outside the prefix");
    var first = (Page) bucket.list("list/", "");
    assertThat(first.truncated()).isTrue();
    assertThat(first.entries()).extracting(Entry::key).isEqualTo(keys.subList(0, 1000));
    assertThat(first.entries()).extracting(Entry::size).containsOnly(3L);
    var second = (Page) bucket.list("list/", first.entries().getLast().key());
    assertThat(second.truncated()).isFalse();
    assertThat(second.entries()).extracting(Entry::key).isEqualTo(keys.subList(1000, 1005));
    assertThat(bucket.list("none/", "")).isEqualTo(new Page(List.of(), false));
  }

  @Test
  void keepsPunctuationInKeys() {
    String key = "text/a+b c&d=e%20f:1,[x]~";
    put(key, null, "");
    assertThat(((Page) bucket.list("text/", "")).entries())
        .extracting(Entry::key)
        .containsExactly(key);
    assertThat(((Found) bucket.get(key)).body()).isEmpty();
  }

  @Test
  void letsOneOfConcurrentWritersWin() {
    String etag = null;
    for (int round = 0; round < 20; round++) {
      String key = "race/" + round / 2;
      String bodyPrefix = round + "-";
      List<byte[]> bodies =
          IntStream.range(0, WRITER_COUNT).mapToObj(i -> (bodyPrefix + i).getBytes(UTF_8)).toList();
      List<PutResult> results = bucket.putConcurrently(key, round % 2 == 0 ? null : etag, bodies);
      assertThat(results).filteredOn(Stored.class::isInstance).hasSize(1);
      assertThat(results).filteredOn(Rejected.class::isInstance).hasSize(WRITER_COUNT - 1);
      var stored = (Found) bucket.get(key);
      etag = stored.etag();
      assertThat(stored.body()).isEqualTo(bodies.get(results.indexOf(new Stored(etag))));
    }
  }

  BlockingBucket openPool() {
    return new BlockingBucket(store, "contract", WRITER_COUNT);
  }

  private String put(String key, String expectedEtag, String body) {
    PutResult result = bucket.put(key, expectedEtag, body.getBytes(UTF_8));
    assertThat(result).isInstanceOf(Stored.class);
    return ((Stored) result).etag();
  }

  private static Found createFound(String body, String etag) {
    return new Found(body.getBytes(UTF_8), etag);
  }
}
