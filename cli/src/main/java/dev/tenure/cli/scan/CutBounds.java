package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.StoredHead;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Brackets one instant with two positions of each object, and a {@link ConsistentCut} contains it.
 * The instant is the creation of the hold, or without one lies between the two reads.
 *
 * <p>Invariants: every write up to the earlier position was confirmed before the instant, so its
 * causes are in the cut. Every write that was confirmed before the instant is at or before the
 * required position, whatever the clocks say.
 *
 * <p>Thread: any for the getters.
 */
final class CutBounds {
  /** Selects all records of an object, and requires only the earlier ones. */
  private static final Position UNBOUNDED = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  /**
   * What is known of one object.
   *
   * @param releasedVersion the {@link ObjectScan#computeReleasedVersion} of the first read
   */
  private record Bounds(
      ObjectKey key, Selection earlier, Position required, long releasedVersion) {}

  private final BucketSession session;
  private final long firstEpoch;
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
    this.firstEpoch = session.readFirstEpoch();
    this.scan = scan;
    this.objects = objects;
    this.unchanged = unchanged;
  }

  /**
   * Reads only heads, because waiting for a log would put its records after the instant.
   *
   * @param maxTimeMillis precedes the hold. An erasure during this call makes its object end as
   *     early as the hold, so a later record may lack its cause.
   */
  void readEarlierPositions(long maxTimeMillis) {
    visitObjects(
        (key, etag) -> {
          Optional<Position> known = unchanged.findPosition(key, etag);
          known.ifPresent(
              last ->
                  putBounds(
                      new Bounds(
                          key,
                          Selection.createUnchanged(last, firstEpoch),
                          last,
                          ObjectScan.computeVersion(etag))));
          return known.isEmpty();
        },
        "read heads",
        key -> {
          StoredHead stored = session.readHead(key);
          Head head = stored.head();
          putBounds(
              new Bounds(
                  key,
                  Selection.create(head, findLastPosition(key, head, maxTimeMillis)),
                  head.getLastPosition(),
                  ObjectScan.computeReleasedVersion(stored)));
        });
  }

  private Position findLastPosition(ObjectKey key, Head head, long maxTimeMillis) {
    Manifest manifest = head.manifest();
    if (manifest.getLast().timeMillis() <= maxTimeMillis) {
      return head.getLastPosition();
    } else if (manifest.getStart().timeMillis() > maxTimeMillis) {
      return Position.START;
    }
    Mark last =
        session.findRetainedPrefixEnd(
            new History(key, manifest), new HistoryPoint.AtTime(maxTimeMillis));
    return ConsistentCut.findRetainedPosition(head, last.position());
  }

  /** Reads what has an owner or has changed. The session's logs must have been refreshed. */
  void readRequiredPositions() {
    visitObjects(
        this::mayHaveChanged,
        "read logs",
        key -> {
          StoredObject object = session.readObjectOrTombstone(key, Function.identity());
          setRequired(key, object.history().getLast().position());
        });
  }

  /** Accepts that the cut of an object ends between the instant and its required position. */
  void dropRequired(ObjectKey key) {
    setRequired(key, UNBOUNDED);
  }

  Selection getEarlier(StoredObject object) {
    return getBounds(object.history().objectKey()).earlier();
  }

  HistoryPoint getRequired(StoredObject object) {
    return new HistoryPoint.AtPosition(getBounds(object.history().objectKey()).required());
  }

  /**
   * Describes each object that a visitor got before its required position, or not at all, without a
   * deletion since. It compares only positions, so it does not depend on how they were selected.
   */
  synchronized List<String> describeMissingWrites(CutContent content) {
    var defects = new ArrayList<String>();
    for (Bounds bounds : boundsByHash.values()) {
      Position required =
          bounds.required().equals(UNBOUNDED) ? bounds.earlier().position() : bounds.required();
      Selection visited =
          content.findVisited(bounds.key()).orElse(new Selection(Position.START, 0));
      Stream.of(required, bounds.earlier().position())
          .filter(
              position ->
                  position.sequence() > visited.position().sequence()
                      && position.epoch() > visited.deletedEpoch()
                      && content.isCovered(bounds.key()))
          .findFirst()
          .ifPresent(
              position ->
                  defects.add(
                      "%s is included only through %s, and lacks its confirmed writes through %s"
                          .formatted(
                              session.readObjectName(bounds.key()), visited.position(), position)));
    }
    return defects;
  }

  private boolean mayHaveChanged(ObjectKey key, String etag) {
    return getBounds(key).releasedVersion() != ObjectScan.computeVersion(etag);
  }

  /** An object that stays unreadable is reported when the cut visits it. */
  private void visitObjects(
      BiPredicate<ObjectKey, String> headFilter, String label, Consumer<ObjectKey> reader) {
    visitKeys(
        headFilter,
        label,
        key -> {
          try {
            reader.accept(key);
          } catch (BucketSession.HistoryException e) {
            setRequired(key, UNBOUNDED);
          }
        });
  }

  private void visitKeys(
      BiPredicate<ObjectKey, String> headFilter, String label, Consumer<ObjectKey> visitor) {
    if (objects.isEmpty()) {
      scan.visit(objects, headFilter, label, visitor);
    } else {
      scan.visitKeys(objects.stream().map(ObjectKey::of).distinct().toList(), label, visitor);
    }
  }

  private synchronized void setRequired(ObjectKey key, Position required) {
    putBounds(new Bounds(key, getBounds(key).earlier(), required, ObjectScan.NO_VERSION));
  }

  private synchronized void putBounds(Bounds bounds) {
    boundsByHash.put(bounds.key().high(), bounds);
  }

  private synchronized Bounds getBounds(ObjectKey key) {
    Bounds bounds = boundsByHash.get(key.high());
    return bounds == null
        ? new Bounds(key, Selection.createAbsent(firstEpoch), Position.START, ObjectScan.NO_VERSION)
        : bounds;
  }
}
