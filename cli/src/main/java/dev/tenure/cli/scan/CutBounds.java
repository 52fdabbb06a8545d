package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Brackets one instant with two positions of each object, by the order of requests and without a
 * clock. That instant lies between the two reads, and a {@link ConsistentCut} contains it.
 *
 * <p>Invariants: every write up to the earlier position was confirmed before the instant, so its
 * causes are in the cut. Every write that was confirmed before the instant is at or before the
 * required position.
 *
 * <p>Thread: any for the getters.
 */
final class CutBounds {
  /** Stands for all records of an object that could not be read. */
  private static final Position UNBOUNDED = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  /**
   * What is known of one object.
   *
   * @param releasedVersion the {@link ObjectScan#computeReleasedVersion} of the first read
   * @param deletedEpoch that of the first read, or 0 if the object was not read
   */
  private record Bounds(
      Position earlier, Position required, long releasedVersion, long deletedEpoch) {}

  private static final Bounds ABSENT =
      new Bounds(Position.START, Position.START, ObjectScan.NO_VERSION, 0);

  private final BucketSession session;
  private final ObjectScan scan;
  private final List<ObjectId> objects;
  private final ConsistentCut.UnchangedObjects unchanged;

  /** By the high half of the key. */
  private final Long2ObjectHashMap<Bounds> boundsByHash = new Long2ObjectHashMap<>();

  CutBounds(
      BucketSession session,
      ObjectScan scan,
      List<ObjectId> objects,
      ConsistentCut.UnchangedObjects unchanged) {
    this.session = session;
    this.scan = scan;
    this.objects = objects;
    this.unchanged = unchanged;
  }

  /** Reads only heads, because waiting for a log would put its records after the instant. */
  void readEarlierPositions() {
    visitObjects(
        (key, etag) -> {
          Optional<Position> known = unchanged.findPosition(key, etag);
          known.ifPresent(
              last -> putBounds(key, new Bounds(last, last, ObjectScan.computeVersion(etag), 0)));
          return known.isEmpty();
        },
        "read heads",
        key -> {
          StoredHead stored = session.readHead(key);
          Position last = stored.head().getLastPosition();
          putBounds(
              key,
              new Bounds(
                  last,
                  last,
                  ObjectScan.computeReleasedVersion(stored),
                  stored.head().claim().deletedEpoch()));
        });
  }

  /** Reads what has an owner or has changed. The session's logs must have been refreshed. */
  void readRequiredPositions(Consumer<StoredObject> onObject) {
    visitObjects(
        this::mayHaveChanged,
        "read logs",
        key -> {
          StoredObject object = session.readObjectOrTombstone(key, Function.identity());
          onObject.accept(object);
          setRequired(key, object.history().getLast().position());
        });
  }

  /** Whether the object whose head has {@code etag} may have records that the first read lacks. */
  boolean mayHaveChanged(ObjectKey key, String etag) {
    return getBounds(key).releasedVersion() != ObjectScan.computeVersion(etag);
  }

  /** Whether a purge or a deletion may have removed records after the earlier position. */
  boolean wasErased(StoredObject object) {
    Bounds first = getBounds(object.history().objectKey());
    Head head = object.head();
    return head.claim().deletedEpoch() > first.deletedEpoch()
        || head.manifest().getStart().sequence() > first.earlier().sequence();
  }

  HistoryPoint getEarlier(StoredObject object) {
    return new HistoryPoint.AtPosition(getBounds(object.history().objectKey()).earlier());
  }

  HistoryPoint getRequired(StoredObject object) {
    return new HistoryPoint.AtPosition(getBounds(object.history().objectKey()).required());
  }

  /** An object that stays unreadable is reported when the cut visits it. */
  void visitObjects(
      BiPredicate<ObjectKey, String> headFilter, String label, Consumer<ObjectKey> reader) {
    Consumer<ObjectKey> visitor =
        key -> {
          try {
            reader.accept(key);
          } catch (BucketSession.HistoryException e) {
            setRequired(key, UNBOUNDED);
          }
        };
    if (objects.isEmpty()) {
      scan.visit(objects, headFilter, label, visitor);
    } else {
      scan.visitKeys(objects.stream().map(ObjectKey::of).toList(), label, visitor);
    }
  }

  private synchronized void setRequired(ObjectKey key, Position required) {
    Bounds first = getBounds(key);
    putBounds(
        key, new Bounds(first.earlier(), required, ObjectScan.NO_VERSION, first.deletedEpoch()));
  }

  private synchronized void putBounds(ObjectKey key, Bounds bounds) {
    boundsByHash.put(key.high(), bounds);
  }

  private synchronized Bounds getBounds(ObjectKey key) {
    return Objects.requireNonNullElse(boundsByHash.get(key.high()), ABSENT);
  }
}
