package dev.tenure.node.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.node.admin.ReportedLosses.DamagedObject;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the leases, loss records and registered nodes once. At its timeout it reports what it has,
 * so that an operator gets an answer during a bucket outage.
 *
 * <p>Thread: the loop.
 */
public final class BucketStatusReader {
  /** Each costs up to five requests. */
  private static final int MAX_CHECKED_OBJECTS = 100;

  private final HistoryStore store;
  private final BucketClient bucket;
  private final Consumer<BucketStatus> callback;
  private final List<Cancellable> operations = new ArrayList<>();
  private final List<Lease> leases = new ArrayList<>();
  private final List<LossRecord> losses = new ArrayList<>();
  private final List<RegisteredNode> nodes = new ArrayList<>();
  private final List<BatchRecord> batches = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final Set<ObjectKey> reportedObjects = new HashSet<>();
  private final List<DamagedObject> damagedObjects = new ArrayList<>();
  private int nodeReportCount;
  private int clientReportCount;
  private boolean isFinished;
  private int pendingCount;

  private BucketStatusReader(
      BucketClient bucket, Scheduler scheduler, Consumer<BucketStatus> callback) {
    // Only writes use the random generator.
    this.store = new HistoryStore(bucket, scheduler, new SplittableRandom());
    this.bucket = bucket;
    this.callback = callback;
  }

  /** {@code expectedClusterId} is null for a reader that belongs to no cluster. */
  public static void readStatus(
      BucketClient bucket,
      Scheduler scheduler,
      @Nullable UUID expectedClusterId,
      Duration timeout,
      Consumer<BucketStatus> callback) {
    var reader = new BucketStatusReader(bucket, scheduler, callback);
    reader.operations.add(scheduler.schedule(timeout.toNanos(), reader::handleTimeout));
    reader.checkCluster(expectedClusterId);
    reader.listKeys(MemberKeys.PREFIX, reader::readLease);
    reader.listKeys(BatchStore.OPEN_PREFIX, reader::readBatch);
    reader.listKeys(LossRecord.PREFIX, reader::readLoss);
    reader.listKeys(
        RegisteredNode.PREFIX, key -> RegisteredNode.parseKey(key).ifPresent(reader.nodes::add));
  }

  private void checkCluster(@Nullable UUID expectedClusterId) {
    decodeObject(
        ClusterIdentity.KEY,
        body -> {
          if (expectedClusterId != null
              && !ClusterIdentity.decode(body).clusterId().equals(expectedClusterId)) {
            errors.add(BucketStatus.LOST_CLUSTER_ERROR);
          }
        },
        () -> errors.add("no cluster at this bucket and prefix: cluster.json is missing"));
  }

  private void readLease(String memberKey) {
    MemberKeys.parseKey(memberKey)
        .map(member -> Lease.getKey(member.incarnation()))
        .ifPresentOrElse(
            key ->
                decodeObject(
                    key,
                    body -> leases.add(Lease.decode(key, body)),
                    () -> errors.add(key + " is missing")),
            () -> errors.add("cannot read " + memberKey + ": damaged, or of a newer version"));
  }

  private void readLoss(String key) {
    if (key.startsWith(LossReport.PREFIX)) {
      LossReport.parseNodeKey(key).ifPresentOrElse(this::addNodeReport, () -> clientReportCount++);
    } else if (key.endsWith(LossRecord.KEY_SUFFIX)) {
      decodeObject(key, body -> losses.add(LossRecord.decode(key, body)), () -> {});
    }
  }

  private void addNodeReport(ObjectKey objectKey) {
    nodeReportCount++;
    if (reportedObjects.add(objectKey) && reportedObjects.size() <= MAX_CHECKED_OBJECTS) {
      this.<HistoryResult<HeadStatus>>startOperation(
          done -> {
            new HeadCheck(store, objectKey).classifyHead(done);
            return Cancellable.NONE;
          },
          result -> {
            if (result instanceof Success<HeadStatus>(HeadStatus.Damaged damaged)) {
              ObjectId id = damaged.findId();
              String object = Objects.toString(id, HistoryKeys.getHeadKey(objectKey));
              damagedObjects.add(new DamagedObject(object, damaged.describe(id)));
            }
          });
    }
  }

  private void readBatch(String openKey) {
    String key = BatchStore.PREFIX + openKey.substring(BatchStore.OPEN_PREFIX.length());
    decodeObject(key, body -> batches.add(Json.decode(key, body, BatchRecord.class)), () -> {});
  }

  private void decodeObject(String key, Consumer<byte[]> decoder, Runnable onMissing) {
    getObject(
        key,
        found -> {
          try {
            found.map(Bucket.Found::body).ifPresentOrElse(decoder, onMissing);
          } catch (MalformedDataException e) {
            errors.add(String.valueOf(e.getMessage()));
          }
        });
  }

  private void getObject(String key, Consumer<Optional<Bucket.Found>> onResult) {
    startOperation(done -> bucket.get(key, done), onResult);
  }

  private void listKeys(String prefix, Consumer<String> onKey) {
    this.<List<Bucket.Entry>>startOperation(
        done -> bucket.listAll(prefix, done),
        entries -> entries.forEach(entry -> onKey.accept(entry.key())));
  }

  private <T> void startOperation(Function<Consumer<T>, Cancellable> start, Consumer<T> onResult) {
    pendingCount++;
    operations.add(
        start.apply(
            result -> {
              onResult.accept(result);
              if (--pendingCount == 0 && !isFinished) {
                finish();
              }
            }));
  }

  private void handleTimeout() {
    Bucket.Failure failure = bucket.getLastFailure();
    errors.add(BucketStatus.TIMEOUT_ERROR + (failure == null ? "" : ": " + failure.reason()));
    finish();
  }

  private void finish() {
    isFinished = true;
    operations.forEach(Cancellable::cancel);
    leases.sort(Comparator.comparing((Lease lease) -> lease.owner().name()));
    batches.removeIf(batch -> batch.state().isFinal());
    batches.sort(Comparator.comparingLong(BatchRecord::startMillis));
    losses.sort(Comparator.comparingLong(LossRecord::timeMillis));
    var reports =
        new ReportedLosses(
            nodeReportCount,
            clientReportCount,
            damagedObjects.stream().sorted(Comparator.comparing(DamagedObject::object)).toList(),
            Math.max(0, reportedObjects.size() - MAX_CHECKED_OBJECTS));
    callback.accept(new BucketStatus(leases, losses, reports, nodes, batches, errors, Map.of()));
  }
}
