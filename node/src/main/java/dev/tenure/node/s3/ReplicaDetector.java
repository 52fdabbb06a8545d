package dev.tenure.node.s3;

import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ReplicationStatus;

/** Notes whether the store's replication has written a prefix's origin marker. Thread: any. */
public final class ReplicaDetector implements ExecutionInterceptor {
  public static final String ORIGIN_KEY = "cluster.origin";

  private volatile boolean isReplica;

  /** Returns what the latest read of {@link #ORIGIN_KEY} has shown. */
  public boolean isReplica() {
    return isReplica;
  }

  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    if (context.request() instanceof GetObjectRequest request
        && request.key().endsWith(ORIGIN_KEY)
        && context.response() instanceof GetObjectResponse response) {
      isReplica = response.replicationStatus() == ReplicationStatus.REPLICA;
    }
  }
}
