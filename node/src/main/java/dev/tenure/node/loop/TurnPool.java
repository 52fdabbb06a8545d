package dev.tenure.node.loop;

import dev.tenure.core.port.Turn;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs every turn on worker threads that share one queue. The loop wakes workers once for each
 * batch, and replaces a worker whose turn blocks.
 *
 * <p>Thread: the loop thread, except for {@link #runJobs}.
 */
final class TurnPool {
  /** An experiment, off (0) until it is measured; see journal/handler-threads.md. */
  static final int WORKER_COUNT = Integer.getInteger("tenure.experiment.turnThreads", 0);

  private static final int TURNS_PER_WORKER = 16;
  private static final long SAMPLE_INTERVAL_MILLIS = 2;
  private static final int SAMPLES_UNTIL_DETACH = 3;

  private static final class Job {
    final Turn turn;
    final TurnRunner.ThreadInterrupter interrupter = new TurnRunner.ThreadInterrupter();
    volatile boolean running;
    int sampleCount;
    boolean completed;

    Job(Turn turn) {
      this.turn = turn;
    }
  }

  private final Queue<Job> readyJobs = new ConcurrentLinkedQueue<>();
  private final Queue<Job> watchedJobs = new ArrayDeque<>();
  private final AtomicInteger activeWorkerCount = new AtomicInteger();
  private final EventLoop loop;
  private final Consumer<Throwable> onFatalError;
  private final ExecutorService threads;
  private int pendingCount;
  private int blockedCount;
  private boolean sampling;

  TurnPool(String name, EventLoop loop, Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.onFatalError = onFatalError;
    threads =
        Executors.newCachedThreadPool(ThreadClass.LATENCY_CRITICAL.createFactory(name + "-turn"));
  }

  void addTurn(Turn turn) {
    var job = new Job(turn);
    pendingCount++;
    watchedJobs.add(job);
    readyJobs.add(job);
  }

  void wakeWorkers() {
    int expectedCount =
        Math.min(WORKER_COUNT, Math.ceilDiv(pendingCount - blockedCount, TURNS_PER_WORKER));
    for (int count = activeWorkerCount.get() - blockedCount;
        count < expectedCount && !readyJobs.isEmpty();
        count++) {
      activeWorkerCount.incrementAndGet();
      threads.execute(this::runJobs);
    }
    if (!sampling && !watchedJobs.isEmpty()) {
      sampling = true;
      var _ = loop.schedule(this::sampleJobs, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void stop() {
    threads.shutdownNow();
  }

  private void runJobs() {
    try {
      while (true) {
        for (Job job; (job = readyJobs.poll()) != null; ) {
          runJob(job);
        }
        // The loop may have added a job while it still counted this worker as active.
        activeWorkerCount.decrementAndGet();
        if (readyJobs.isEmpty()) {
          return;
        }
        activeWorkerCount.incrementAndGet();
      }
    } catch (Throwable e) {
      onFatalError.accept(e);
    }
  }

  private void runJob(Job job) {
    job.interrupter.setTarget(Thread.currentThread());
    job.running = true;
    job.turn.run();
    job.running = false;
    job.interrupter.setTarget(null);
    Thread.interrupted();
    loop.execute(() -> completeJob(job));
  }

  private void completeJob(Job job) {
    pendingCount--;
    job.completed = true;
    if (job.sampleCount == SAMPLES_UNTIL_DETACH) {
      blockedCount--;
    }
    job.turn.complete();
  }

  private void sampleJobs() {
    sampling = false;
    for (int count = watchedJobs.size(); count > 0; count--) {
      Job job = watchedJobs.remove();
      if (job.running && ++job.sampleCount == SAMPLES_UNTIL_DETACH) {
        blockedCount++;
        job.turn.handleDetached(job.interrupter::interrupt);
      } else if (!job.completed) {
        watchedJobs.add(job);
      }
    }
    wakeWorkers();
  }
}
