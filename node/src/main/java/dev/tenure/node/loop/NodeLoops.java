package dev.tenure.node.loop;

import java.util.List;
import java.util.stream.Stream;

/**
 * The loops of one node.
 *
 * @param shards on a machine with few cores, the only shard runs on the log's loop
 */
public record NodeLoops(CoreLoop log, List<CoreLoop> shards) {
  private static final int MIN_PROCESSORS_FOR_LOG_THREAD = 3;

  public static NodeLoops start(int shardCount) {
    CoreLoop log = CoreLoop.start("tenure-log");
    if (shardCount == 1
        && Runtime.getRuntime().availableProcessors() < MIN_PROCESSORS_FOR_LOG_THREAD) {
      return new NodeLoops(log, List.of(log));
    }
    // One processor is left for the log, which must not wait for an object.
    int maxThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, shardCount);
    List<CoreLoop> shards = log.startSiblings("tenure-shard", shardCount, maxThreadCount);
    log.paceAsLogOf(shards.getFirst());
    return new NodeLoops(log, shards);
  }

  /** Returns the loops by the index that peers address them with. */
  public List<CoreLoop> listByAddress() {
    return Stream.concat(Stream.of(log), shards.stream()).toList();
  }
}
