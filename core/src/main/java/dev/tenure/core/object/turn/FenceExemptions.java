package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The stored ids of the connections that the last fencing lookup has not missed. They commit with
 * its fence, unlike a state that is saved afterwards, which can be lost with the owner.
 *
 * <p>The ids are partitioned, so that a lookup after each close of a crowd rewrites few of them.
 *
 * <p>Thread: a turn.
 */
final class FenceExemptions {
  private static final String POSITION_KEY = "connection-fence/exempt";
  private static final int PARTITION_COUNT = 64;

  private FenceExemptions() {}

  /** Exempts exactly {@code connectionIds} from the fences of lookups through {@code fence}. */
  static List<Operation> createOperations(
      StateView state, Position fence, LongStream connectionIds) {
    var partitions = new ByteWriter[PARTITION_COUNT];
    Arrays.setAll(partitions, _ -> new ByteWriter());
    connectionIds.sorted().forEach(id -> partitions[getPartitionIndex(id)].writeLong(id));
    var operations = new ArrayList<Operation>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      String key = getPartitionKey(index);
      byte[] ids = partitions[index].size() == 0 ? null : partitions[index].toByteArray();
      if (!Arrays.equals(ids, state.getSystemValue(key))) {
        operations.add(
            ids == null ? new Operation.SystemDelete(key) : new Operation.SystemPut(key, ids));
      }
    }
    operations.add(
        new Operation.SystemPut(POSITION_KEY, new ByteWriter().writePosition(fence).toByteArray()));
    return operations;
  }

  /**
   * Returns the last fence from which {@code connectionId} is exempt, or {@link Position#START}.
   */
  static Position findExemption(StateView state, long connectionId) {
    byte[] fence = state.getSystemValue(POSITION_KEY);
    byte[] ids = state.getSystemValue(getPartitionKey(getPartitionIndex(connectionId)));
    if (fence != null && ids != null) {
      for (var reader = new ByteReader(ids); reader.hasRemaining(); ) {
        if (reader.readLong() == connectionId) {
          return new ByteReader(fence).readPosition();
        }
      }
    }
    return Position.START;
  }

  private static int getPartitionIndex(long connectionId) {
    return Math.floorMod(connectionId, PARTITION_COUNT);
  }

  private static String getPartitionKey(int index) {
    return POSITION_KEY + "/" + index;
  }
}
