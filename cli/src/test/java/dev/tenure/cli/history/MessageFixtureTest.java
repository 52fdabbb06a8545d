package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.DeliveryReceipt;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.FormatVersion;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Writes the records of messages. Each record has an epoch of its own, by default. */
abstract class MessageFixtureTest extends BackupFixtureTest {
  static final UUID CLUSTER_ID = new UUID(1, 1);
  static final Operation WRITE = new Operation.Put("key", new byte[1]);

  /** A stamp after the time of any cut. */
  static final long LATER_MILLIS = System.currentTimeMillis() + Duration.ofDays(1).toMillis();

  /** Whether a record continues the epoch of its predecessor, as those of one owner do. */
  boolean continuesEpochs;

  /**
   * A cut that has {@code effect} of {@code dependent} must have {@code cause} of {@code
   * counterpart}.
   */
  record Dependency(ObjectId dependent, Position effect, ObjectId counterpart, Position cause) {}

  final List<Dependency> dependencies = new CopyOnWriteArrayList<>();

  private BucketSession cluster;
  private int formatVersion;

  @BeforeEach
  void openClusterSession() {
    cluster = openSession("test");
  }

  @AfterEach
  void closeClusterSession() {
    cluster.close();
  }

  void createClusterWithFormat(int version) {
    createCluster(version, 1);
  }

  void createCluster(int version, long firstEpoch) {
    formatVersion = version;
    cluster.writeKey(
        ClusterIdentity.KEY,
        cluster.readKey(ClusterIdentity.KEY).map(Bucket.Found::etag).orElse(null),
        Json.encode(new ClusterIdentity(CLUSTER_ID, firstEpoch), version));
  }

  OutboxEntry.Delivery sendMessage(
      ObjectId sender, ObjectId target, long timeMillis, Operation... otherOperations) {
    Position order = readNextPosition(sender);
    var message =
        new OutboxEntry.Delivery(order.sequence(), target, CLUSTER_ID, order, new byte[0], false);
    var send = new Operation.AddOutboxEntry(message.id(), message.encode());
    appendRecord(
        sender,
        timeMillis,
        Stream.concat(Stream.of(send), Stream.of(otherOperations)).toArray(Operation[]::new));
    return message;
  }

  void applyMessage(ObjectId sender, OutboxEntry.Delivery message, long timeMillis) {
    ObjectKey key = ObjectKey.of(message.target());
    Head head = cluster.readHead(key).head();
    String inboxKey = SystemKeys.getInboxKey(CLUSTER_ID, sender);
    ObjectState state = cluster.readLatestState(new History(key, head.manifest()));
    InboxEntry entry =
        InboxEntry.load(state, head.claim().appliedWork(), inboxKey)
            .addMessage(
                message.order(),
                readNextPosition(message.target()).epoch(),
                InboxEntry.LostEpochs.NONE);
    dependencies.add(
        new Dependency(
            message.target(), readNextPosition(message.target()), sender, message.order()));
    appendRecord(message.target(), timeMillis, new Operation.SystemPut(inboxKey, entry.encode()));
  }

  void removeMessage(
      ObjectId sender, OutboxEntry.Delivery message, long timeMillis, Position receipt) {
    appendRecord(
        sender,
        timeMillis,
        new Operation.RemoveOutboxEntry(message.id()),
        DeliveryReceipt.createOperation(receipt));
  }

  /** Adds two records to the sender, and one to the target. */
  void deliverMessage(ObjectId sender, long senderMillis, ObjectId target, long targetMillis) {
    OutboxEntry.Delivery message = sendMessage(sender, target, senderMillis);
    Position receipt = readNextPosition(target);
    applyMessage(sender, message, targetMillis);
    dependencies.add(new Dependency(sender, readNextPosition(sender), target, receipt));
    if (formatVersion >= FormatVersion.ERASURE_LIMIT) {
      removeMessage(sender, message, senderMillis, receipt);
    } else {
      appendRecord(sender, senderMillis, new Operation.RemoveOutboxEntry(message.id()));
    }
  }

