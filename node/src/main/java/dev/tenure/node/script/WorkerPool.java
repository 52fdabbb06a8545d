package dev.tenure.node.script;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers of one shard for one version, and the assignment of its objects to them. The main
 * worker runs the entry and every object that is not assigned to a spare worker. See
 * journal/decisions/script-fairness.md.
 *
 * <p>Invariant: an object moves by ending its instance between two events, as in a deploy, and only
 * once its spare worker has loaded the application. Thread: the shard, except where a method says
 * otherwise.
 */
final class WorkerPool implements ScriptHost, ShardWorker.Observer {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
  private static final int MAX_SPARE_COUNT = 2;

  /** An assignment lasts for this time, and then for as long as the object's instance. */
  private static final Duration ASSIGNMENT_DURATION = Duration.ofMinutes(1);

  private static final Loss MOVED = new Loss("it has moved to a spare worker", false);

  private record Assignment(ShardWorker worker, long startNanos) {}

  private final WorkerConfig config;
  private final CodeFiles files;
  private final String name;
  private final Scheduler scheduler;
  private final EventRecorder events;
  private final ShardWorker.Invoker invoker;
  private final ShardWorker mainWorker;

  /** Includes those that are starting. */
  private final List<ShardWorker> spareWorkers = new CopyOnWriteArrayList<>();

  private final Map<ObjectId, Assignment> assignments = new HashMap<>();
  private final Map<ObjectId, Long> quarantineEndMillis = new HashMap<>();
  private boolean isSpareStarting;
  private boolean isStopping;
  private int startedSpareCount;

  WorkerPool(
      WorkerConfig config,
      CodeFiles files,
      int shardIndex,
      Scheduler scheduler,
      EventRecorder events,
      ShardWorker.Invoker invoker) {
    this.config = config;
    this.files = files;
    this.name = "worker-" + shardIndex;
    this.scheduler = scheduler;
    this.events = events;
    this.invoker = invoker;
    mainWorker = createWorker(name);
  }

  /** Thread: any. */
  ShardWorker getMainWorker() {
    return mainWorker;
  }

  /** Thread: any. */
  Stream<ShardWorker> streamWorkers() {
    return Stream.concat(Stream.of(mainWorker), spareWorkers.stream());
  }

  /** Ends all workers for good, once their work has ended. Thread: any. */
  CompletableFuture<?> stop() {
    return CompletableFuture.supplyAsync(
            () -> {
              isStopping = true;
              return streamWorkers().map(ShardWorker::stop).toArray(CompletableFuture<?>[]::new);
            },
            scheduler::execute)
        .thenCompose(CompletableFuture::allOf);
  }

  @Override
  public Instance activate(
      ObjectId objectId, StateSnapshot state, List<ScriptEvent.Socket> sockets, Listener listener) {
    Assignment assignment = assignments.get(objectId);
    ShardWorker worker = assignment == null ? mainWorker : assignment.worker();
    return worker.activate(objectId, state, sockets, listener);
  }

  @Override
  public long getQuarantineEndMillis(ObjectId objectId) {
    return quarantineEndMillis.getOrDefault(objectId, 0L);
  }

  @Override
  public void quarantineObject(ObjectId objectId, String reason) {
    LOG.warn("Quarantining {}: {}", objectId, reason);
    long nowMillis = scheduler.getWallMillis();
    quarantineEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    quarantineEndMillis.put(objectId, nowMillis + config.quarantineDuration().toMillis());
  }

  /** An object that reports while a spare worker starts is moved by its next report. */
  @Override
  public void isolateObject(ObjectId objectId, String reason) {
    if (isStopping || isSpareStarting || assignments.containsKey(objectId)) {
      return;
    }
    if (spareWorkers.size() < MAX_SPARE_COUNT) {
      startSpareWorker(objectId, reason);
    } else {
      Comparator<ShardWorker> byLoad = Comparator.comparingInt(ShardWorker::getPendingTaskCount);
      assignObject(objectId, Collections.min(spareWorkers, byLoad), reason);
    }
  }

  private ShardWorker createWorker(String workerName) {
    return new ShardWorker(config, files, workerName, scheduler, events, invoker, this);
  }

  private void startSpareWorker(ObjectId objectId, String reason) {
    ShardWorker spare = createWorker("%s-spare-%d".formatted(name, ++startedSpareCount));
    spareWorkers.add(spare);
    isSpareStarting = true;
    var _ =
        spare
            .start()
            .whenCompleteAsync(
                (_, failure) -> {
                  isSpareStarting = false;
                  if (failure != null) {
                    LOG.warn(
                        "Cannot start a spare worker for {}: {}", objectId, failure.getMessage());
                    spareWorkers.remove(spare);
                  } else if (!isStopping) {
                    assignObject(objectId, spare, reason);
                    scheduleExpiry(spare);
                  }
                },
                scheduler::execute);
  }

  private void assignObject(ObjectId objectId, ShardWorker spare, String reason) {
    LOG.info("Assigning {} to a spare worker, because {}", objectId, reason);
    events.recordEvent("script_isolated");
    assignments.put(objectId, new Assignment(spare, scheduler.getMonotonicNanos()));
    mainWorker.endInstanceWhenIdle(objectId, MOVED);
  }

  private void scheduleExpiry(ShardWorker spare) {
    scheduler.schedule(ASSIGNMENT_DURATION.toNanos(), () -> expireAssignments(spare));
  }

  /** Stops {@code spare} once it has no assignment. */
  private void expireAssignments(ShardWorker spare) {
    long expiredStartNanos = scheduler.getMonotonicNanos() - ASSIGNMENT_DURATION.toNanos();
    assignments
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().worker().equals(spare)
                    && entry.getValue().startNanos() - expiredStartNanos <= 0
                    && !spare.hasInstance(entry.getKey())
                    && !mainWorker.hasInstance(entry.getKey()));
    if (isStopping) {
      return;
    }
    if (assignments.values().stream().anyMatch(assignment -> assignment.worker().equals(spare))) {
      scheduleExpiry(spare);
    } else {
      spareWorkers.remove(spare);
      var _ = spare.stop();
    }
  }
}
