package dev.tenure.node.loop;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the JVM's optimizing compiler yield to all of the node's threads. In a recovery it
 * otherwise takes a third of the CPU, for code that is ready only afterwards. It keeps any idle
 * core. See journal/decisions/starting-under-load.md.
 *
 * <p>Thread: one of its own, because the JVM adds compiler threads as their queue grows.
 */
public final class CompilerPriority {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final int PASS_COUNT = 30;

  private CompilerPriority() {}

  /** Returns at once. Without a privilege, the change cannot be undone. */
  public static void startLowering() {
    Runnable task =
        () -> {
          for (int pass = 0; pass < PASS_COUNT; pass++) {
            lowerCompilerThreads();
            LockSupport.parkNanos(INTERVAL.toNanos());
          }
        };
    ThreadClass.BACKGROUND.createThread("compiler-priority", task).start();
  }

  private static void lowerCompilerThreads() {
    for (File task :
        Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        if (Files.readString(task.toPath().resolve("comm")).startsWith("C2 Compiler")) {
          ThreadClass.IDLE.applyToThread(Long.parseLong(task.getName()));
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }
}
