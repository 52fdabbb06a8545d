package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.RecordPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A closed log that exceeds the memory, on a node whose disk cannot hold its index. A scan of its
 * segments retains the records of as many objects as fit in memory, and a request for another
 * object causes another scan.
 *
 * <p>Invariant: an index covers the floor through the closed end for the objects of its partition,
 * except those that exceed a partition alone, which {@link TailScanner} reads. Thread: the log's
 * loop.
 */
final class ScannedLog implements TailSource {
  private record Waiter(long hash, Consumer<Loaded> callback) {}

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final ScanCache cache;
  private final Lease lease;
  private final EntryWindow localEntries;
  private final List<Waiter> waiters = new ArrayList<>();
  private RecordPartition partition = new RecordPartition(Long.MIN_VALUE, 0);
  private @Nullable Loaded loaded;
  private long scannedOffset;

  /** The hash at which the next partition should start, so that scans serve all waiters in turn. */
  private long nextHash = Long.MIN_VALUE;

  /** A partition stays for as long as its scan took, so that it can serve further requests. */
  private long nextScanNanos;

  private boolean isScanPending;
  private boolean isDrained;

  ScannedLog(RecoveryContext context, ScanCache cache, Lease closed, EntryWindow localEntries) {
    this.context = context;
    this.cluster = context.cluster();
    this.cache = cache;
    this.lease = closed;
    this.localEntries = localEntries;
    this.nextScanNanos = cluster.getNowNanos();
  }

  @Override
  public void loadIndex(long hash, Consumer<Loaded> callback) {
    if (isDrained) {
      callback.accept(Loaded.DRAINED);
    } else if (loaded != null && partition.containsHash(hash)) {
      callback.accept(loaded);
    } else {
      waiters.add(new Waiter(hash, callback));
      if (!isScanPending) {
        isScanPending = true;
        cluster
            .scheduler()
            .schedule(
                Math.max(0, nextScanNanos - cluster.getNowNanos()),
                () -> cache.submitScan(this::scanSegments));
      }
    }
  }

  @Override
  public boolean isLoaded() {
    return loaded != null
        && partition.containsHash(Long.MIN_VALUE)
        && partition.containsHash(Long.MAX_VALUE);
  }

  @Override
  public void handleDrained() {
    isDrained = true;
    unloadPartition();
    serveWaiters();
  }

  void unloadPartition() {
    cache.removeLoaded(this);
    cache.addBytes(-partition.getWeight());
    partition = new RecordPartition(Long.MIN_VALUE, 0);
    loaded = null;
  }

  private void scanSegments(Runnable onEnded) {
    if (isDrained) {
      onEnded.run();
      return;
    }
    unloadPartition();
    partition = new RecordPartition(selectFirstHash(), cache.getPartitionBytes());
    scannedOffset = lease.floor().offset();
    long startNanos = cluster.getNowNanos();
    cluster.events().recordEvent("log_scanned");
    context
        .buffers()
        .createScan(
            lease.incarnation(),
            lease.floor(),
            segment -> {
              Map<Long, LogEntry> grouped = RecordPartition.groupByHash(segment.run().entries());
              long entryCount = segment.run().entries().size();
              return () -> addSegment(grouped, entryCount);
            },
            end -> {
              if (!isDrained && isScanComplete()) {
                context.damagedLogs().recordSuccess(this);
                buildIndex(startNanos, onEnded);
              } else {
                unloadPartition();
                onEnded.run();
                context.retryUnlessDrained(
                    this, lease, end, () -> cache.submitScan(this::scanSegments));
              }
            })
        .start();
  }

  /** Each round starts at the lowest hash, so that a log that fits is loaded whole. */
  private long selectFirstHash() {
    return nextHash == Long.MIN_VALUE
        ? nextHash
        : waiters.stream()
            .mapToLong(Waiter::hash)
            .filter(hash -> hash >= nextHash)
            .min()
            .orElse(Long.MIN_VALUE);
  }

  /** Returns whether the scan continues. */
  private boolean addSegment(Map<Long, LogEntry> grouped, long entryCount) {
    // A damaged segment at the floor may be put back after the end was lowered to it.
    if (scannedOffset >= context.getEndOffset(lease)) {
      return false;
    }
    long previousWeight = partition.getWeight();
    partition.addEntries(grouped);
    cache.addBytes(partition.getWeight() - previousWeight);
    scannedOffset += entryCount;
    return !isDrained && entryCount > 0 && !isScanComplete();
  }

  private boolean isScanComplete() {
    return localEntries.findGap(scannedOffset) >= context.getEndOffset(lease);
  }

  private void buildIndex(long startNanos, Runnable onEnded) {
    RecordPartition scanned = partition;
    long startOffset = scannedOffset;
    long endOffset = Math.max(startOffset, context.getEndOffset(lease));
    cluster
        .scheduler()
        .runUrgently(
            () -> {
              var entries = new ArrayList<>(scanned.listEntries());
              entries.addAll(localEntries.listEntries(startOffset, endOffset));
              return LogIndex.EMPTY.addBlock(LogIndex.HeapBlock.parse(new EntryRun(0, entries)));
            },
            index -> {
              if (!isDrained) {
                loaded = new Loaded(index, scanned.getLastHash(), scanned.getOversizedEpochEnds());
                cache.addLoaded(this);
                nextHash = scanned.getLastHash() + 1;
                nextScanNanos = cluster.getNowNanos() + (cluster.getNowNanos() - startNanos);
                isScanPending = false;
                serveWaiters();
              }
              onEnded.run();
            });
  }

  private void serveWaiters() {
    List<Waiter> previous = List.copyOf(waiters);
    waiters.clear();
    previous.forEach(waiter -> loadIndex(waiter.hash, waiter.callback));
  }
}
