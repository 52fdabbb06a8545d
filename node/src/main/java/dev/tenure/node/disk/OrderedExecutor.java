package dev.tenure.node.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs a disk's operations one at a time, in order: on its own thread, or on the caller's loop if
 * no other is pending.
 *
 * <p>Thread: any.
 */
final class OrderedExecutor implements Executor, AutoCloseable {
  private final ExecutorService thread;
  private final Semaphore permit = new Semaphore(1);
  private final AtomicInteger queuedCount = new AtomicInteger();

  OrderedExecutor(ExecutorService thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable operation) {
    queuedCount.incrementAndGet();
    thread.execute(
        () -> {
          permit.acquireUninterruptibly();
          queuedCount.decrementAndGet();
          runAndRelease(operation);
        });
  }

  /** Passes {@code operation} to {@code runner} if that keeps the order, and else to the thread. */
  void executeInline(Runnable operation, Consumer<Runnable> runner) {
    if (queuedCount.get() == 0 && permit.tryAcquire()) {
      runner.accept(() -> runAndRelease(operation));
    } else {
      execute(operation);
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void runAndRelease(Runnable operation) {
    try {
      operation.run();
    } finally {
      permit.release();
    }
  }
}
