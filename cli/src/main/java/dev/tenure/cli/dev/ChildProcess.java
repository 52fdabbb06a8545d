package dev.tenure.cli.dev;

import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A server process of the development cluster, whose output is appended to a log file.
 *
 * <p>Thread: the command's thread, and the shutdown hook for {@link #retire} and {@link #stopAll}.
 */
final class ChildProcess {
  /** Ctrl-C reaches the whole process group, but the nodes have to stop before the emulator. */
  private static final List<String> IGNORE_SIGINT =
      List.of("/bin/sh", "-c", "trap '' INT; exec \"$@\"", "sh");

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** A clean shutdown needs the bucket. A kill after this time loses nothing. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(8);

  private static final int LOG_EXCERPT_LINE_COUNT = 10;

  private final String name;
  private final List<String> command;
  private final Map<String, String> environment;
  private final Path logFile;
  private final URI readinessUrl;
  private volatile @Nullable Process process;
  private long logStartOffset;
  private boolean retired;

  ChildProcess(
      String name,
      List<String> command,
      Map<String, String> environment,
      Path logFile,
      URI readinessUrl) {
    this.name = name;
    this.command = command;
    this.environment = environment;
    this.logFile = logFile;
    this.readinessUrl = readinessUrl;
  }

  synchronized void start() throws IOException {
    if (retired) {
      throw new OperatorException("stopping");
    }
    var arguments = new ArrayList<>(IGNORE_SIGINT);
    arguments.addAll(command);
    var builder = new ProcessBuilder(arguments).redirectErrorStream(true);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("AWS_"));
    builder.environment().putAll(environment);
    logStartOffset = logFile.toFile().length();
    process = builder.redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())).start();
  }

  /** Prevents further starts. */
  synchronized void retire() {
    retired = true;
  }

  /** Throws with the end of the log if the process exits instead. */
  void waitUntilReady() throws IOException {
    Polling.waitUntil(
        name + " is ready (log: " + logFile + ")",
        START_TIMEOUT,
        () -> !isRunning() || LoopbackHttp.probe(readinessUrl));
    if (!isRunning()) {
      throw new OperatorException(name + " exited before it was ready:\n" + readLogExcerpt());
    }
  }

  /** Sends SIGTERM to all, and SIGKILL to those that outlast the timeout. */
  static void stopAll(List<ChildProcess> children) {
    List<Process> processes =
        children.stream().map(child -> child.process).filter(Objects::nonNull).toList();
    processes.forEach(Process::destroy);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Process process : processes) {
        if (!process.waitFor(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          process.destroyForcibly().waitFor(STOP_TIMEOUT);
        }
      }
    } catch (InterruptedException e) {
      throw Polling.wrapInterruption(e);
    }
  }

  boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  long getPid() {
    return Objects.requireNonNull(process).pid();
  }

  String getName() {
    return name;
  }

  List<String> getCommand() {
    return command;
  }

  private synchronized String readLogExcerpt() throws IOException {
    try (var log = Files.newInputStream(logFile)) {
      log.skipNBytes(logStartOffset);
      List<String> lines = new String(log.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_EXCERPT_LINE_COUNT), lines.size()));
    }
  }
}
