package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.port.Bucket.Absent;
import dev.tenure.core.port.Bucket.Entry;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Bucket.Rejected;
import dev.tenure.core.port.Bucket.Stored;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each emulator fault, as the bucket port reports it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class S3BucketFaultTest {
  private static final byte[] BODY = {1, 2, 3, 4};

  private EmulatedStore store;
  private BlockingBucket bucket;

  @BeforeEach
  void startStore(@TempDir Path directory) throws IOException {
    store = new EmulatedStore(directory);
    bucket = new BlockingBucket(store.getStore(), "test", 1);
  }

  @AfterEach
  void stopStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {'outage': 'error'}                        | 503
          {'outage': 'writes'}                       | 503
          {'outage': 'reset'}                        | 0
          {'slowDownRate': 1}                        | 503
          {'accessDenied': true}                     | 403
          {'outage': 'error', 'nodes': ['node-1']}   | 503
          """)
  void reportsAFailureAfterOneAttemptAndRecovers(String faults, int expectedStatus) {
    store.setFaults(faults);
    assertThat(((Failure) bucket.put("key", null, BODY)).status()).isEqualTo(expectedStatus);
    assertThat(store.getRequestCount()).isOne();
    store.setFaults("{}");
    assertThat(bucket.put("key", null, BODY)).isInstanceOf(Stored.class);
  }

  @Test
  void reportsATimeoutAfterOneAttemptAndRecovers() {
    BlockingBucket defaultTimeoutBucket = openDefaultTimeoutBucket();
    store.setFaults("{'outage': 'hang'}");
    assertThat(((Failure) defaultTimeoutBucket.put("key", null, BODY)).status()).isZero();
    assertThat(store.getRequestCount()).as("the warm-up and one attempt").isEqualTo(2);
    store.setFaults("{}");
    assertThat(bucket.put("key", null, BODY)).isInstanceOf(Stored.class);
    assertThat(waitForBody(defaultTimeoutBucket, "key")).isEqualTo(BODY);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {'spurious409Rate': 1}         | 409
          {'spurious412Rate': 1}         | 412
          {'conflictRuns': {'rate': 1}}  | 409
          """)
  void reportsASpuriousRejection(String faults, int expectedStatus) {
    store.setFaults(faults);
    assertThat(bucket.put("key", null, BODY)).isEqualTo(new Rejected(expectedStatus));
    assertThat(bucket.get("key")).isEqualTo(new Absent());
  }

  @Test
  void doesNotRepeatAReadOnAConnectionThatWasReset() {
    bucket.get("key");
    store.setFaults("{'outage': 'reset'}");
    assertThat(bucket.get("key")).isInstanceOf(Failure.class);
    assertThat(store.getRequestCount()).isEqualTo(2);
  }

  @Test
  void neverReportsADeniedReadAsAbsent() {
    store.setFaults("{'accessDenied': true}");
    assertThat(bucket.get("key")).isInstanceOf(Failure.class);
  }

  @Test
  void appliesAWriteThatFailed() {
    BlockingBucket writer = openDefaultTimeoutBucket();
    store.setFaults("{'appliedThenFailedRate': 1, 'seed': 1}");
    for (int index = 0; index < 4; index++) {
      assertThat(writer.put("key" + index, null, BODY)).isNotInstanceOf(Stored.class);
      assertThat(waitForBody(bucket, "key" + index)).isEqualTo(BODY);
    }
  }

  @Test
  void appliesAWriteThatTimedOut() {
    BlockingBucket writer = openDefaultTimeoutBucket();
    store.setFaults("{'delayedApplyRate': 1, 'delayedApplyMillis': 2000}");
    assertThat(((Failure) writer.put("key", null, BODY)).reason()).contains("no progress");
    store.setFaults("{'latencyMillis': 20}");
    assertThat(waitForBody(bucket, "key")).isEqualTo(BODY);
  }

  @Test
  void raisesTheTimeoutUntilASlowStoreAnswersInTime() {
    BlockingBucket reader = openDefaultTimeoutBucket();
    assertThat(bucket.put("key", null, BODY)).isInstanceOf(Stored.class);
    store.setFaults("{'latencyMillis': 1800}");
    assertThat(waitForBody(reader, "key")).isEqualTo(BODY);
  }

  @Test
  void reportsEveryIncompleteBodyAsNoResponseRatherThanAsARefusal() {
    bucket.put("key", null, BODY);
    store.setFaults("{'truncatedBodyRate': 1}");
    assertThat(((Failure) bucket.get("key")).status()).isZero();
    assertThat(((Failure) bucket.list("", "")).status()).isZero();
    assertThat(((Failure) bucket.get("missing")).status()).isZero();
  }

  @Test
  void listsEveryKeyThroughShortAndEmptyPages() {
    List<String> expectedKeys = List.of("a", "b", "c", "d", "e", "f", "g");
    expectedKeys.forEach(key -> bucket.put(key, null, BODY));
    store.setFaults("{'maxListKeys': 2, 'emptyListPageRate': 0.7, 'seed': 1}");
    List<String> keys = new ArrayList<>();
    for (boolean truncated = true; truncated; ) {
      var page = (Page) bucket.list("", keys.isEmpty() ? "" : keys.getLast());
      assertThat(page.entries()).hasSizeBetween(1, 2);
      page.entries().stream().map(Entry::key).forEach(keys::add);
      truncated = page.truncated();
    }
    assertThat(keys).isEqualTo(expectedKeys);
  }

  @Test
  void abortsAnUploadThatTheServerDoesNotRead() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var stalledStore =
            new S3Store(
                S3Config.createWithKey(
                    "s3://bucket",
                    URI.create("http://127.0.0.1:" + server.getLocalPort()),
                    "a",
                    "b"),
                "test")) {
      var result = new BlockingBucket(stalledStore, "test", 1).put("key", null, new byte[16 << 20]);
      assertThat(((Failure) result).reason()).contains("no progress");
    }
  }

  /** The first request loads the SDK, which would otherwise count against the timeout. */
  private BlockingBucket openDefaultTimeoutBucket() {
    assertThat(bucket.put("warm-up", null, BODY)).isInstanceOf(Stored.class);
    return new BlockingBucket(store.getDefaultTimeoutStore(), "test", 1);
  }

  private static byte[] waitForBody(BlockingBucket reader, String key) {
    while (!(reader.get(key) instanceof Found found)) {
      Thread.onSpinWait();
    }
    return found.body();
  }
}