  /** Recovers the current state of {@code sender} after a successor has sent to {@code target}. */
  void recoverAfterLaterMessage(ObjectId sender, ObjectId target) {
    checkSuccess(runBackup());
    eraseObject(sender, "delete");
    deliverMessage(sender, 2, target, 2);
    eraseObject(sender, "delete");
    enableFormat5();
    checkSuccess(runRestore("test", sender.toString()));
  }

  void appendRecord(ObjectId id, long timeMillis, Operation... operations) {
    var record = new WriteRecord(readNextPosition(id), timeMillis, "user", 1, List.of(operations));
    appendRecords(cluster, id, List.of(record));
  }

  /** {@code erasure} is "purge", "delete" or "none". */
  void eraseObject(ObjectId id, String erasure) {
    if (formatVersion >= FormatVersion.ERASURE_LIMIT && !erasure.equals("none")) {
      storeHeldHead(id);
    }
    eraseWithoutHeldHead(id, erasure);
  }

  void storeHeldHead(ObjectId id) {
    ObjectKey key = ObjectKey.of(id);
    Head head = cluster.readHead(key).head();
    cluster.runOperation(
        onDone -> new HeldHeads(cluster.getStore()).preserveFinalHead(key, head, onDone));
  }

  /**
   * Acts as an earlier release does, or an owner that has listed the holds before there was one.
   */
  void eraseWithoutHeldHead(ObjectId id, String erasure) {
    ObjectKey key = ObjectKey.of(id);
    switch (erasure) {
      case "purge" -> updateHead(key, head -> purgeHistory(key, head));
      case "delete" -> updateHead(key, head -> createTombstone(key, head));
      default -> {}
    }
  }

  /** Gives the object an owner that has died. Its log is open without a {@code closure}. */
  void claimObject(ObjectId id, long minEpoch, Lease.@Nullable Closure closure) {
    ObjectKey key = ObjectKey.of(id);
    updateHead(
        key,
        head ->
            head.advance(head.manifest(), 1)
                .withNewEpoch(id, writeLog(cluster, key, new Position(1, 1), closure), minEpoch));
  }

  static Lease renewLease(Lease lease, long renewalCount, long uploadedMillis) {
    return new Lease(
        lease.incarnation(),
        lease.owner(),
        lease.applicationVersion(),
        lease.durationMillis(),
        lease.state(),
        lease.writerId(),
        lease.counter() + renewalCount,
        lease.ensemble(),
        lease.settledCopyId(),
        lease.floor(),
        lease.uploaded(),
        uploadedMillis,
        lease.checkpointedEnd(),
        lease.closure(),
        lease.succession());
  }

  private Position readNextPosition(ObjectId id) {
    Head head = cluster.readHead(ObjectKey.of(id)).head();
    Position last = head.getLastPosition();
    long epoch = continuesEpochs && last.sequence() > 0 ? last.epoch() : head.epoch() + 1;
    return new Position(epoch, last.sequence() + 1);
  }

  void updateHead(ObjectKey key, UnaryOperator<Head> update) {
    StoredHead stored = cluster.readHead(key);
    Head next = update.apply(stored.head());
    cluster.writeKey(
        HistoryKeys.getHeadKey(key), stored.etag(), next.encode(key, UUID.randomUUID()));
    cluster.collectGarbage(key, next);
  }

  private Head purgeHistory(ObjectKey key, Head head) {
    var rewriter =
        new HistoryRewriter(
            new BlobUploader(
                cluster.getStore(), HistoryConfig.createDefault(), key, head.revision()),
            head.manifest());
    return head.advance(
        cluster.read(
            callback -> rewriter.purgeThrough(head.getLastPosition().sequence(), false, callback)),
        1);
  }

  private Head createTombstone(ObjectKey key, Head head) {
    if (formatVersion < FormatVersion.APPLIED_WORK) {
      return head.createTombstone();
    }
    var builder = SystemKeys.createAppliedWorkBuilder(head.claim().appliedWork(), 0);
    return head.createTombstone()
        .withAppliedWork(
            builder.addState(cluster.readLatestState(new History(key, head.manifest()))).build());
  }
}
