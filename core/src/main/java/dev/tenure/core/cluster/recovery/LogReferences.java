package dev.tenure.core.cluster.recovery;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Cancellable;

/** Finds out whether objects depend on a closed log, without reading the log. */
public interface LogReferences {
  /** Runs {@code onUnreferenced} once no object needs a record of {@code incarnation}. */
  Cancellable waitUntilUnreferenced(IncarnationId incarnation, Runnable onUnreferenced);
}
