package dev.tenure.node.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tenure.core.port.Bucket.Page;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.CheckResult.Status;
import dev.tenure.node.s3.BlockingBucket;
import dev.tenure.node.s3.EmulatedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class StoreProbeTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(100);

  @TempDir Path directory;
  private EmulatedStore store;
  private BlockingBucket bucket;

  @BeforeEach
  void startStore() throws IOException {
    store = new EmulatedStore(directory.resolve("bucket"));
    bucket = new BlockingBucket(store.getStore(), "test", StoreProbe.getConnectionCount(4));
  }

  @AfterEach
  void stopStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'spurious409Rate': 0.3, 'spurious412Rate': 0.3, 'seed': 1}",
        "{'appliedThenFailedRate': 0.1, 'slowDownRate': 0.2, 'truncatedBodyRate': 0.2, 'seed': 1}",
        "{'conflictRuns': {'rate': 1, 'durationMillis': 100}}",
        "{'minKeyWriteIntervalMillis': 100}"
      })
  void passesACorrectStoreThroughFaultsAndLeavesNoKey(String faults) {
    store.setFaults(faults);
    var probedBucket =
        new BlockingBucket(
            store.getDefaultTimeoutStore(), "probe", StoreProbe.getConnectionCount(4));
    var probe = new StoreProbe(probedBucket, 4, 1, LONG_TIMEOUT);
    var results = new ArrayList<>(probe.runRequiredChecks());
    results.add(probe.runListingCheck());
    results.add(probe.runMissingKeyCheck());
    results.add(probe.deleteKeys());
    assertThat(results).hasSize(6).allMatch(result -> result.status() == Status.PASS);
    store.setFaults("{}");
    assertThat(((Page) bucket.list("", "")).entries()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {'preconditions': 'ignored'}                    | accepted 4 of 4 concurrent writes
          {'preconditions': 'racy'}                       | at most one may succeed
          {'accessDenied': true, 'operations': ['PUT']}   | is refused: HTTP 403 AccessDenied
          {'accessDenied': true, 'operations': ['LIST']}  | LIST is refused
          """)
  void failsAnUnfitStore(String faults, String expectedDetail) {
    store.setFaults(faults);
    assertThat(new StoreProbe(bucket, 4, 10, LONG_TIMEOUT).runRequiredChecks())
        .filteredOn(result -> result.status() == Status.FAIL)
        .anyMatch(result -> result.detail().contains(expectedDetail));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'outage': 'error'}",
        "{'outage': 'reset'}",
        "{'outage': 'writes'}",
        "{'spurious409Rate': 1}",
        "{'spurious412Rate': 1}"
      })
  void givesNoVerdictWithoutAnAnswer(String faults) {
    store.setFaults(faults);
    assertThat(new StoreProbe(bucket, 4, 1, Duration.ofMillis(200)).runRequiredChecks())
        .extracting(CheckResult::status)
        .containsOnly(Status.UNKNOWN);
  }

  @Test
  void doesNotTakeTruncatedAnswersForARefusal() {
    store.setFaults("{'truncatedBodyRate': 1}");
    assertThat(new StoreProbe(bucket, 4, 1, Duration.ofMillis(500)).deleteKeys().status())
        .isEqualTo(Status.UNKNOWN);
  }

  @Test
  void warnsAboutAStoreThatCreatesAMissingKey() {
    store.setFaults("{'missingKeyStatus': 200}");
    assertThat(new StoreProbe(bucket, 4, 1, LONG_TIMEOUT).runMissingKeyCheck().status())
        .isEqualTo(Status.WARN);
  }

  @Test
  void delaysStartupUntilAnOutageEnds() {
    store.setFaults("{'outage': 'error', 'latencyMillis': 10}");
    try (var probe = StartupProbe.start(store.getStore(), directory, true)) {
      var passed = CompletableFuture.runAsync(probe::waitUntilPassed);
      while (store.getRequestCount() < 60) {
        bucket.get("pacing");
      }
      assertThat(passed).isNotDone();
      store.setFaults("{}");
      passed.join();
    }
  }

  @Test
  void refusesStartupOnAStoreThatIgnoresPreconditions() {
    store.setFaults("{'preconditions': 'ignored', 'spurious409Rate': 0.5, 'seed': 1}");
    try (var probe = StartupProbe.start(store.getStore(), directory, true)) {
      assertThatExceptionOfType(OperatorException.class)
          .isThrownBy(probe::waitUntilPassed)
          .withMessageContaining("accepted");
    }
  }

  @Test
  void refusesStartupWithoutThePermissionToDelete() {
    store.setFaults("{'accessDenied': true, 'operations': ['DELETE']}");
    try (var probe = StartupProbe.start(store.getStore(), directory, true)) {
      assertThatExceptionOfType(OperatorException.class)
          .isThrownBy(probe::waitUntilPassed)
          .withMessageContaining("DELETE is refused: HTTP 403");
    }
  }

  @Test
  void checksADiskAndLeavesNoFile() throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    assertThat(DiskProbe.check(dataDirectory, 3, true).isAcceptable()).isTrue();
    assertThat(dataDirectory).isEmptyDirectory();
    Path file = Files.createFile(directory.resolve("file"));
    assertThat(DiskProbe.check(file, 3, true).status()).isEqualTo(Status.FAIL);
  }
}
