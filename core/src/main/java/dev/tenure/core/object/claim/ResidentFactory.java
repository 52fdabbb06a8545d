package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.TypeOptions;
import java.util.Map;
import java.util.function.Consumer;

/** The application layer, as activation uses it. */
public interface ResidentFactory<R extends ResidentObject> {
  /** Acts on a wake-up entry of a deletion, and reports whether the entry may be deleted. */
  interface DeletionHandler {
    void finishDeletion(
        ObjectKey objectKey, long revision, long maxEpoch, Consumer<Boolean> callback);
  }

  /** Is called once, before the first incarnation starts. */
  void setDeletionHandler(DeletionHandler handler);

  /** Returns the schema version of each object type that this node's code serves. */
  Map<String, Integer> getSchemaVersions();

  /** {@code type} is a key of {@link #getSchemaVersions}. */
  TypeOptions getTypeOptions(String type);

  /** Creates the actor of a claimed object. It does not append or release inside this call. */
  R createResident(OwnedObject object);

  /** Reports how long the first request waited for {@code resident}. */
  default void recordActivation(R resident, long nanos) {}

  /**
   * Stores a wake-up entry under a new key, retrying until it succeeds. Activation calls it before
   * every head CAS that covers a new alarm or outbox entry. {@code timeMillis} may be too early.
   */
  void writeWakeUp(ObjectId objectId, long timeMillis, Runnable onDone);
}
