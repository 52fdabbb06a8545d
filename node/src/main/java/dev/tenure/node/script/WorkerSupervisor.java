package dev.tenure.node.script;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Kills a worker that answers nothing, which its own watchdog cannot do if the whole process is
 * stopped, and reports one that does not start again.
 *
 * <p>Invariant: time is counted in ticks, so that a pause of the node ends no worker. Thread: one.
 */
final class WorkerSupervisor {
  static final Duration TICK = Duration.ofSeconds(1);

  /** Beyond the handler timeout, after which the worker's watchdog names the guilty object. */
  private static final Duration ANSWER_MARGIN = Duration.ofSeconds(20);

  private static final int MAX_FAILED_START_COUNT = 20;

  /** What is supervised. Thread: any. */
  interface Worker {
    /** Completes with the process's next answer, or fails if it exits first. */
    CompletableFuture<?> sendPing();

    /** Has no effect on a process that is still starting, which has its own timeout. */
    void killProcess(String reason);
  }

  private static final class Probe {
    CompletableFuture<?> ping = CompletableFuture.completedFuture(true);
    long waitedTickCount;
    int failureCount;
  }

  private final Duration answerTimeout;
  private final Consumer<String> onUnusable;
  private final Map<Worker, Probe> probes = new HashMap<>();

  WorkerSupervisor(Duration handlerTimeout, Consumer<String> onUnusable) {
    this.answerTimeout = handlerTimeout.plus(ANSWER_MARGIN);
    this.onUnusable = onUnusable;
  }

  /** {@code workers} are those of the deployed versions. */
  void tick(List<? extends Worker> workers) {
    // A worker of a replaced version ends only once it has no call.
    probes.forEach((worker, probe) -> cancelUnlessListed(worker, probe, workers));
    probes.keySet().retainAll(workers);
    workers.forEach(
        worker -> checkWorker(worker, probes.computeIfAbsent(worker, _ -> new Probe())));
  }

  private static void cancelUnlessListed(
      Worker worker, Probe probe, List<? extends Worker> listed) {
    if (!listed.contains(worker)) {
      probe.ping.cancel(false);
    }
  }

  private void checkWorker(Worker worker, Probe probe) {
    if (!probe.ping.isDone()) {
      if (++probe.waitedTickCount >= answerTimeout.dividedBy(TICK)) {
        probe.waitedTickCount = 0;
        worker.killProcess("it has not answered for %d s".formatted(answerTimeout.toSeconds()));
      }
      return;
    }
    probe.failureCount = probe.ping.isCompletedExceptionally() ? probe.failureCount + 1 : 0;
    if (probe.failureCount == MAX_FAILED_START_COUNT) {
      onUnusable.accept(
          "the application has failed %d times in a row without an answer: %s"
              .formatted(probe.failureCount, probe.ping.exceptionNow().getMessage()));
    }
    probe.waitedTickCount = 0;
    probe.ping = worker.sendPing();
  }
}
