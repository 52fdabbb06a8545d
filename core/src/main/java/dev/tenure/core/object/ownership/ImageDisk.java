package dev.tenure.core.object.ownership;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Disk;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes image files with a timeout. If the disk completes none of the outstanding
 * operations for {@link #STALL_TIMEOUT}, they all fail, and so does each new one until the disk has
 * completed them. A write that has failed this way may still create its file.
 *
 * <p>Thread: the event loop.
 */
final class ImageDisk {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext node;
  private final Set<Operation<?>> operations = new LinkedHashSet<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean isStalled;

  ImageDisk(NodeContext node) {
    this.node = node;
  }

  boolean isStalled() {
    return isStalled;
  }

  void readFile(String name, Consumer<Disk.Result<byte[]>> callback) {
    submitOperation(onResult -> node.imageDisk().readFile(name, onResult), callback);
  }

  void writeFile(String name, byte[] content, Consumer<Disk.Result<Disk.Done>> callback) {
    submitOperation(onResult -> node.imageDisk().writeFile(name, content, onResult), callback);
  }

  private <T> void submitOperation(
      Consumer<Consumer<Disk.Result<T>>> action, Consumer<Disk.Result<T>> callback) {
    var operation = new Operation<>(callback);
    if (isStalled) {
      node.scheduler().defer(operation::reportTimeout);
      return;
    }
    operations.add(operation);
    if (operations.size() == 1) {
      restartTimer();
    }
    action.accept(
        result -> {
          operations.remove(operation);
          isStalled &= !operations.isEmpty();
          restartTimer();
          operation.reportResult(result);
        });
  }

  private void restartTimer() {
    timer.cancel();
    if (!operations.isEmpty() && !isStalled) {
      timer = node.scheduler().schedule(STALL_TIMEOUT.toNanos(), this::handleTimeout);
    }
  }

  private void handleTimeout() {
    isStalled = true;
    List.copyOf(operations).forEach(Operation::reportTimeout);
  }

  private static final class Operation<T> {
    /** Null once it has run, so that the disk's queue does not retain the caller's state. */
    private @Nullable Consumer<Disk.Result<T>> callback;

    Operation(Consumer<Disk.Result<T>> callback) {
      this.callback = callback;
    }

    void reportTimeout() {
      reportResult(
          new Disk.Failure<>(
              Disk.Cause.IO_ERROR,
              "the disk has not answered for " + STALL_TIMEOUT.toSeconds() + " s"));
    }

    void reportResult(Disk.Result<T> result) {
      Consumer<Disk.Result<T>> pending = callback;
      callback = null;
      if (pending != null) {
        pending.accept(result);
      }
    }
  }
}
