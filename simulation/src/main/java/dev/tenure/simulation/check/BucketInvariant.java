package dev.tenure.simulation.check;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.FormatVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules for heads, blobs and leases that hold with any application and any traffic. A body that
 * a scenario has stored without notifying the observers is not compared with its successor.
 */
public final class BucketInvariant implements BucketStore.Observer {
  private static final String BLOB_PREFIX = "history/";

  private final BucketStore bucket;
  private final BucketInspector inspector;
  private final Map<String, byte[]> observedBodies = new HashMap<>();
  private final Map<String, Integer> firstBlobHashes = new HashMap<>();

  /** The highest deleted epoch that any head of each object has had. */
  private final Map<ObjectKey, Long> deletedEpochs = new HashMap<>();

  private int enabledFormat;

  private BucketInvariant(BucketStore bucket) {
    this.bucket = bucket;
    this.inspector = new BucketInspector(bucket);
  }

  /** Returns a store that throws a {@link Violation} from each change that breaks a rule. */
  public static BucketStore createCheckedStore(World world) {
    var bucket = new BucketStore(world);
    bucket.addObserver(new BucketInvariant(bucket));
    return bucket;
  }

  @Override
  public void handleChange(String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body != null) {
      checkFormat(key, body);
    }
    if (key.startsWith(BLOB_PREFIX)) {
      checkBlobChange(key, previousBody, body);
    } else if (key.startsWith(HistoryKeys.HEAD_PREFIX) || key.startsWith(Lease.PREFIX)) {
      if (body == null) {
        throw new Violation("P5", "%s was deleted", key);
      }
      byte[] observed = observedBodies.put(key, body);
      HistoryKeys.parseHeadKey(key).ifPresent(objectKey -> recordDeletion(objectKey, body));
      if (observed == null || !Arrays.equals(observed, previousBody)) {
        return;
      }
      HistoryKeys.parseHeadKey(key)
          .ifPresentOrElse(
              objectKey ->
                  checkHeadChange(
                      objectKey, Head.decode(objectKey, observed), Head.decode(objectKey, body)),
              () -> checkLeaseChange(Lease.decode(key, observed), Lease.decode(key, body)));
    }
  }

  /** Returns the version that an envelope or a JSON document states, or 0 for another body. */
  public static int readFormatVersion(byte[] body) {
    return body.length > 4 && body[0] == 'T' && body[1] == 'N'
        ? body[4]
        : Json.findFormatVersion(body).orElse(0);
  }

  /** The previous release must be able to read everything until the newest format is enabled. */
  private void checkFormat(String key, byte[] body) {
    if (key.equals(ClusterIdentity.KEY)) {
      enabledFormat = readFormatVersion(body);
    } else if (enabledFormat == FormatVersion.MIN_ENABLED
        && readFormatVersion(body) > enabledFormat) {
      throw new Violation(
          "rollback",
          "%s has format %d, but %d is enabled",
          key,
          readFormatVersion(body),
          enabledFormat);
    }
  }

  private void checkBlobChange(String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body != null) {
      int hash = Arrays.hashCode(body);
      // An upload whose read finds its blob damaged repeats the same bytes (R4).
      if (firstBlobHashes.computeIfAbsent(key, _ -> hash) != hash
          || (previousBody != null && ConditionalWriter.isIntact(previousBody))) {
        throw new Violation("P5", "%s was rewritten", key);
      }
    }
    ObjectKey objectKey = ObjectKey.parse(key.split("/", -1)[1]);
    // If the bucket has lost this head, an operator may still put it back.
    byte[] headBody = observedBodies.get(HistoryKeys.getHeadKey(objectKey));
    if (body != null || headBody == null) {
      return;
    }
    Head head = Head.decode(objectKey, headBody);
    if (inspector.listBlobs(objectKey, head).contains(key) && !isRefusedClaim(objectKey, head)) {
      throw new Violation("P5", "%s was deleted, although the latest head reaches it", key);
    }
  }

  private void recordDeletion(ObjectKey objectKey, byte[] body) {
    deletedEpochs.merge(
        objectKey, Head.decode(objectKey, body).erasureLimit().deletedEpoch(), Math::max);
  }

  /** Whether {@code head} has replaced the rollback of a tombstone, and its epoch never started. */
  private boolean isRefusedClaim(ObjectKey objectKey, Head head) {
    HeadWitness witness = inspector.readWitness(objectKey);
    long deletedEpoch =
        Math.min(deletedEpochs.getOrDefault(objectKey, 0L), witness.erasureLimit().deletedEpoch());
    return deletedEpoch > head.erasureLimit().deletedEpoch() && !witness.confirmsOwner(head);
  }

  private void checkHeadChange(ObjectKey objectKey, Head previous, Head head) {
    // A creation may replace the staged head of another, whose writes nobody has seen. A repair may
    // replace a head that is behind its witness with another branch.
    if (head.isLive()
        && Objects.equals(head.creation(), previous.creation())
        && head.getLastPosition().sequence() < previous.getLastPosition().sequence()
        && (head.owner() != null || !inspector.readWitness(objectKey).isAheadOf(previous))) {
      throw new Violation(
          "P5",
          "the history of %s ends at %s after %s",
          head.id(),
          head.getLastPosition(),
          previous.getLastPosition());
    }
    boolean isNewClaim = head.owner() != null && !head.owner().equals(previous.owner());
    if (head.epoch() < previous.epoch() + (isNewClaim ? 1 : 0)) {
      throw new Violation(
          "P3", "a claim of %s has epoch %d after %d", objectKey, head.epoch(), previous.epoch());
    }
    if (!head.erasureLimit().includes(previous.erasureLimit())) {
      throw new Violation(
          "erasure",
          "the limit of %s is %s after %s",
          objectKey,
          head.erasureLimit(),
          previous.erasureLimit());
    }
    for (String blobKey : inspector.listBlobs(objectKey, head)) {
      if (bucket.wasDeleted(blobKey) && bucket.findBody(blobKey) == null) {
        throw new Violation("P5", "a head of %s reaches the deleted %s", head.id(), blobKey);
      }
    }
  }

  private void checkLeaseChange(Lease previous, Lease lease) {
    boolean isFrozen = previous.state() != Lease.State.ACTIVE;
    if (lease.state().compareTo(previous.state()) < 0
        || (isFrozen && !lease.ensemble().equals(previous.ensemble()))
        || (previous.isClosed()
            && !lease.getClosure().equals(previous.getClosure())
            && !isLogRepair(previous, lease))
        || (previous.isClosed()
            && !hasSameHeirs(previous.getSuccession(), lease.getSuccession()))) {
      throw new Violation("P1", "%s has replaced %s", lease, previous);
    }
  }

  /** Heirs can only finish (R22). */
  private static boolean hasSameHeirs(Succession previous, Succession succession) {
    Succession expected = previous;
    for (IncarnationId heir : previous.listUnfinishedHeirs()) {
      if (!succession.listUnfinishedHeirs().contains(heir)) {
        expected = expected.finishHeirs(Set.of(heir));
      }
    }
    return expected.equals(succession);
  }

  /** An operator may lower the end of a log that is not drained, as a recorded loss (R10). */
  private boolean isLogRepair(Lease previous, Lease lease) {
    String lossKey = LossRecord.PREFIX + lease.incarnation() + LossRecord.KEY_SUFFIX;
    byte[] lossBody = bucket.findBody(lossKey);
    long endOffset = lease.getClosure().endOffset();
    return lease.state() == Lease.State.CLOSED
        && lease.getClosure().verdict() == Verdict.POSSIBLE_LOSS
        && endOffset < previous.getClosure().endOffset()
        && lossBody != null
        && LossRecord.decode(lossKey, lossBody).endOffset() <= endOffset;
  }
}
