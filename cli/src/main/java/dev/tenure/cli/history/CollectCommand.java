package dev.tenure.cli.history;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.node.clock.ClockLag;
import dev.tenure.node.s3.BucketOptions;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Deletes orphaned uploads, and applies a retention to the objects that no node holds. */
@Command(
    name = "collect",
    description =
        "Delete uploads that no head refers to, and optionally old history. It is safe beside a"
            + " running cluster.")
public final class CollectCommand implements Callable<Integer> {
  private record Report(
      long cutObjects, long deletedBlobs, long deletedBytes, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectSelection objects = new ObjectSelection();

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "Also remove history older than this, such as 30d, for good. Default: keep all history.")
  private @Nullable Duration retention;

  private final MemoryBudget memory = new MemoryBudget();
  private final Map<IncarnationId, Optional<Lease>> drainedLogs = new ConcurrentHashMap<>();
  private final Set<ClockLag> reportedLags = ConcurrentHashMap.newKeySet();
  private final AtomicLong cutCount = new AtomicLong();
  private final AtomicLong blobCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();

  @Override
  public Integer call() {
    try (var session = BucketSession.open(bucket)) {
      session.checkWritable();
      var scan = new ObjectScan(session, output.getErr());
      scan.visit(objects.getIds(), "collect", key -> collect(session, key));
      eraseLateSalvage(session, scan);
      if (objects.getIds().isEmpty()) {
        deleteFenceVersions(session);
      }
      output.print(
          new Report(cutCount.get(), blobCount.get(), byteCount.get(), scan.getErrors()),
          "cut the history of %s objects; deleted %s blobs with %s bytes"
              .formatted(cutCount, blobCount, byteCount));
      return scan.getExitCode();
    }
  }

  /**
   * A failure is repeated while the head keeps changing, because a node deletes superseded blobs.
   */
  void collect(BucketSession session, ObjectKey key) {
    HistoryCollector.Collected collected =
        session.retryWhileHeadChanges(
            key,
            () -> session.readIntactHead(key),
            StoredHead::head,
            stored -> session.collectGarbage(key, updateHead(session, key, stored)));
    blobCount.addAndGet(collected.blobCount());
    byteCount.addAndGet(collected.byteCount());
  }

  /** A delayed request may have stored salvaged writes again after their erasure (R11). */
  private void eraseLateSalvage(BucketSession session, ObjectScan scan) {
    Set<ObjectKey> named = objects.getIds().stream().map(ObjectKey::of).collect(Collectors.toSet());
    var salvage = new SalvageStore(session.getStore());
    scan.visitKeys(
        session.listKeys(SalvageBlob.PREFIX).stream()
            .flatMap(key -> SalvageBlob.parseKey(key).stream())
            .map(SalvageBlob::objectKey)
            .filter(key -> named.isEmpty() || named.contains(key))
            .collect(Collectors.toSet()),
        "collect salvage",
        key -> session.<List<Boolean>>read(callback -> salvage.eraseWrites(key, callback)));
  }

  /** Release 0.3.0 has emptied the fences of drained logs, and kept their earlier versions (R9). */
  private void deleteFenceVersions(BucketSession session) {
    Workers.runAll(
        session.listKeys(Segment.PREFIX),
        key -> {
          if (Segment.parseIncarnation(key)
              .flatMap(log -> findDrainedLease(session, log))
              .isPresent()) {
            session.<Bucket.Deleted>await(
                callback -> session.getBucketClient().deleteEarlierVersions(key, callback));
          }
        });
  }

  private Head updateHead(BucketSession session, ObjectKey key, StoredHead stored) {
    if (stored.head().isTombstone()) {
      return session.await(
          callback -> new HistoryCollector(session.getStore()).fenceUploads(key, stored, callback));
    }
    // Either clock may have stamped the writes.
    long nowMillis =
        Math.min(CommandEnvironment.getCurrent().getWallMillis(), session.getStoreMillis());
    return retention == null || !isReleased(session, key, stored.head())
        ? stored.head()
        : cutHistory(session, key, stored, nowMillis - retention.toMillis());
  }

