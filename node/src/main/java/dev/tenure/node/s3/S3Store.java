package dev.tenure.node.s3;

import dev.tenure.node.clock.StoreClock;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.SdkAdvancedClientOption;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Opens connection pools to one bucket, and enforces their progress timeouts.
 *
 * <p>Thread: safe for any thread. One watchdog thread serves all pools.
 */
public final class S3Store implements AutoCloseable {
  private static final long WATCHDOG_PERIOD_MILLIS = 100;

  /** Shorter than the roughly 20 s after which Amazon S3 closes an idle connection. */
  private static final Duration CONNECTION_IDLE_TIMEOUT = Duration.ofSeconds(15);

  /** Bounds how long a pool keeps using addresses that DNS no longer returns. */
  private static final Duration CONNECTION_LIFETIME = Duration.ofMinutes(5);

  private final S3Config config;
  private final String clientName;
  private final StoreClock clock = new StoreClock();
  private final ReplicaDetector replicaDetector = new ReplicaDetector();
  private final AwsIdentity identity;
  private final ProxyConfiguration proxy;
  private final List<S3Bucket> buckets = new CopyOnWriteArrayList<>();
  private final List<SdkHttpClient> httpClients = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService watchdog;

  /**
   * Selects credentials and region. {@code clientName}, such as the node's name, is sent in the
   * User-Agent header, for access logs and the emulator's node filter.
   *
   * @throws IllegalArgumentException if there are no credentials or there is no region
   */
  public S3Store(S3Config config, String clientName) {
    this.config = config;
    this.clientName = clientName.replaceAll("[^\\w.-]", "_");
    identity = AwsIdentity.resolve(config);
    URI target =
        Objects.requireNonNullElseGet(
            config.endpoint(), () -> AwsIdentity.getServiceUrl("s3", identity.region()));
    proxy = new ProxyVariables(System.getenv()).createConfiguration(target);
    watchdog =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("s3-watchdog").daemon().factory());
    var _ =
        watchdog.scheduleWithFixedDelay(
            () -> buckets.forEach(S3Bucket::expireOverdueAttempts),
            WATCHDOG_PERIOD_MILLIS,
            WATCHDOG_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Opens a pool and returns at once; the SDK loads in the background. {@code maxConnections} must
   * cover the caller's calls in flight. {@code callbackExecutor} must queue its tasks.
   */
  public S3Bucket openBucket(String poolName, int maxConnections, Executor callbackExecutor) {
    var bucket =
        new S3Bucket(
            poolName,
            maxConnections,
            () -> new S3Requests(createClient(maxConnections), config.url(), new AtomicBoolean()),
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

  private S3Client createClient(int maxConnections) {
    SdkHttpClient httpClient =
        Apache5HttpClient.builder()
            .maxConnections(maxConnections + S3Bucket.PROBE_CONNECTION_COUNT)
            .connectionTimeout(config.progressTimeout())
            .connectionMaxIdleTime(CONNECTION_IDLE_TIMEOUT)
            .connectionTimeToLive(CONNECTION_LIFETIME)
            .expectContinueEnabled(false)
            .tcpKeepAlive(true)
            .proxyConfiguration(proxy)
            .build();
    httpClients.add(httpClient);
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(new AbortingHttpClient(httpClient))
            .credentialsProvider(identity.credentials())
            .region(identity.region())
            // The mode AUTO, which a profile can select, queries the instance metadata service.
            .defaultsMode(DefaultsMode.STANDARD)
            // Stored objects carry their own checksums, and several stores refuse the SDK's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(
                s3 ->
                    s3.chunkedEncodingEnabled(false)
                        .expectContinueEnabled(false)
                        .pathStyleAccessEnabled(config.endpoint() != null))
            .overrideConfiguration(
                override ->
                    override
                        // A hidden retry can turn a write that succeeded into a 412 (R4).
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(clock)
                        .addExecutionInterceptor(replicaDetector)
                        .putAdvancedOption(
                            SdkAdvancedClientOption.USER_AGENT_SUFFIX, "tenure/" + clientName));
    if (config.endpoint() != null) {
      builder.endpointOverride(config.endpoint());
    }
    if (config.unquotedEtags()) {
      builder.overrideConfiguration(
          builder.overrideConfiguration().toBuilder()
              .addExecutionInterceptor(new EtagUnquoter())
              .build());
    }
    return builder.build();
  }

  private static final class EtagUnquoter implements ExecutionInterceptor {
    @Override
    public SdkRequest modifyRequest(Context.ModifyRequest context, ExecutionAttributes attributes) {
      return context.request() instanceof PutObjectRequest put && put.ifMatch() != null
          ? put.toBuilder().ifMatch(put.ifMatch().replace("\"", "")).build()
          : context.request();
    }
  }

  /** Fails the calls in flight and closes every pool. */
  @Override
  public void close() {
    watchdog.shutdownNow();
    buckets.forEach(S3Bucket::close);
    httpClients.forEach(SdkHttpClient::close);
  }
}
