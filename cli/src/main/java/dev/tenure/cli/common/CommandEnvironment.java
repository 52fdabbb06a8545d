package dev.tenure.cli.common;

import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.node.s3.S3Config;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The clocks, randomness, threads and connections of the operator's commands. A simulation binds
 * {@link #CURRENT} to its own, and so runs the commands unchanged in virtual time.
 */
public interface CommandEnvironment {
  int MAX_CONCURRENT_REQUESTS = 256;

  ScopedValue<CommandEnvironment> CURRENT = ScopedValue.newInstance();

  /** A connection to a prefix. The callbacks of {@code bucket} run on {@code loop}. */
  record StoreConnection(
      Scheduler loop,
      Bucket bucket,
      LongSupplier storeClock,
      BooleanSupplier isReplica,
      Runnable closer) {}

  record AdminResponse(int statusCode, String body) {}

  static CommandEnvironment getCurrent() {
    return CURRENT.orElse(SystemEnvironment.INSTANCE);
  }

  StoreConnection openStore(S3Config config);

  AdminResponse sendAdminRequest(HttpRequest request, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException;

  long getWallMillis();

  long getMonotonicNanos();

  RandomGenerator getRandom();

  default UUID createUuid() {
    return RandomIds.createId(getRandom());
  }

  /** Runs a blocking task, on another thread or before this call returns. */
  void startTask(Runnable task);

  <T> T waitFor(CompletableFuture<T> result, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException;

  void sleep(Duration duration);
}
