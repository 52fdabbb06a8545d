package dev.tenure.client;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The held writes of one connection, in the order of their calls.
 *
 * <p>Invariant: a write leaves only by the application's decision.
 *
 * <p>Thread: any.
 */
final class HeldWrites {
  private final Set<HeldWrite> writes = new LinkedHashSet<>(0);
  private volatile long byteCount;

  synchronized void add(HeldWrite write) {
    writes.add(write);
    byteCount += write.getByteCount();
  }

  synchronized List<HeldWrite> listAll() {
    return List.copyOf(writes);
  }

  /** Throws, and removes nothing, unless {@code decided} are distinct and held. */
  synchronized void removeAll(List<HeldWrite> decided) {
    var seen = new HashSet<HeldWrite>();
    for (HeldWrite write : decided) {
      if (!writes.contains(write) || !seen.add(write)) {
        throw new IllegalArgumentException(
            "writes[%d] is repeated, or is not in listHeldWrites()".formatted(seen.size()));
      }
    }
    writes.removeAll(seen);
    byteCount -= decided.stream().mapToLong(HeldWrite::getByteCount).sum();
  }

  long getByteCount() {
    return byteCount;
  }
}
