package dev.tenure.cli.common;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.s3.S3Config;
import dev.tenure.node.s3.S3Store;
import dev.tenure.wire.ByteWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/** The environment of a command that runs as a process. Thread: any. */
final class SystemEnvironment implements CommandEnvironment {
  static final CommandEnvironment INSTANCE = new SystemEnvironment();

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final SecureRandom random = new SecureRandom();

  @Override
  public StoreConnection openStore(S3Config config) {
    loadCodecsInBackground();
    var store = new S3Store(config, "cli");
    CoreLoop loop = CoreLoop.start("cli");
    Bucket bucket = store.openBucket("cli", MAX_CONCURRENT_REQUESTS, loop);
    return new StoreConnection(
        loop,
        new UploadLimiter(bucket, loop::getMonotonicNanos),
        store.getClock()::getWallMillis,
        store.getReplicaDetector()::isReplica,
        () -> {
          store.close();
          loop.close();
        });
  }

  @Override
  public AdminResponse sendAdminRequest(HttpRequest request, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .build();
    try {
      // HttpRequest's own timeout ends with the response headers, and leaves the body unbounded.
      HttpResponse<String> response =
          waitFor(client.sendAsync(request, HttpResponse.BodyHandlers.ofString()), timeout);
      return new AdminResponse(response.statusCode(), response.body());
    } finally {
      client.shutdownNow();
    }
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void startTask(Runnable task) {
    Thread.startVirtualThread(task);
  }

  @Override
  public <T> T waitFor(CompletableFuture<T> result, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw new OperatorException("the command was interrupted", e);
    }
  }

  /** Their first use takes as long as that of the S3 client, and would otherwise follow it. */
  private static void loadCodecsInBackground() {
    var envelope = new Envelope("sample", "TNXX", 0);
    Thread.ofPlatform()
        .daemon()
        .start(() -> ClusterIdentity.decode(Json.encode(new ClusterIdentity(new UUID(0, 0), 1))));
    Thread.ofPlatform().daemon().start(() -> envelope.unwrap("", envelope.wrap(new ByteWriter())));
  }
}
