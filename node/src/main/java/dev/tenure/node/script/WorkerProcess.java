package dev.tenure.node.script;

import dev.tenure.node.loop.ThreadClass;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One Node.js process, and the socket to it. The process exits when the socket closes, so it does
 * not outlive the node.
 *
 * <p>Thread: any. One thread of its own starts it and reads, one writes, and one logs its output.
 */
final class WorkerProcess {
  static final int TARGET_FRAME_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
  private static final long EXIT_TIMEOUT_SECONDS = 2;
  private static final long NOT_READY = Long.MAX_VALUE;

  /** Writes messages. Thread: the writer. */
  interface Output {
    /** Returns false if it has more to write. */
    boolean writeTo(FrameWriter frame);
  }

  /**
   * The end of the process.
   *
   * @param guiltyGeneration the instance that the process's watchdog has named, or 0
   */
  record Exit(String message, long guiltyGeneration) {}

  private final WorkerConfig config;
  private final CodeFiles files;
  private final String name;
  private final BlockingQueue<List<Output>> batches = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> outputEnd = new CompletableFuture<>();
  private final WorkerStreams streams;
  private volatile @Nullable Process process;
  private volatile @Nullable String killReason;
  private volatile String lastErrorLine = "";
  private volatile long idleBytes = NOT_READY;

  /** {@code onFrame} and then {@code onExit} run on the reader. */
  WorkerProcess(
      WorkerConfig config,
      CodeFiles files,
      String name,
      Consumer<Frame> onFrame,
      Consumer<Exit> onExit) {
    this.config = config;
    this.files = files;
    this.name = name;
    streams = new WorkerStreams(config.memory(), output -> send(List.of(output)));
    ThreadClass.LATENCY_CRITICAL
        .createThread(name + "-reader", () -> onExit.accept(runUntilExit(onFrame)))
        .start();
  }

  void send(List<Output> batch) {
    batches.add(batch);
  }

  WorkerStreams getStreams() {
    return streams;
  }

  void kill(String reason) {
    killReason = reason;
    Process current = process;
    if (current != null) {
      current.destroyForcibly();
    }
  }

  /** Makes the current memory that of an idle process. Like the JVM's own, it is in no budget. */
  void recordIdleBytes() {
    idleBytes = readPrivateBytes();
  }

