package dev.tenure.client.protocol;

import dev.tenure.api.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions that the object has shown to be in its history since the session last diverged. A
 * history contains a prefix of each epoch's writes, so one position covers its epoch's earlier
 * ones.
 *
 * <p>Thread: the session's.
 */
final class VerifiedPositions {
  private static final int MAX_EPOCH_COUNT = 64;

  /** The highest position of each epoch, in the order of the epochs' first reports. */
  private final List<Position> positions = new ArrayList<>(1);

  void add(Position position) {
    int index = findIndex(position.epoch());
    if (index < 0) {
      if (positions.size() == MAX_EPOCH_COUNT) {
        positions.removeFirst();
      }
      positions.add(position);
    } else if (position.sequence() > positions.get(index).sequence()) {
      positions.set(index, position);
    }
  }

  boolean contains(Position position) {
    int index = findIndex(position.epoch());
    return position.sequence() <= (index < 0 ? 0 : positions.get(index).sequence());
  }

  void clear() {
    positions.clear();
  }

  private int findIndex(long epoch) {
    int index = positions.size() - 1;
    while (index >= 0 && positions.get(index).epoch() != epoch) {
      index--;
    }
    return index;
  }
}
