package dev.tenure.node.s3;

import dev.tenure.node.clock.StoreClock;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Opens connection pools to one bucket, and enforces their progress timeouts.
 *
 * <p>Thread: safe for any thread. One watchdog thread serves all pools.
 */
public final class S3Store implements AutoCloseable {
  private static final long WATCHDOG_PERIOD_MILLIS = 100;

  private final S3Config config;
  private final StoreClock clock = new StoreClock();
  private final ReplicaDetector replicaDetector = new ReplicaDetector();
  private final CompletableFuture<S3Endpoint> endpoint;
  private final List<S3Bucket> buckets = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService watchdog;

  /**
   * Selects credentials and region. {@code clientName}, such as the node's name, is sent in the
   * User-Agent header, for access logs and the emulator's node filter.
   *
   * @throws IllegalArgumentException if there are no credentials or there is no region
   */
  public S3Store(S3Config config, String clientName) {
    this.config = config;
    String userAgent = "tenure/" + clientName.replaceAll("[^\\w.-]", "_");
    AwsIdentity identity = AwsIdentity.resolve(config);
    URI target =
        Objects.requireNonNullElseGet(
            config.endpoint(), () -> AwsIdentity.getServiceUrl("s3", identity.region()));
    Function<URI, ProxyConfiguration> selectProxy =
        new ProxyVariables(System.getenv()).createSelector(target);
    watchdog =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("s3-watchdog").daemon().factory());
    endpoint =
        CompletableFuture.supplyAsync(
            () -> new S3Endpoint(config, identity, selectProxy, clock, userAgent), watchdog);
    var _ =
        watchdog.scheduleWithFixedDelay(
            () -> buckets.forEach(S3Bucket::expireOverdueAttempts),
            WATCHDOG_PERIOD_MILLIS,
            WATCHDOG_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Opens a pool and returns at once; its classes load in the background. {@code maxConnections}
   * must cover the caller's calls in flight. {@code callbackExecutor} must queue its tasks.
   */
  public S3Bucket openBucket(String poolName, int maxConnections, Executor callbackExecutor) {
    var bucket =
        new S3Bucket(
            poolName,
            maxConnections,
            workers -> createRequests(poolName, workers),
            config.progressTimeout(),
            callbackExecutor);
    buckets.add(bucket);
    return bucket;
  }

  public StoreClock getClock() {
    return clock;
  }

  public ReplicaDetector getReplicaDetector() {
    return replicaDetector;
  }

  private S3Requests createRequests(String poolName, Executor workers) {
    S3Endpoint target = endpoint.join();
    var pool =
        new HttpPool("s3-io-" + poolName, target.getRoute(), config.progressTimeout(), workers);
    return new S3Requests(
        new S3Client(target, pool, clock), config, replicaDetector, new AtomicBoolean());
  }

  /** Fails the calls in flight and closes every pool. */
  @Override
  public void close() {
    watchdog.shutdownNow();
    buckets.forEach(S3Bucket::close);
  }
}
