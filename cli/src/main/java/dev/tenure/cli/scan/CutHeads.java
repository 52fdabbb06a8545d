package dev.tenure.cli.scan;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.CreationMark;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Keeps the objects of an import or recovery out of a cut that could hold only a part of them
 * (R21), and finds the objects whose heads the listing has not led to (R18).
 *
 * <p>Thread: any.
 */
final class CutHeads {
  private final BucketSession session;
  private final BatchStore batches;

  /** The batches that had written all their heads, if they have alarms or outboxes. */
  private final Set<String> committedBatchKeys;

  private final LongHashSet visitedHashes = new LongHashSet();

  /** Precedes the listing of the heads. */
  CutHeads(BucketSession session) {
    this.session = session;
    this.batches = new BatchStore(session.getStore());
    committedBatchKeys = new HashSet<>(session.listKeys(BatchStore.PREFIX));
    for (BatchRecord batch : session.readBucketStatus().openBatches()) {
      if (!batch.state().isCommitted()) {
        committedBatchKeys.remove(BatchStore.PREFIX + batch.id());
      }
    }
  }

  /** Whether {@code head} is that of an aborted batch, so that its object will never run. */
  boolean isAborted(Head head) {
    return session
        .<Optional<BatchRecord>>read(callback -> batches.findUncommittedBatch(head, callback))
        .filter(batch -> batch.state() == BatchRecord.State.ABORTED)
        .isPresent();
  }

  /**
   * Throws a {@link BucketSession.HistoryException} if the batch of {@code head} is not committed,
   * or may have heads that the listing has passed and the cut has writes through {@code position}.
   */
  void checkBatch(Head head, Position position) {
    Optional<BatchRecord> batch =
        session.read(callback -> batches.findUncommittedBatch(head, callback));
    if (batch.isPresent()) {
      throw new BucketSession.HistoryException(head.id() + ": " + batch.get().describeState());
    }
    CreationMark mark = head.creation();
    if (mark != null
        && position.sequence() > 0
        && !committedBatchKeys.contains(BatchStore.PREFIX + mark.batchId())
        && isCommitted(mark.batchId())) {
      throw new BucketSession.HistoryException(
          head.id() + ": was imported or recovered during this command; run it again");
    }
  }

  /** A mark outlives the deletion of its object, and a restored cluster has none of the batches. */
  private boolean isCommitted(UUID batchId) {
    return session
        .<Optional<BatchRecord>>read(callback -> batches.readBatch(batchId, callback))
        .filter(batch -> batch.state().isCommitted())
        .isPresent();
  }

  /**
   * Lists the objects that have a witness or a blob, but whose heads were skipped or not listed.
   */
  Collection<ObjectKey> listUnvisitedKeys() {
    var keys = new ConcurrentLinkedQueue<ObjectKey>();
    Consumer<Optional<ObjectKey>> addKey =
        key -> key.filter(this::markVisited).ifPresent(keys::add);
    session.visitEntries(
        HeadWitness.PREFIX, entry -> addKey.accept(HeadWitness.parseKey(entry.key())));
    // An object has many blobs, so they are listed in parallel, by the first digit of its hash.
    Workers.runAll(
        IntStream.range(0, 16).mapToObj(Integer::toHexString).toList(),
        digit ->
            session.visitEntries(
                HistoryKeys.BLOB_PREFIX + digit,
                entry -> addKey.accept(HistoryKeys.parseObjectOfBlob(entry.key()))));
    return keys;
  }

  /** Returns false if the object was marked before. */
  synchronized boolean markVisited(ObjectKey key) {
    return visitedHashes.add(key.high());
  }
}
