package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.residency.ImageRefresher;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.object.residency.ObjectMemory;
import dev.tenure.core.object.residency.RecordSpill;
import dev.tenure.core.object.residency.StateLoader;
import dev.tenure.core.object.residency.StateResidency;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.storage.head.OwnLog;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one incarnation, and what they share. Everything here ends with the incarnation.
 *
 * <p>Invariant (R14): an object stays in {@code objects} until its release is resolved, so the
 * floor never passes a record that no confirmed head holds, or that stands in for a witness (R18).
 *
 * <p>Thread: the event loop.
 */
public final class Ownership<R extends ResidentObject> {
  /** For the node. */
  private static final int MAX_CONCURRENT_CHECKPOINTS = 64;

  private final HostContext<R> host;
  private final ReplicatedLog log;
  private final OwnLog ownLog;
  private final ByteWriter recordWriter = new ByteWriter();
  private final StateLoader loader;
  private final ImageRefresher imageRefresher;
  private final RecordSpill spill;
  private final MemoryBudget budget;
  private final ExpiringMap<ObjectId, Boolean> failedPurges;
  private final ObjectTable<ClaimedObject<R>> objects = new ObjectTable<>();
  private final ObjectMemory.Totals memoryTotals = new ObjectMemory.Totals();
  private final TaskLimiter checkpointLimiter;

  private long requestedBytes;
  private long servedRequestNumber;
  private boolean isDraining;

  public Ownership(HostContext<R> host, ReplicatedLog log) {
    this.host = host;
    this.log = log;
    this.ownLog = new OwnLog(host.heads(), log);
    this.failedPurges = new ExpiringMap<>(host.scheduler(), Duration.ofMinutes(1));
    this.spill = new RecordSpill(host.node(), log);
    this.loader = new StateLoader(host.node(), host.images());
    this.imageRefresher = new ImageRefresher(host.scheduler(), host.images(), this::isEnded);
    this.checkpointLimiter = new TaskLimiter(host.node().getShardShare(MAX_CONCURRENT_CHECKPOINTS));
    this.budget = host.node().memory().getBudget();
  }

  public HostContext<R> getHost() {
    return host;
  }

