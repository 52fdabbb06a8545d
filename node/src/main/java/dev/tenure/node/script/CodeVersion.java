package dev.tenure.node.script;

import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.node.app.StaticPage;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One version of an application's code, with workers for each shard. Thread: any but a shard. */
record CodeVersion(
    String digest, Path directory, Map<String, StaticPage> pages, List<WorkerPool> pools) {
  private static final Logger LOG = LoggerFactory.getLogger(CodeVersion.class);

  /** Writes {@code files}, and waits until all workers have loaded it. */
  static CodeVersion start(
      String digest,
      CodeFiles files,
      WorkerConfig config,
      List<? extends Scheduler> shards,
      EventRecorder events,
      ShardWorker.Invoker invoker)
      throws IOException {
    Map<String, StaticPage> pages;
    try {
      files.writeFiles();
      pages = files.getAssets().readPages();
    } catch (IOException e) {
      deleteFiles(files.getDirectory());
      throw new IOException("cannot write the application to the data directory: " + e, e);
    }
    var pools = new ArrayList<WorkerPool>();
    for (Scheduler shard : shards) {
      pools.add(new WorkerPool(config, files, pools.size(), shard, events, invoker));
    }
    var version = new CodeVersion(digest, files.getDirectory(), pages, List.copyOf(pools));
    try {
      pools.stream()
          .map(pool -> pool.getMainWorker().start())
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      version.stop(() -> {});
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new OperatorException("cannot start the application: " + cause.getMessage(), e);
    }
    return version;
  }

  List<ShardWorker> listWorkers() {
    return pools.stream().flatMap(WorkerPool::streamWorkers).toList();
  }

  /** Returns the least busy main worker, and a random one of equals. Thread: any. */
  ShardWorker selectEntryWorker() {
    int startIndex = ThreadLocalRandom.current().nextInt(pools.size());
    ShardWorker selected = pools.get(startIndex).getMainWorker();
    for (int offset = 1; offset < pools.size(); offset++) {
      ShardWorker other = pools.get((startIndex + offset) % pools.size()).getMainWorker();
      selected = other.getPendingTaskCount() < selected.getPendingTaskCount() ? other : selected;
    }
    return selected;
  }

  /**
   * Lowers each worker's limit by what the others hold, and returns what all hold. Other versions
   * do not count: a process keeps the memory of an object that has moved to another version.
   */
  long shareMemoryLimit() {
    List<ShardWorker> workers = listWorkers();
    long[] byteCounts = workers.stream().mapToLong(ShardWorker::readMemoryBytes).toArray();
    long totalBytes = Arrays.stream(byteCounts).sum();
    for (int index = 0; index < byteCounts.length; index++) {
      workers.get(index).updateMemoryLimit(totalBytes - byteCounts[index]);
    }
    return totalBytes;
  }

  /** Ends the workers once their work has finished, and deletes the code. */
  void stop(Runnable onStopped) {
    var _ =
        CompletableFuture.allOf(
                pools.stream().map(WorkerPool::stop).toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(() -> deleteFiles(directory))
            .thenRun(onStopped);
  }

  private static void deleteFiles(Path directory) {
    try {
      FileOperations.deleteRecursively(directory);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", directory, e);
    }
  }
}
