package dev.tenure.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Reads how long threads have been on a CPU. */
final class CpuClock {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private CpuClock() {}

  static long getCurrentThreadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  static long getThreadNanos(Thread thread) {
    return THREADS.getThreadCpuTime(thread.threadId());
  }
}
