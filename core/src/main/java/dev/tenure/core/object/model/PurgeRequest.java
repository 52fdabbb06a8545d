package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.ErasureLimit;
import java.util.List;

/**
 * What one or more purges erase.
 *
 * @param sequence the history is purged through it; 0 for no purge
 * @param limit covers the copies of those writes, and the lost writes that preceded them
 */
public record PurgeRequest(long sequence, ErasureLimit limit) {
  public static final PurgeRequest NONE = new PurgeRequest(0, ErasureLimit.NONE);

  public static PurgeRequest createThrough(Position position) {
    return position.sequence() == 0
        ? NONE
        : new PurgeRequest(position.sequence(), new ErasureLimit(0, position, List.of()));
  }

  public boolean includes(PurgeRequest other) {
    return other.sequence <= sequence && limit.includes(other.limit);
  }
}
