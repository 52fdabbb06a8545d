package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the last process that has started with a disk id, by its first incarnation (R7).
 *
 * @param counter rises by one with each version
 */
record DiskClaim(Member member, long counter) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskClaim.class);

  static String getKey(UUID diskId) {
    return "disks/" + diskId;
  }

  /** A damaged claim counts as none, because the listing of the members also shows a duplicate. */
  static Optional<DiskClaim> decode(String key, Optional<Bucket.Found> found) {
    try {
      return found.map(value -> Json.decode(key, value.body(), DiskClaim.class));
    } catch (MalformedDataException e) {
      LOGGER.error("the claim of a disk is damaged: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