  Duration readCpuTime() {
    Process current = process;
    return current == null
        ? Duration.ZERO
        : current.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  long readGrowthBytes() {
    return Math.max(0, readPrivateBytes() - idleBytes);
  }

  /** Returns the memory that the process shares with no other, or 0 where Linux does not tell. */
  private long readPrivateBytes() {
    Process current = process;
    try (var lines =
        Files.lines(Path.of("/proc/" + (current == null ? 0 : current.pid()), "status"))) {
      return lines
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) << 10)
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  private Exit runUntilExit(Consumer<Frame> onFrame) {
    Thread writer = null;
    try (SocketChannel channel = startProcess()) {
      writer = ThreadClass.LATENCY_CRITICAL.createThread(name + "-writer", () -> write(channel));
      writer.start();
      var input =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), 64 << 10));
      while (true) {
        onFrame.accept(Frame.read(input, streams));
      }
    } catch (IOException e) {
      if (process == null) {
        return new Exit("cannot run Node.js 20 or newer as `node`: " + e.getMessage(), 0);
      }
    } catch (RuntimeException e) {
      LOG.error("{} sent an invalid message", name, e);
      kill("it sent an invalid message");
    } finally {
      streams.close("the worker that had the body has ended");
      if (writer != null) {
        writer.interrupt();
      }
    }
    return waitForExit();
  }

  /** The path of a socket is limited to about 100 bytes, so the worker gets a link to it. */
  private SocketChannel startProcess() throws IOException {
    files.writeFiles();
    Path socketDirectory = Files.createTempDirectory("tenure-");
    Path socket = socketDirectory.resolve("socket");
    Path link = config.directory().resolve(name);
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      Files.deleteIfExists(getFaultFile());
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, socket);
      // The watchdog names the guilty object, so its limit has to come before that of the heap.
      String heapOption = "--max-old-space-size=" + 2 * (config.maxMemoryBytes() >> 20);
      var builder =
          new ProcessBuilder("node", "--enable-source-maps", heapOption, "worker.mjs", name)
              .directory(config.directory().toFile())
              .redirectErrorStream(true);
      builder.environment().keySet().removeIf(key -> key.matches("(AWS|TENURE)_.*"));
      // An object must compute the same dates and texts on every machine.
      builder.environment().putAll(Map.of("TZ", "UTC", "LC_ALL", "C.UTF-8"));
      // glibc would otherwise raise it, and then keep the memory of a discarded state.
      builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", String.valueOf(256 << 10));
      Process started = builder.start();
      process = started;
      preferForOutOfMemoryKill(started);
      if (killReason != null) {
        started.destroyForcibly();
      }
      Thread.ofPlatform().daemon().name(name + "-log").start(() -> logOutput(started, server));
      return server.accept();
    } finally {
      Files.deleteIfExists(link);
      Files.deleteIfExists(socket);
      Files.delete(socketDirectory);
    }
  }

  /** If the machine runs out of memory, Linux then ends a worker instead of the node. */
  private void preferForOutOfMemoryKill(Process started) {
    try {
      Files.writeString(Path.of("/proc/" + started.pid(), "oom_score_adj"), "1000");
    } catch (IOException e) {
      LOG.debug("Cannot set oom_score_adj of {}", name, e);
    }
  }

  /** Closes {@code server} in the end, because the process may exit before it connects. */
  private void logOutput(Process started, ServerSocketChannel server) {
    try (server;
        BufferedReader output = started.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        WorkerLog.logLine(line)
            .lines()
            .filter(text -> text.contains("Error: "))
            .forEach(text -> lastErrorLine = text);
      }
    } catch (IOException e) {
      LOG.debug("The output of {} has ended", name, e);
    }
    outputEnd.complete(true);
  }

  private void write(SocketChannel channel) {
    try {
      while (true) {
        var pending = new ArrayList<>(List.of(batches.take()));
        batches.drainTo(pending);
        var frame = new FrameWriter(streams);
        for (List<Output> batch : pending) {
          for (Output output : batch) {
            for (boolean isDone = false; !isDone; ) {
              if (frame.getByteCount() >= TARGET_FRAME_BYTES) {
                frame.writeTo(channel);
                frame = new FrameWriter(streams);
              }
              isDone = output.writeTo(frame);
            }
          }
        }
        frame.writeTo(channel);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("The socket of {} has closed", name, e);
    } catch (RuntimeException e) {
      LOG.error("Cannot encode a message to {}", name, e);
      kill("the node could not encode a message");
    }
  }

  private Exit waitForExit() {
    Process ended = Objects.requireNonNull(process);
    int exitCode =
        ended
            .onExit()
            .completeOnTimeout(ended, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenCompose(running -> running.destroyForcibly().onExit())
            .join()
            .exitValue();
    outputEnd.completeOnTimeout(false, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    try {
      JsonNode fault = JsonMapper.shared().readTree(Files.readAllBytes(getFaultFile()));
      return new Exit(
          fault.path("kind").asString("").equals("memory")
              ? "its worker exceeded --worker-memory of %d bytes".formatted(config.maxMemoryBytes())
              : "its worker ran one handler for longer than --handler-timeout of %d ms"
                  .formatted(config.timeout().toMillis()),
          fault.path("generation").longValue(0));
    } catch (IOException | JacksonException _) {
      return new Exit(
          killReason != null
              ? "its worker was killed, because " + killReason
              : "its worker exited with code "
                  + exitCode
                  + (idleBytes == NOT_READY && !lastErrorLine.isEmpty()
                      ? ": " + lastErrorLine
                      : ""),
          0);
    }
  }

  private Path getFaultFile() {
    return config.directory().resolve(name + ".fault");
  }
}
