package dev.tenure.simulation.port;

import dev.tenure.core.port.Disk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process's access to a {@link Volume}: one operation at a time, in submission order. */
public final class SimulatedDisk implements Disk {
  private static final long FAULT_POLL_NANOS = 5_000_000_000L;
  private static final Success<Done> DONE = new Success<>(new Done());

  /** {@code interrupt} leaves what the operation had done when its process ended. */
  private record PendingOperation(Runnable complete, Runnable interrupt) {}

  private final World world;
  private final Volume volume;
  private final SimulatedProcess process;
  private final TrafficCounts traffic;
  private final ArrayDeque<PendingOperation> operations = new ArrayDeque<>();

  public SimulatedDisk(
      World world, Volume volume, SimulatedProcess process, TrafficCounts traffic) {
    this.world = world;
    this.volume = volume;
    this.process = process;
    this.traffic = traffic;
  }

  /** Handles the end of the process: the running operation may have had an effect. */
  public void interrupt() {
    if (!operations.isEmpty() && world.drawChance(0.7)) {
      operations.element().interrupt().run();
    }
    operations.clear();
  }

  @Override
  public void listFiles(Consumer<Result<List<String>>> callback) {
    submit(() -> new Success<>(volume.listFiles()), () -> {}, callback);
  }

  @Override
  public void readFile(String name, Consumer<Result<byte[]>> callback) {
    submit(
        () ->
            volume.hasFile(name)
                ? new Success<>(volume.syncAndRead(name))
                : new Failure<>(Cause.NOT_FOUND, name),
        () -> {},
        callback);
  }

  @Override
  public void readRange(String name, long offset, int length, Consumer<Result<byte[]>> callback) {
    submitUnordered(
        () ->
            volume.hasFile(name)
                ? new Success<>(volume.readRange(name, (int) offset, length))
                : new Failure<>(Cause.NOT_FOUND, name),
        callback);
  }

  @Override
  public long pollFreeBytes() {
    return volume.capacityBytes == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(0, volume.capacityBytes - volume.getUsedBytes());
  }

  @Override
  public void writeFile(String name, byte[] content, Consumer<Result<Done>> callback) {
    byte[] copy = content.clone();
    submit(() -> createFile(name, copy, false), () -> createFile(name, copy, false), callback);
    traffic.countOutput();
  }

  @Override
  public void allocateFile(String name, int size, Consumer<Result<Done>> callback) {
    submitUnordered(() -> createFile(name, new byte[size], true), callback);
  }

  @Override
  public void renameFile(String name, String newName, Consumer<Result<Done>> callback) {
    submitUnordered(
        () -> {
          if (world.drawChance(volume.failedSyncRate)) {
            return reportFailedSync();
          }
          world.trace(process, () -> "rename " + volume + "/" + name + " to " + newName);
          volume.renameFile(name, newName);
          return DONE;
        },
        callback);
  }

  private <T> void submitUnordered(Supplier<Result<T>> operation, Consumer<Result<T>> callback) {
    scheduleCompletion(
        4 * drawLatencyNanos(),
        () -> {
          if (process.isAlive()) {
            Result<T> result = operation.get();
            scheduleCompletion(
                drawLatencyNanos(), () -> process.runTask(() -> callback.accept(result)));
          }
        });
  }

  @Override
  public void writeAndSync(
      String name, long offset, byte[] content, int length, Consumer<Result<Done>> callback) {
    if (offset % BLOCK_BYTES != 0 || length % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "write is not aligned: offset=%d, length=%d".formatted(offset, length));
    }
    // The bytes are read late, so that a caller that reuses its buffer too early is found out.
    submit(
        () -> writeRange(name, (int) offset, Arrays.copyOf(content, length)),
        () -> {
          if (volume.hasFile(name)) {
            byte[] bytes = Arrays.copyOf(content, length);
            volume.writeUnsynced(name, (int) offset, bytes, world.drawChance(0.3));
          }
        },
        callback);
    traffic.countOutput();
  }

  @Override
  public void deleteFile(String name, Consumer<Result<Done>> callback) {
    submit(
        () -> {
          world.trace(process, () -> "delete " + volume + "/" + name);
          volume.deleteFile(name);
          return DONE;
        },
        () -> volume.deleteFile(name),
        callback);
  }

  @Override
  public boolean isFileCopy() {
    return volume.isFileCopy;
  }

  @Override
  public void adoptFileCopy() {
    volume.isFileCopy = false;
  }

  private Result<Done> createFile(String name, byte[] content, boolean isBlank) {
    if (volume.capacityBytes != Long.MAX_VALUE
        && volume.getUsedBytes() + content.length > volume.capacityBytes) {
      world.countEvent(process, "simulated_disk_full");
      return new Failure<>(Cause.FULL, "no space left on device");
    } else if (world.drawChance(volume.failedSyncRate)) {
      return reportFailedSync();
    }
    world.trace(process, () -> "create " + volume + "/" + name);
    volume.createFile(name, content, isBlank);
    return DONE;
  }

  private Result<Done> writeRange(String name, int offset, byte[] bytes) {
    if (!volume.hasFile(name)) {
      return new Failure<>(Cause.NOT_FOUND, name);
    } else if (world.drawChance(volume.failedSyncRate)) {
      volume.writeUnsynced(name, offset, bytes, world.drawChance(0.5));
      return reportFailedSync();
    }
    world.trace(process, () -> "sync %s/%s at %d".formatted(volume, name, offset));
    volume.writeSynced(name, offset, bytes);
    return DONE;
  }

  private Result<Done> reportFailedSync() {
    world.countEvent(process, "simulated_failed_sync");
    return new Failure<>(Cause.IO_ERROR, "input/output error");
  }

  private <T> void submit(
      Supplier<Result<T>> operation, Runnable interrupt, Consumer<Result<T>> callback) {
    if (!process.isAlive()) {
      return;
    }
    Runnable complete =
        () -> {
          Result<T> result = operation.get();
          process.runTask(() -> callback.accept(result));
        };
    operations.add(new PendingOperation(complete, interrupt));
    if (operations.size() == 1) {
      scheduleCompletion(drawLatencyNanos(), this::completeOperation);
    }
  }

  private void completeOperation() {
    PendingOperation operation = operations.poll();
    if (operation != null) {
      if (!operations.isEmpty()) {
        scheduleCompletion(drawLatencyNanos(), this::completeOperation);
      }
      operation.complete().run();
    }
  }

  /** A delay of many seconds ends with the fault that has caused it. */
  private void scheduleCompletion(long delayNanos, Runnable complete) {
    double maxLatencyMillis = volume.maxLatencyMillis;
    world.schedule(
        Math.min(delayNanos, FAULT_POLL_NANOS),
        () -> {
          if (delayNanos <= FAULT_POLL_NANOS || volume.maxLatencyMillis < maxLatencyMillis) {
            complete.run();
          } else {
            scheduleCompletion(delayNanos - FAULT_POLL_NANOS, complete);
          }
        });
  }

  private long drawLatencyNanos() {
    return world.drawNanos(volume.maxLatencyMillis / 20, volume.maxLatencyMillis);
  }
}
