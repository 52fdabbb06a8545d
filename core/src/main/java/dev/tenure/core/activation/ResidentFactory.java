package dev.tenure.core.activation;

import dev.tenure.api.ObjectId;
import java.util.Map;

/** The application layer, as activation uses it. */
public interface ResidentFactory<R extends ResidentObject> {
  /** Returns the schema version of each object type that this node's code serves. */
  Map<String, Integer> getSchemaVersions();

  /** Creates the actor of a claimed object. It does not append or release inside this call. */
  R createResident(OwnedObject object);

  /**
   * Stores a wake-up entry under a new key, retrying until it succeeds. Activation calls it before
   * every head CAS that covers a new alarm or outbox entry. {@code timeMillis} may be too early.
   */
  void writeWakeUp(ObjectId objectId, long timeMillis, Runnable onDone);
}
