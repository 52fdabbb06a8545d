package dev.tenure.node.loop;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** The threads that all loops of a node share. */
record SharedThreads(
    ExecutorService backgroundPool, ExecutorService urgentPool, TurnWatchdog watchdog) {
  static SharedThreads start(Consumer<Throwable> onFatalError) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
    var watchdog = new TurnWatchdog();
    watchdog.start(onFatalError);
    return new SharedThreads(
        Executors.newFixedThreadPool(
            threadCount, ThreadClass.BACKGROUND.createFactory("tenure-background")),
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("tenure-urgent-", 1).daemon().factory()),
        watchdog);
  }

  void stop() {
    backgroundPool.shutdownNow();
    urgentPool.shutdownNow();
    watchdog.stop();
  }
}
