package dev.tenure.node.probe;

import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.CheckResult.Status;
import dev.tenure.node.s3.BlockingBucket;
import dev.tenure.node.s3.S3Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checks that a node passes before it writes to the bucket. They run beside the rest of its
 * start-up. A store that gives no conclusive answer is neither accepted nor refused: the node
 * waits, as it would for its first lease.
 */
public final class StartupProbe implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupProbe.class);
  private static final int WRITER_COUNT = 4;
  private static final int SYNC_COUNT = 3;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(15);

  private final CompletableFuture<Optional<CheckResult>> failure = new CompletableFuture<>();
  private final BlockingBucket bucket;
  private volatile boolean closed;

  private StartupProbe(BlockingBucket bucket) {
    this.bucket = bucket;
  }

  /** Starts the checks and returns at once. {@code dataDirectory} must exist. */
  public static StartupProbe start(S3Store store, Path dataDirectory, boolean allowsTmpfs) {
    var bucket = new BlockingBucket(store, "probe", StoreProbe.getConnectionCount(WRITER_COUNT));
    var storeProbe = new StoreProbe(bucket, WRITER_COUNT, 1, REPORT_INTERVAL);
    var probe = new StartupProbe(bucket);
    Thread.ofPlatform()
        .name("startup-probe")
        .daemon()
        .uncaughtExceptionHandler((_, error) -> probe.failure.completeExceptionally(error))
        .start(() -> probe.run(storeProbe, dataDirectory, allowsTmpfs));
    return probe;
  }

  private void run(StoreProbe storeProbe, Path dataDirectory, boolean allowsTmpfs) {
    var libraryCheck = CompletableFuture.supplyAsync(NativeLibraryProbe::check);
    List<CheckResult> results = List.of(DiskProbe.check(dataDirectory, SYNC_COUNT, allowsTmpfs));
    results.forEach(StartupProbe::logWarning);
    while (findStatus(results, Status.FAIL).isEmpty() && !closed) {
      results = storeProbe.runRequiredChecks();
      if (results.stream().allMatch(CheckResult::isAcceptable)) {
        break;
      }
      findStatus(results, Status.UNKNOWN)
          .ifPresent(result -> LOGGER.warn("waiting for the bucket: {}", result.detail()));
    }
    Optional<CheckResult> unfit =
        findStatus(results, Status.FAIL)
            .or(() -> findStatus(List.of(libraryCheck.join()), Status.FAIL));
    if (unfit.isPresent()) {
      failure.complete(unfit);
    }
    // Without deletions, alarms are late and no shutdown completes.
    CheckResult deletion = storeProbe.deleteKeys();
    failure.complete(findStatus(List.of(deletion), Status.FAIL));
    if (!closed) {
      logWarning(deletion);
    }
  }

  private static Optional<CheckResult> findStatus(List<CheckResult> results, Status status) {
    return results.stream().filter(result -> result.status() == status).findFirst();
  }

  private static void logWarning(CheckResult result) {
    if (result.status() == Status.WARN || result.status() == Status.UNKNOWN) {
      LOGGER.warn("start-up check '{}': {}", result.check(), result.detail());
    }
  }

  /**
   * Blocks for as long as the bucket is unavailable.
   *
   * @throws OperatorException if the store or the disk is unfit, or if the probe was closed
   */
  public void waitUntilPassed() {
    Optional<CheckResult> result = failure.join();
    if (result.isPresent()) {
      throw new OperatorException(
          "start-up check '%s' failed: %s".formatted(result.get().check(), result.get().detail()));
    }
  }

  /** Checks again whether the store erases what is deleted, which its owner can change any time. */
  public CompletableFuture<CheckResult> checkErasure() {
    return new StoreProbe(bucket, 1, 1, REPORT_INTERVAL).startErasureCheck();
  }

  @Override
  public void close() {
    failure.complete(Optional.of(new CheckResult("store", Status.UNKNOWN, "the node is stopping")));
    closed = true;
  }
}
