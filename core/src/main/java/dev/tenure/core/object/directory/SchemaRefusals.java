package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The objects that one shard has recently refused for their schema version. Thread: the shard. */
public final class SchemaRefusals {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaRefusals.class);

  /** Longer than a client's backoff, so an object stays listed while a client waits for it. */
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  private static final int MAX_COUNT = 20;

  /** An object that was refused, because no node runs code with its {@code schemaVersion}. */
  public record SchemaRefusal(String object, int schemaVersion) {}

  private final ExpiringMap<ObjectId, SchemaRefusal> refusals;
  private final ExpiringMap<String, Boolean> loggedTypes;

  public SchemaRefusals(Scheduler scheduler) {
    this.refusals = new ExpiringMap<>(scheduler, LIFETIME);
    this.loggedTypes = new ExpiringMap<>(scheduler, Duration.ofSeconds(10));
  }

  public List<SchemaRefusal> listRefusals() {
    return refusals.streamValues().toList();
  }

  void addRefusal(ObjectId id, int schemaVersion, int localVersion) {
    if (refusals.get(id) != null || refusals.streamValues().count() < MAX_COUNT) {
      refusals.put(id, new SchemaRefusal(id.toString(), schemaVersion));
    }
    if (loggedTypes.get(id.type()) == null) {
      loggedTypes.put(id.type(), true);
      LOGGER.error(
          "an object is refused, because no node runs its schema version: object={},"
              + " schemaVersion={}, localVersion={}",
          id,
          schemaVersion,
          localVersion);
    }
  }
}
