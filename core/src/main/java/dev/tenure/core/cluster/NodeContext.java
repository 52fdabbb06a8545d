package dev.tenure.core.cluster;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import java.util.random.RandomGenerator;

/**
 * What the layers of one shard share.
 *
 * @param objectBucket for requests that a client waits for; slow ones are hedged
 * @param backgroundBucket for checkpoints, drains and deletions
 * @param memory this loop's access to the node's budget
 */
public record NodeContext(
    ClusterIdentity identity,
    EnabledFormat enabledFormat,
    int shardIndex,
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    Messenger messenger,
    Cluster cluster,
    BucketClient objectBucket,
    BucketClient backgroundBucket,
    Disk imageDisk,
    MemoryAccount memory,
    InheritanceActivity inheritanceActivity) {
  public int getShardCount() {
    return cluster.getLocalPeer().getShardCount();
  }

  /** Returns this shard's part of a limit that applies to the whole node. */
  public int getShardShare(int nodeLimit) {
    return Math.ceilDiv(nodeLimit, getShardCount());
  }

  public boolean isOnShard(ObjectKey objectKey) {
    return objectKey.getShardIndex(getShardCount()) == shardIndex;
  }
}
