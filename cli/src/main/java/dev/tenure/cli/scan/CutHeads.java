package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.agrona.collections.LongHashSet;

/**
 * Keeps the heads that no node would open out of a cut: damaged ones (R18) and staged ones (R21).
 *
 * <p>Thread: any.
 */
final class CutHeads {
  private final BucketSession session;
  private final BatchStore batches;

  /** One that commits during the listing may have heads that the listing has passed. */
  private final Map<UUID, BatchRecord> stagedBatches = new HashMap<>();

  private final LongHashSet checkedHashes = new LongHashSet();

  /** Precedes the listing of the heads. */
  CutHeads(BucketSession session) {
    this.session = session;
    this.batches = new BatchStore(session.getStore());
    for (BatchRecord batch : session.readBucketStatus().openBatches()) {
      if (!batch.state().isCommitted()) {
        stagedBatches.put(batch.id(), batch);
      }
    }
  }

  /** Throws a {@link BucketSession.HistoryException} for such a head. */
  void checkHead(ObjectKey key) {
    markChecked(key);
    HeadStatus status = session.read(new HeadCheck(session.getStore(), key)::classifyHead);
    if (status instanceof HeadStatus.Damaged damaged) {
      throw new BucketSession.HistoryException(damaged.describe(damaged.findId()));
    }
    Head head = status.stored().head();
    Optional<BatchRecord> batch =
        session
            .<Optional<BatchRecord>>read(callback -> batches.findUncommittedBatch(head, callback))
            .or(
                () ->
                    Optional.ofNullable(head.creation())
                        .filter(mark -> mark.isUnclaimedIn(head))
                        .map(mark -> stagedBatches.get(mark.batchId())));
    if (batch.isPresent()) {
      throw new BucketSession.HistoryException(head.id() + ": " + batch.get().describeState());
    }
  }

  /** Lists the objects that have a witness, but whose heads were skipped or not listed. */
  List<ObjectKey> listUncheckedKeys() {
    var keys = new ArrayList<ObjectKey>();
    session.visitEntries(
        HeadWitness.PREFIX,
        entry -> HeadWitness.parseKey(entry.key()).filter(this::markChecked).ifPresent(keys::add));
    return keys;
  }

  private synchronized boolean markChecked(ObjectKey key) {
    return checkedHashes.add(key.high());
  }
}