  public OwnLog getOwnLog() {
    return ownLog;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  /** The caller empties the result before the next call. */
  ByteWriter encodeRecord(WriteRecord record) {

    record.write(recordWriter);
    return recordWriter;
  }

  public StateLoader getLoader() {
    return loader;
  }

  public ImageRefresher getImageRefresher() {
    return imageRefresher;
  }

  StateResidency createResidency(ClaimedObject<R> object) {
    return new StateResidency(object, host.node(), host.images(), imageRefresher, memoryTotals);
  }

  /**
   * Returns the objects that were recently stopped for a purge in vain, and are not stopped again.
   */
  ExpiringMap<ObjectId, Boolean> getFailedPurges() {
    return failedPurges;
  }

  TaskLimiter getCheckpointLimiter() {
    return checkpointLimiter;
  }

  public @Nullable ClaimedObject<R> findObject(ObjectId objectId) {
    return objects.findValue(objectId);
  }

  /**
   * Passes each current object to {@code visitor}, in slices that the loop's other work separates.
   * It skips an object that leaves meanwhile. Nothing runs after the incarnation has ended.
   */
  public void visitObjects(Consumer<ClaimedObject<R>> visitor, Runnable onDone) {
    SlicedVisit.start(
        host.scheduler(),
        SlicedVisit.Pace.SCAN,
        objects.iterateValues(),
        object -> {
          if (!isEnded() && !object.hasEnded()) {
            visitor.accept(object);
          }
        },
        () -> {
          if (!isEnded()) {
            onDone.run();
          }
        });
  }

  public int getObjectCount() {
    return objects.getCount();
  }

  void addObject(ClaimedObject<R> object) {
    objects.add(object.getId(), object);
  }

  void removeObject(ClaimedObject<R> object) {
    objects.remove(object.getId());
  }

  /** Returns the memory of the resident and loading objects of all shards. */
  public long getMemoryBytes() {
    return budget.getStateBytes();
  }

  /**
   * Busy objects cannot be evicted, so their growth is the last thing to refuse. The margin over
   * the limit is a quarter, and at least what one transaction may add.
   */
  boolean isMemoryExhausted() {
    long limitBytes = host.config().memoryLimitBytes();
    return getMemoryBytes() - limitBytes > Math.max(limitBytes / 4, Limits.MAX_TRANSACTION_BYTES);
  }

  /** Whether this node claims objects, memory aside. */
  public boolean isAccepting() {
    return !isEnded()
        && !isDraining
        && !host.cluster().isWithdrawn()
        && host.cluster().mayOwnObjects();
  }

  /** Whether this node may claim an object that needs {@code addedBytes} of memory. */
  public boolean canAccept(long addedBytes) {
    return isAccepting()
        && (getMemoryBytes() + addedBytes <= host.config().memoryLimitBytes()
            || acceptsOversizedObject());
  }

  /** Whether the budget has room to load {@code stateBytes} without an eviction. */
  public boolean hasBudgetFor(long stateBytes) {
    long loadBytes =
        Math.min(
            stateBytes + LoadMemory.getBufferBytes(budget, stateBytes), budget.getMaxStateBytes());
    return budget.allowsGrowth(0, loadBytes)
        && loadBytes
            <= Math.max(budget.getSmallBytes(), budget.getAttainableBytes(MemoryPurpose.LOAD));
  }

  /** An object above the memory limit is accepted if no state is left that eviction could free. */
  private boolean acceptsOversizedObject() {
    long limitBytes = host.config().memoryLimitBytes();
    return memoryTotals.getStateCount() == 0
        && getMemoryBytes() - memoryTotals.getByteCount() <= limitBytes / 16
        && (objects.getCount() == 0 || getMemoryBytes() < limitBytes);
  }

  /**
   * Asks the next maintenance pass of every shard to free {@code byteCount} for a refused
   * activation.
   */
  public void requestMemory(long byteCount) {
    requestedBytes = Math.max(requestedBytes, byteCount);
    budget.requestEviction(byteCount);
  }

  /**
   * Returns the largest {@link #requestMemory} since the previous call: of this shard, or the last
   * of another.
   */
  public long takeRequestedBytes() {
    MemoryBudget.EvictionRequest last = budget.getLastEvictionRequest();
    long byteCount =
        Math.max(requestedBytes, last.number() == servedRequestNumber ? 0 : last.byteCount());
    servedRequestNumber = last.number();
    requestedBytes = 0;
    return byteCount;
  }

  /**
   * Updates the memory in use while it passes the objects to {@code visitor}, and then reports the
   * floor to the log. A record that the visit misses is above the committed end at its start.
   */
  public void measureObjects(Consumer<ClaimedObject<R>> visitor, Runnable onDone) {
    long[] floor = {log.getCommittedEnd()};
    long maxRecordBytes = spill.getObjectShareBytes(objects.getCount());
    visitObjects(
        object -> {
          floor[0] = Math.min(floor[0], object.getFirstRequiredOffset());
          object.spillRecords(spill, maxRecordBytes);
          object.measureMemory();
          visitor.accept(object);
        },
        () -> {
          long floorOffset = ownLog.limitFloor(floor[0]);
          log.advanceFloor(floorOffset);
          spill.advanceFloor(floorOffset);
          onDone.run();
        });
  }

  public void startDraining() {
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }

  public boolean isEnded() {
    return ownLog.isEnded();
  }

  /** Returns the visit that aborts the objects. Until then they wait as in a pause (R3). */
  public SlicedVisit<?> end() {
    ownLog.end();
    spill.advanceFloor(Long.MAX_VALUE);

    return SlicedVisit.start(
        host.scheduler(),
        SlicedVisit.Pace.ACTION,
        objects.iterateValues(),
        object -> {
          if (!object.hasEnded()) {
            object.abort();
          }
          objects.remove(object.getId());
        },
        () -> {});
  }
}
