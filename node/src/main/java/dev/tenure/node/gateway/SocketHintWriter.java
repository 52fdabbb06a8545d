package dev.tenure.node.gateway;

import dev.tenure.node.disk.FileOperations;
import dev.tenure.node.loop.ThreadClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link SocketHints} for the next process, whenever they have changed.
 *
 * <p>Thread: any. It writes on one of its own.
 */
final class SocketHintWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SocketHintWriter.class);
  private static final long INTERVAL_SECONDS = 5;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          ThreadClass.BACKGROUND.createFactory("socket-hints"));
  private byte[] storedContent = {};

  synchronized void start(Path path, Supplier<byte[]> content) {
    if (!executor.isShutdown()) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> writeIfChanged(path, content.get()),
              INTERVAL_SECONDS,
              INTERVAL_SECONDS,
              TimeUnit.SECONDS);
    }
  }

  private void writeIfChanged(Path path, byte[] content) {
    try {
      if (!Arrays.equals(content, storedContent)) {
        FileOperations.replaceFile(path, content);
        storedContent = content;
      }
    } catch (IOException e) {
      // The journal reports a full or failing disk.
      LOG.debug("Cannot write {}", path, e);
    }
  }

  @Override
  public synchronized void close() {
    executor.shutdown();
  }
}
