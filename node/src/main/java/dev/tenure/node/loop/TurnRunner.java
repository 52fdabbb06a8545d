package dev.tenure.node.loop;

import dev.tenure.core.port.Turn;
import dev.tenure.node.app.HeapGuard;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs turns: inline on the loop thread, or on a pool if they are known to be slow. A turn that
 * overruns inline keeps its thread, and the loop moves to a new one.
 *
 * <p>Invariant: {@link Turn#handleDetached} precedes {@link Turn#complete}, and both run on the
 * loop. The queues hold at most one turn per object.
 *
 * <p>Thread: the loop thread. A thread that lost the loop touches no mutable field.
 */
final class TurnRunner {
  /** After this much time in turns, the loop sends its output and polls its sockets. */
  private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int TURNS_PER_CLOCK_READ = 8;

  private final Queue<Turn> inlineTurns = new ArrayDeque<>();
  private final Queue<Turn> slowTurns = new ArrayDeque<>();
  private final Executor loop;
  private final Consumer<Throwable> onFatalError;
  private final TurnMonitor monitor;
  private final ExecutorService pool;
  private final int maxPoolTurnCount;
  private @Nullable Turn runningTurn;

  private int poolTurnCount;
  private int offLoopTurnCount;
  private long detachedTurnTotal;

  TurnRunner(
      String name,
      Executor loop,
      TurnMonitor monitor,
      Consumer<Throwable> onFatalError,
      int maxPoolTurnCount) {
    this.maxPoolTurnCount = maxPoolTurnCount;
    this.loop = loop;
    this.onFatalError = onFatalError;
    this.monitor = monitor;
    pool =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name(name + "-slow-turn-", 1).daemon().factory());
  }

  void stop() {

    pool.shutdownNow();
  }

  void submitTurn(Turn turn) {
    inlineTurns.add(turn);
  }

  boolean hasTurns() {
    return !inlineTurns.isEmpty();
  }

  /** Runs one batch. Returns false if the calling thread lost the loop, and has to exit. */
  boolean runTurns() {
    long startNanos = System.nanoTime();
    int count = 0;
    for (Turn turn; (turn = inlineTurns.poll()) != null; ) {
      if (turn.isSlow()) {
        slowTurns.add(turn);
        startSlowTurns();
      } else if (!runInline(turn)) {
        return false;
      }
      if (++count % TURNS_PER_CLOCK_READ == 0 && System.nanoTime() - startNanos > BATCH_NANOS) {
        break;
      }
    }
    return true;
  }

  private boolean runInline(Turn turn) {
    runningTurn = turn;
    long token = monitor.beginTurn();
    turn.run();
    if (!monitor.endTurn(token)) {
      Thread thread = Thread.currentThread();
      loop.execute(() -> completeDetachedTurn(turn, thread));
      return false;
    }
    // Application code may have set the flag, which would make a selector return at once forever.
    Thread.interrupted();
    runningTurn = null;
    turn.complete();
    return true;
  }

  /** The first call of a thread that takes over the loop from {@code previousOwner}. */
  void detachRunningTurn(Thread previousOwner) {
    Turn turn = Objects.requireNonNull(runningTurn);
    runningTurn = null;
    offLoopTurnCount++;
    detachedTurnTotal++;
    HeapGuard.watchThread(previousOwner);
    turn.handleDetached(previousOwner::interrupt);
  }

  private void completeDetachedTurn(Turn turn, Thread thread) {
    HeapGuard.unwatchThread(thread);
    completeOffLoopTurn(turn);
  }

  private void startSlowTurns() {
    while (poolTurnCount < maxPoolTurnCount && !slowTurns.isEmpty()) {
      Turn turn = slowTurns.remove();
      poolTurnCount++;
      offLoopTurnCount++;
      var interrupter = new ThreadInterrupter();
      turn.handleDetached(interrupter::interrupt);
      pool.execute(() -> runOnPool(turn, interrupter));
    }
  }

  private void runOnPool(Turn turn, ThreadInterrupter interrupter) {
    interrupter.setTarget(Thread.currentThread());
    HeapGuard.watchThread(Thread.currentThread());
    long startNanos = System.nanoTime();
    try {
      turn.run();
    } catch (Throwable e) {
      onFatalError.accept(e);
      return;
    } finally {
      HeapGuard.unwatchThread(Thread.currentThread());
      interrupter.setTarget(null);
    }
    long runNanos = System.nanoTime() - startNanos;
    loop.execute(
        () -> {
          turn.recordRunNanos(runNanos);
          poolTurnCount--;
          completeOffLoopTurn(turn);
          startSlowTurns();
        });
  }

  private void completeOffLoopTurn(Turn turn) {
    offLoopTurnCount--;
    turn.complete();
  }

  int getOffLoopTurnCount() {
    return offLoopTurnCount;
  }

  long getDetachedTurnTotal() {
    return detachedTurnTotal;
  }

  /** Interrupts a pool thread only while it runs one particular turn. */
  private static final class ThreadInterrupter {
    private @Nullable Thread target;
    private boolean requested;

    synchronized void setTarget(@Nullable Thread thread) {
      target = thread;
      if (requested) {
        interrupt();
      }
    }

    synchronized void interrupt() {
      requested = true;
      if (target != null) {
        target.interrupt();
      }
    }
  }
}
