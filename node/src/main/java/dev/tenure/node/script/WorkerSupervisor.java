package dev.tenure.node.script;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Kills a worker that neither answers nor runs, and reports one that does not start again. A worker
 * that runs has its own watchdog, and may have a long backlog before a ping.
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

    /** Returns the CPU time of the current process, or zero for none. */
    Duration readCpuTime();

    /** Returns how many processes in a row have exited before the application had loaded. */
    int getFailedStartCount();

    /** Has no effect on a process that is still starting, which has its own timeout. */
    void killProcess(String reason);
  }

  private static final class Probe {
    CompletableFuture<?> ping = CompletableFuture.completedFuture(true);
    long waitedTickCount;
    Duration cpuTime = Duration.ZERO;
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
    if (worker.getFailedStartCount() >= MAX_FAILED_START_COUNT) {
      onUnusable.accept(
          "a worker has failed to start %d times in a row".formatted(MAX_FAILED_START_COUNT));
    }
    if (!probe.ping.isDone()) {
      Duration cpuTime = worker.readCpuTime();
      probe.waitedTickCount = cpuTime.equals(probe.cpuTime) ? probe.waitedTickCount + 1 : 0;
      probe.cpuTime = cpuTime;
      if (probe.waitedTickCount >= answerTimeout.dividedBy(TICK)) {
        probe.waitedTickCount = 0;
        worker.killProcess("it has not run for %d s".formatted(answerTimeout.toSeconds()));
      }
      return;
    }
    probe.waitedTickCount = 0;
    probe.ping = worker.sendPing();
  }
}
