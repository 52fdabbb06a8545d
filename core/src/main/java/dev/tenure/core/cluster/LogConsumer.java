package dev.tenure.core.cluster;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import java.util.List;

/** Moves the records of closed logs into objects. All methods retry until they succeed. */
public interface LogConsumer {
  /**
   * An object with records in a log.
   *
   * @param epochEnds its last position in each epoch, rising
   */
  record LoggedObject(ObjectKey key, List<Position> epochEnds) {}

  /**
   * Runs {@code onDone} once no head of {@code objects} both leads to {@code incarnation} and lacks
   * a record of its tail. After {@code control} is cancelled, it may never run.
   */
  void drainObjects(
      IncarnationId incarnation, List<LoggedObject> objects, DrainControl control, Runnable onDone);

  /**
   * Runs {@code onDone} once {@code heir} inherits no further object of {@code log}, and has stored
   * the head and the witness of each inherited one (R22). It never runs if that incarnation of this
   * node ends first.
   */
  void finishInheritance(IncarnationId log, IncarnationId heir, Runnable onDone);

  /** Stores records that were found beyond a closed end in the bucket, unless they are erased. */
  void storeSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone);

  /**
   * Delivers records that were found beyond a closed end (R11), in log order. Deliveries repeat and
   * overlap, so the object deduplicates them by position.
   */
  void deliverSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone);
}
