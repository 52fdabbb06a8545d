package dev.tenure.cli.node;

import dev.tenure.node.loop.ThreadClass;
import dev.tenure.simulation.fleet.FailoverRehearsal;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link FailoverRehearsal} beside a node's start. Later, it would invalidate the code that
 * has been compiled for the real load.
 *
 * <p>Thread: a background thread of its own, which logs nothing for the simulated nodes.
 */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** A smaller node needs its processors and its heap for the start. */
  private static final int MIN_PROCESSOR_COUNT = 4;

  private static final long MIN_HEAP_BYTES = 1L << 30;

  private WarmUp() {}

  static void startIfAffordable() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.availableProcessors() >= MIN_PROCESSOR_COUNT
        && runtime.maxMemory() >= MIN_HEAP_BYTES) {
      ThreadClass.BACKGROUND.createThread("tenure-warm-up", WarmUp::runRehearsal).start();
    }
  }

  private static void runRehearsal() {
    long startNanos = System.nanoTime();
    try {
      LogConfigurator.runMuted(FailoverRehearsal::rehearseFailover);
      LOGGER.info(
          "warm-up finished: durationMillis={}",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (RuntimeException | AssertionError e) {
      LOGGER.warn("warm-up failed, so this node's first failover will be slower", e);
    }
  }
}
