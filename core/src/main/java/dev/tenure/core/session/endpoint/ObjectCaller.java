package dev.tenure.core.session.endpoint;

import dev.tenure.api.ObjectId;
import java.util.function.Consumer;

/** Reaches any object of the cluster, activating it if necessary. Thread: the shard. */
public interface ObjectCaller {
  /**
   * Reports exactly one outcome within the request timeout, and never inside this call. A failure
   * says whether the call was refused or its outcome is unknown.
   */
  void callObject(
      ObjectId objectId, Invocation.Call call, Consumer<InvocationResult.Final> callback);
}
