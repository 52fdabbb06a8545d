package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking tasks on virtual threads, a bounded number at a time. The first exception stops
 * further submissions, and is thrown to the submitting thread.
 *
 * <p>Thread: one thread submits and closes.
 */
public final class Workers implements AutoCloseable {
  private final CommandEnvironment environment = CommandEnvironment.getCurrent();
  private final Semaphore permits = new Semaphore(BucketSession.MAX_CONCURRENT_REQUESTS);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  public static <T> void runAll(Iterable<T> items, Consumer<T> task) {
    try (var workers = new Workers()) {
      items.forEach(item -> workers.submit(() -> task.accept(item)));
    }
  }

  public void submit(Runnable task) {
    permits.acquireUninterruptibly();
    if (failure.get() != null) {
      permits.release();
      throwFailure();
    }
    environment.startTask(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          } finally {
            permits.release();
          }
        });
  }

  /** Waits for all tasks. */
  @Override
  public void close() {
    permits.acquireUninterruptibly(BucketSession.MAX_CONCURRENT_REQUESTS);
    permits.release(BucketSession.MAX_CONCURRENT_REQUESTS);
    throwFailure();
  }

  private void throwFailure() {
    switch (failure.getAndSet(null)) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Throwable error -> throw new IllegalStateException("a task failed", error);
    }
  }
}
