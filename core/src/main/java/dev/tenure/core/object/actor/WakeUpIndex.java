package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.claim.ResidentFactory;
import dev.tenure.core.object.turn.WakeUpWork;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bucket's index of objects that have an alarm, an undelivered outbox entry or a deletion.
 *
 * <p>A listing of the {@link WakeUpEntry} keys is in time order, so one request per scan finds
 * nothing to do. Every node lists, and takes the entries that hash to it; an overdue entry moves on
 * to the next node. Waking an object twice is harmless.
 *
 * <p>Invariant: an entry is deleted only after its object has answered a {@link WakeUpWork}, or is
 * known to be deleted. A wake-up never creates an object. Thread: the shard.
 */
final class WakeUpIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(WakeUpIndex.class);
  private static final int SCANS_BEFORE_REASSIGNMENT = 4;
  private static final int MAX_TAKEN_COUNT = 16_384;
  private static final int MAX_CONCURRENT_COUNT = 64;

  /** A call keeps its slot only this long, because one that is refused lasts until its deadline. */
  private static final Duration SLOT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration RETRY_SLOT_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ActorHost host;
  private final Duration scanInterval;

  private final TaskLimiter limiter = new TaskLimiter(MAX_CONCURRENT_COUNT);

  /** Runs the entries in {@link #failedKeys}, so that no first attempt waits behind them. */
  private final TaskLimiter retryLimiter = new TaskLimiter(MAX_CONCURRENT_COUNT);

  /** Runs the entries of deleted objects, which keep their slots until their blobs are deleted. */
  private final TaskLimiter deletionLimiter = new TaskLimiter(MAX_CONCURRENT_COUNT);

  private final ExpiringMap<String, Boolean> failedKeys;
  private final Set<String> takenKeys = new LinkedHashSet<>();
  private final PausedWakeUps pauses = new PausedWakeUps();
  private Cancellable scan = Cancellable.NONE;
  private ResidentFactory.@Nullable DeletionHandler deletionHandler;
  private boolean isStopped;

  WakeUpIndex(NodeContext context, ActorHost host, Duration scanInterval) {
    this.context = context;
    this.host = host;
    this.failedKeys = new ExpiringMap<>(context.scheduler(), Duration.ofMinutes(10));
    this.scanInterval = scanInterval;
  }

  void setDeletionHandler(ResidentFactory.DeletionHandler handler) {
    deletionHandler = handler;
  }

  void start() {
    long delayNanos = context.random().nextLong(scanInterval.toNanos());
    scan = context.scheduler().schedule(delayNanos, () -> listPage(""));
  }

  void stop() {
    isStopped = true;
    scan.cancel();
  }

  void addEntry(ObjectId objectId, long timeMillis, Runnable onDone) {
    new WakeUpEntry(ObjectKey.of(objectId), timeMillis)
        .write(context.backgroundBucket(), context.random(), onDone);
  }

  private void listPage(String startAfter) {
    if (host.isActive()) {
      BucketClient bucket = context.backgroundBucket();
      scan =
          bucket.listPage(
              WakeUpEntry.PREFIX,
              startAfter,
              page -> {
                if (startAfter.isEmpty()) {
                  pauses.updatePauses(page.entries(), bucket);
                }
                handlePage(page);
              });
    } else {
      scheduleScan();
    }
  }

  private void handlePage(Bucket.Page page) {
    boolean[] isScanComplete = {false};
    SlicedVisit.start(
        context.scheduler(),
        SlicedVisit.Pace.SCAN,
        page.entries().stream().takeWhile(_ -> !isScanComplete[0]).iterator(),
        entry -> isScanComplete[0] = !visitEntry(entry.key()),
        () -> {
          if (isStopped) {
            return;
          }
          if (page.truncated() && !isScanComplete[0]) {
            listPage(page.entries().getLast().key());
          } else {
            scheduleScan();
          }
        });
  }

  /** Takes the entry if it is this node's, and returns whether the scan continues. */
  private boolean visitEntry(String key) {
    WakeUpEntry parsed = WakeUpEntry.parseKey(key).orElse(null);
    if (parsed == null) {
      return true;
    }
    long timeMillis = parsed.timeMillis();
    long delayMillis = timeMillis - context.scheduler().getWallMillis();
    if (delayMillis > 2 * scanInterval.toMillis() || takenKeys.size() >= MAX_TAKEN_COUNT) {
      return false;
    }
    ObjectKey objectKey = parsed.objectKey();
    if (isAssignedHere(objectKey, -delayMillis) && takenKeys.add(key)) {
      context
          .scheduler()
          .schedule(
              Duration.ofMillis(Math.max(0, delayMillis)).toNanos(),
              () -> queueWakeUp(key, timeMillis, objectKey));
    }
    return true;
  }

  private void queueWakeUp(String key, long timeMillis, ObjectKey objectKey) {
    selectLimiter(key).submit(onDone -> wakeUp(key, timeMillis, objectKey, onDone));
  }

  private TaskLimiter selectLimiter(String key) {
    if (WakeUpEntry.parseDeletedRevision(key).isPresent()) {
      return deletionLimiter;
    }
    return hasFailed(key) ? retryLimiter : limiter;
  }

  private boolean hasFailed(String key) {
    return failedKeys.get(key) != null;
  }

  private boolean isAssignedHere(ObjectKey objectKey, long overdueMillis) {
    List<Member> members = context.cluster().getMembers();
    if (members.isEmpty()) {
      return false;
    }
    long shift = Math.max(0, overdueMillis) / (SCANS_BEFORE_REASSIGNMENT * scanInterval.toMillis());
    Member assignee = members.get(Math.floorMod(objectKey.low() + shift, members.size()));
    return assignee.peer().processId().equals(context.cluster().getLocalPeer().processId());
  }

  private void wakeUp(String key, long timeMillis, ObjectKey objectKey, Runnable onDone) {
    var slotRelease = new Pending<Boolean>();
    slotRelease.await(_ -> onDone.run());
    Runnable finish =
        () -> {
          takenKeys.remove(key);
          slotRelease.complete(true);
        };
    if (isStopped || pauses.isPaused(objectKey)) {
      finish.run();
      return;
    }
    BucketClient bucket = context.backgroundBucket();
    // The bucket may refuse only deletions, which must not stop later wake-ups.
    Runnable deleteEntry =
        () -> {
          bucket.delete(key, finish);
          slotRelease.complete(true);
        };
    OptionalLong deletedRevision = WakeUpEntry.parseDeletedRevision(key);
    if (deletedRevision.isPresent()) {
      Objects.requireNonNull(deletionHandler)
          .finishDeletion(
              objectKey,
              deletedRevision.getAsLong(),
              WakeUpEntry.parseMaxDeletedEpoch(key),
              isFinished -> {
                if (isFinished) {
                  deleteEntry.run();
                } else {
                  finish.run();
                }
              });
      return;
    }
    Consumer<ObjectId> callObject =
        objectId -> {
          host.recordEvent("object_woken_up");
          byte[] body = new ByteWriter().writeVarint(timeMillis).toByteArray();
          var call = new Invocation.Call(WakeUpWork.OPERATION, body, true);
          Duration timeout = hasFailed(key) ? RETRY_SLOT_TIMEOUT : SLOT_TIMEOUT;
          Cancellable timer =
              context.scheduler().schedule(timeout.toNanos(), () -> slotRelease.complete(true));
          host.callObject(
              objectId,
              call,
              _ -> {
                timer.cancel();
                failedKeys.remove(key);
                deleteEntry.run();
              },
              _ -> {
                timer.cancel();
                failedKeys.put(key, true);
                finish.run();
              });
        };
    bucket.get(
        HistoryKeys.getHeadKey(objectKey),
        found -> {
          Head head = found.isEmpty() ? Head.ABSENT : decodeHead(key, objectKey, found.get());
          if (head != null && head.id() != null) {
            callObject.accept(head.id());
            return;
          }
          // A head that the bucket has lost may be put back, and then still needs its entry (R18).
          HeadWitness.read(
              bucket,
              objectKey,
              witness -> {
                if (head != null && !witness.isAheadOf(head)) {
                  deleteEntry.run();
                } else if (witness.id() != null && !witness.isOwnerless()) {
                  callObject.accept(witness.id());
                } else {
                  finish.run();
                }
              });
        });
  }

  private static @Nullable Head decodeHead(String key, ObjectKey objectKey, Bucket.Found found) {
    try {
      return Head.decode(objectKey, found.body());
    } catch (MalformedDataException e) {
      LOGGER.warn("cannot wake up the object of {}: {}", key, e.getMessage());
      return null;
    }
  }

  private void scheduleScan() {
    scan = context.scheduler().schedule(scanInterval.toNanos(), () -> listPage(""));
  }
}