  /** The head of an object that was idle when its owner crashed goes on naming that owner. */
  private boolean isReleased(BucketSession session, ObjectKey key, Head head) {
    IncarnationId owner = head.owner();
    return owner == null
        || findDrainedLease(session, owner)
            .filter(
                lease -> {
                  Succession.HeirLog heirLog = lease.getSuccession().findHeirLog(key, head.epoch());
                  return heirLog == null
                      || findDrainedLease(session, heirLog.incarnation()).isPresent();
                })
            .isPresent();
  }

  private Optional<Lease> findDrainedLease(BucketSession session, IncarnationId log) {
    String key = Lease.getKey(log);
    return drainedLogs.computeIfAbsent(
        log,
        _ ->
            session
                .readKey(key, stored -> Lease.decode(key, stored))
                .filter(lease -> lease.state() == Lease.State.DRAINED));
  }

  /**
   * Returns the latest head, or the old one if there is nothing to cut or a node claims it first.
   */
  private Head cutHistory(
      BucketSession session, ObjectKey key, StoredHead stored, long timeMillis) {
    Head head = stored.head();
    Manifest manifest = head.manifest();
    var history = new History(key, manifest);
    long sequence = findExpiredSequence(session, history, timeMillis);
    if (sequence == manifest.getStart().sequence()) {
      return head;
    }
    Head next =
        head.advance(
            memory.runWithin(
                history.estimateRestoreBytes(), () -> rewriteHistory(session, key, head, sequence)),
            0);
    session.runOperation(
        onDone -> new HeldHeads(session.getStore()).preserveFinalHead(key, head, onDone));
    HeadResult result =
        session.await(
            callback ->
                new HeadCommitter(session.getStore(), key)
                    .commit(new Amendment(stored, next), callback));
    if (result instanceof Replaced) {
      return head;
    }
    cutCount.incrementAndGet();
    // The CAS also succeeds if the bucket has lost a later head, whose blobs must stay (R18).
    return session.readIntactHead(key).head();
  }

  /** Returns the last sequence that precedes {@code timeMillis} by its stamp and by the store. */
  private long findExpiredSequence(BucketSession session, History history, long timeMillis) {
    Mark expired = session.findRetainedPrefixEnd(history, new HistoryPoint.AtTime(timeMillis - 1));
    if (expired.sequence() == history.manifest().getStart().sequence()) {
      return expired.sequence();
    }
    // The listing follows the read of the head, because the clocks may go wrong during the run.
    Optional<ClockLag> limiting =
        session.listKeys(ClockLag.PREFIX).stream()
            .flatMap(key -> ClockLag.parseKey(key).stream())
            .filter(lag -> lag.limitCutMillis(timeMillis) <= expired.timeMillis())
            .min(Comparator.comparingLong(lag -> lag.limitCutMillis(timeMillis)));
    if (limiting.isEmpty()) {
      return expired.sequence();
    }
    ClockLag lag = limiting.get();
    if (reportedLags.add(lag)) {
      output
          .getErr()
          .printf(
              "keeping more history, because nodes stamped writes up to %d s behind the store's clock: %s%n",
              lag.lagMillis() / 1000, lag.getKey());
    }
    var point = new HistoryPoint.AtTime(lag.limitCutMillis(timeMillis) - 1);
    return session.findRetainedPrefixEnd(history, point).sequence();
  }

  private static Manifest rewriteHistory(
      BucketSession session, ObjectKey key, Head head, long sequence) {
    Collection<Position> pins =
        Pins.loadPins(session.readLatestState(new History(key, head.manifest()))).values();
    var uploader =
        new BlobUploader(session.getStore(), HistoryConfig.createDefault(), key, head.revision());
    var rewriter = new HistoryRewriter(uploader, head.manifest());
    Manifest shortened = session.read(callback -> rewriter.purgeThrough(sequence, false, callback));
    return session.read(callback -> rewriter.keepPins(shortened, pins, callback));
  }
}
