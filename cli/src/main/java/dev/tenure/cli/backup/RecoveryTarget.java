package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.HeadOwners;
import dev.tenure.cli.scan.LoggedWrites;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a recovery may replace an object's head. It avoids a deletion where it can,
 * because that also erases the object's salvaged writes.
 *
 * <p>Thread: one at a time.
 */
final class RecoveryTarget {
  /** Exceeds a node's default idle timeout. */
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BucketSession session;
  private final ObjectKey key;
  private final long startNanos = CommandEnvironment.getCurrent().getMonotonicNanos();

  RecoveryTarget(BucketSession session, ObjectKey key) {
    this.session = session;
    this.key = key;
  }

  /**
   * Reads the head, after the release of an object without writes. A damaged head counts as empty
   * once a drain has salvaged the object's last known write and no later claim is known, which
   * shows that its owner has ended.
   */
  StoredHead readHead(LoggedWrites loggedWrites) {
    var found = session.readKey(HistoryKeys.getHeadKey(key));
    if (found.isPresent()
        && !ConditionalWriter.isIntact(found.get().body())
        && isLastWriteSalvaged(loggedWrites)
        && isStillDamaged()) {
      return new StoredHead(Head.ABSENT, found.get().etag());
    }
    StoredHead stored = session.readHead(key);
    while (stored.head().getLastPosition().sequence() == 0
        && HeadOwners.hasOwner(session, stored.head())
        && CommandEnvironment.getCurrent().getMonotonicNanos() - startNanos
            < RELEASE_TIMEOUT_NANOS) {
      CommandEnvironment.getCurrent().sleep(Duration.ofNanos(POLL_INTERVAL_NANOS));
      stored = session.readHead(key);
    }
    loggedWrites.checkHead(key, stored.head());
    return stored;
  }

  /** Throws a {@link BucketSession.HistoryException} if {@code head} has writes or an owner. */
  void checkReplaceable(Head head) {
    if (head.getLastPosition().sequence() > 0) {
      throw new BucketSession.HistoryException(
          "exists in the cluster; export what it holds now if you need that, and delete it first."
              + " That also erases any writes that 'tenure salvage' lists for it. To keep those, run"
              + " 'tenure backup --allow-incomplete' before the deletion");
    }
    HeadOwners.checkNoOwner(session, head);
  }

  /** One read may have been damaged in transit. */
  private boolean isStillDamaged() {
    return session
        .readKey(HistoryKeys.getHeadKey(key))
        .filter(found -> !ConditionalWriter.isIntact(found.body()))
        .isPresent();
  }

  private boolean isLastWriteSalvaged(LoggedWrites loggedWrites) {
    List<WriteRecord> salvaged =
        session.read(
            callback -> new SalvageStore(session.getStore()).readObjectWrites(key, callback));
    if (salvaged.isEmpty()) {
      return false;
    }
    HeadWitness witness =
        session.await(callback -> HeadWitness.read(session.getStore(), key, callback));
    var positions = salvaged.stream().map(WriteRecord::position).toList();
    return witness.epoch() <= positions.getLast().epoch()
        && SalvageStore.WRITE_ORDER.compare(witness.lastPosition(), positions.getLast()) <= 0
        && positions.containsAll(loggedWrites.getLastPositions(key));
  }
}
