package dev.tenure.node.s3;

import io.netty.handler.codec.http.HttpHeaders;

/** Notes whether the store's replication has written a prefix's origin marker. Thread: any. */
public final class ReplicaDetector {
  public static final String ORIGIN_KEY = "cluster.origin";

  private volatile boolean isReplica;

  /** Returns what the latest read of {@link #ORIGIN_KEY} has shown. */
  public boolean isReplica() {
    return isReplica;
  }

  void recordRead(String key, HttpHeaders headers) {
    if (key.endsWith(ORIGIN_KEY)) {
      isReplica = "REPLICA".equals(headers.get("x-amz-replication-status"));
    }
  }
}
