package dev.tenure.core.port;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the files of caches with a timeout. If the disk completes none of the
 * outstanding operations for {@link #STALL_TIMEOUT}, they all fail, and so does each new one until
 * the disk has completed them. A write that has failed this way may still create its file.
 *
 * <p>Thread: the event loop.
 */
public final class TimedDisk {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final Scheduler scheduler;
  private final Disk disk;
  private final Set<Operation<?>> operations = new LinkedHashSet<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean isStalled;

  public TimedDisk(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
  }

  public boolean isStalled() {
    return isStalled;
  }

  public void listFiles(Consumer<Disk.Result<List<String>>> callback) {
    submitOperation(disk::listFiles, callback);
  }

  public void readFile(String name, Consumer<Disk.Result<byte[]>> callback) {
    submitOperation(onResult -> disk.readFile(name, onResult), callback);
  }

  public void readRange(
      String name, long offset, int length, Consumer<Disk.Result<byte[]>> callback) {
    submitOperation(onResult -> disk.readRange(name, offset, length, onResult), callback);
  }

  public void writeFile(String name, byte[] content, Consumer<Disk.Result<Disk.Done>> callback) {
    submitOperation(onResult -> disk.writeFile(name, content, onResult), callback);
  }

  /** It follows every earlier write, also one that has timed out. */
  public void deleteFile(String name) {
    disk.deleteFile(name, _ -> {});
  }

  private <T> void submitOperation(
      Consumer<Consumer<Disk.Result<T>>> action, Consumer<Disk.Result<T>> callback) {
    var operation = new Operation<>(callback);
    if (isStalled) {
      scheduler.defer(operation::reportTimeout);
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
      timer = scheduler.schedule(STALL_TIMEOUT.toNanos(), this::handleTimeout);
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
