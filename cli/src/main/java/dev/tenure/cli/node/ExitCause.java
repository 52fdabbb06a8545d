package dev.tenure.cli.node;

import java.util.Map;

/** Finds out, in a shutdown hook, why the JVM is exiting. */
final class ExitCause {
  private static final String SIGNAL_THREAD_SUFFIX = " handler";

  private ExitCause() {}

  /** Names the signal or the caller of {@code System.exit}, from the thread that runs the hooks. */
  static String describe(Map<Thread, StackTraceElement[]> stacks) {
    for (var entry : stacks.entrySet()) {
      String threadName = entry.getKey().getName();
      boolean runsHooks = false;
      for (StackTraceElement frame : entry.getValue()) {
        runsHooks |= frame.getClassName().equals("java.lang.Shutdown");
        if (runsHooks && threadName.endsWith(SIGNAL_THREAD_SUFFIX)) {
          return "signal " + threadName.replace(SIGNAL_THREAD_SUFFIX, "");
        } else if (runsHooks && !frame.getClassName().startsWith("java.lang.")) {
          return "System.exit in " + frame;
        }
      }
    }
    return "the end of the last non-daemon thread";
  }
}
