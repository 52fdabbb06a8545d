package dev.tenure.node.loop;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * Steers the JVM's compilers through a cold start under load. The optimizing compiler gets only
 * idle CPU time, because its code is ready only after the recovery. A thread waits for the quick
 * compiler, which on a saturated CPU would otherwise be seconds behind the interpreting threads.
 * See journal/decisions/cold-start-compilation.md.
 *
 * <p>Thread: one of its own, because the JVM adds compiler threads as their queue grows.
 */
public final class CompilerThrottle {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final int PASS_COUNT = 60;
  private static final String DIRECTIVE = "{match: \"*.*\", c1: {BackgroundCompilation: false}}";

  private CompilerThrottle() {}

  /** Returns at once. The waits end after 30 s; without a privilege, the priority cannot return. */
  public static void start() {
    Thread.ofPlatform().name("compiler-throttle").daemon().start(CompilerThrottle::runThrottle);
  }

  private static void runThrottle() {
    lowerCompilerThreads();
    try {
      addDirective();
      for (int pass = 0; pass < PASS_COUNT; pass++) {
        lowerCompilerThreads();
        LockSupport.parkNanos(INTERVAL.toNanos());
      }
      runDiagnosticCommand("compilerDirectivesRemove");
    } catch (IOException | JMException e) {
      LoggerFactory.getLogger(CompilerThrottle.class).warn("cannot set a compiler directive", e);
    }
  }

  private static void addDirective() throws IOException, JMException {
    Path file = Files.createTempFile("tenure-directive", ".json");
    try {
      Files.writeString(file, DIRECTIVE);
      runDiagnosticCommand("compilerDirectivesAdd", "\"" + file + "\"");
    } finally {
      Files.delete(file);
    }
  }

  private static void runDiagnosticCommand(String name, String... arguments) throws JMException {
    boolean hasArguments = arguments.length > 0;
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            name,
            hasArguments ? new Object[] {arguments} : null,
            hasArguments ? new String[] {String[].class.getName()} : null);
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
