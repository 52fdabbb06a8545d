package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.PurgeTime;
import org.jspecify.annotations.Nullable;

/**
 * An operator's purge.
 *
 * @param sequence the history is purged through it; 0 if only {@code time} applies
 * @param salvageLimit the salvaged writes are purged through it
 * @param time present for a purge before a time
 */
public record PurgeRequest(long sequence, Position salvageLimit, @Nullable PurgeTime time) {
  public static PurgeRequest createThrough(Position limit) {
    return new PurgeRequest(limit.sequence(), limit, null);
  }
}
