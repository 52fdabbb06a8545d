package dev.tenure.cli.model;

import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Runs blocking code in virtual time. Each coroutine has a thread, but runs only inside an event of
 * the simulation, whose thread waits meanwhile. A seed therefore replays exactly.
 */
final class Coroutines implements AutoCloseable {
  /** Unwinds a coroutine whose command is killed, or whose simulation has ended. */
  static final class KilledException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final World world;
  private final Semaphore simulationPermit = new Semaphore(0);
  private final Set<Semaphore> livePermits = new LinkedHashSet<>();
  private Semaphore runningPermit;
  private Throwable failure;
  private boolean isClosed;

  Coroutines(World world) {
    this.world = world;
  }

  /** Starts {@code body} in a later event. The simulation's thread throws what it throws. */
  CompletableFuture<Void> start(Runnable body) {
    var permit = new Semaphore(0);
    var completion = new CompletableFuture<Void>();
    livePermits.add(permit);
    Thread.startVirtualThread(
        () -> {
          permit.acquireUninterruptibly();
          try {
            checkOpen();
            body.run();
            completion.complete(null);
          } catch (RuntimeException | Error e) {
            failure = e;
          } finally {
            livePermits.remove(permit);
            simulationPermit.release();
          }
        });
    world.schedule(0, () -> resume(permit));
    return completion;
  }

  /** Suspends the calling coroutine, and returns whether {@code result} is done. */
  boolean waitFor(CompletableFuture<?> result, Duration timeout) {
    checkOpen();
    if (!result.isDone()) {
      Semaphore permit = runningPermit;
      var isResumed = new AtomicBoolean();
      Runnable resumeOnce =
          () -> {
            if (!isResumed.getAndSet(true)) {
              resume(permit);
            }
          };
      Cancellable timer = world.schedule(timeout.toNanos(), resumeOnce);
      var _ = result.whenComplete((_, _) -> world.schedule(0, resumeOnce));
      simulationPermit.release();
      permit.acquireUninterruptibly();
      timer.cancel();
      checkOpen();
    }
    return result.isDone();
  }

  void sleep(Duration duration) {
    waitFor(new CompletableFuture<>(), duration);
  }

  void sleepBetween(double minMillis, double maxMillis) {
    sleep(Duration.ofNanos(world.drawNanos(minMillis, maxMillis)));
  }

  /** Polls {@code condition}, and throws a {@link Violation} after {@code timeout}. */
  void waitUntil(String description, BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = world.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (world.getNowNanos() > deadlineNanos) {
        throw new Violation("progress", "timeout after %s waiting until %s", timeout, description);
      }
      sleep(Duration.ofSeconds(1));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    List.copyOf(livePermits).forEach(this::resume);
  }

  private void resume(Semaphore permit) {
    runningPermit = permit;
    permit.release();
    simulationPermit.acquireUninterruptibly();
    if (failure != null && !isClosed) {
      throw failure instanceof AssertionError error ? error : new AssertionError(failure);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new KilledException();
    }
  }
}
