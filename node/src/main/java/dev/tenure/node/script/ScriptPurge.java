package dev.tenure.node.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Purges a script's history. Its FTS5 indexes keep the words of deleted rows in the current state,
 * so the instance merges them. With {@code isWholeHistory}, a second purge erases what they were
 * before.
 *
 * <p>The first purge does not depend on the application, and fails for an object that does not
 * exist, which a call would create. Thread: any.
 */
record ScriptPurge(
    ObjectId objectId,
    boolean isWholeHistory,
    ShardWorker.Invoker invoker,
    Supplier<CompletableFuture<ObjectCommand.Result>> purge) {
  /** See sql/full-text.ts in the worker. A bundle of release 0.3.0 answers with status 200. */
  private static final String MERGE_METHOD = "\0mergeFullText";

  private static final int MORE_STEPS_STATUS = 202;
  private static final int DONE_STATUS = 204;

  CompletableFuture<ObjectCommand.Result> run() {
    return purge
        .get()
        .thenCompose(
            result ->
                result instanceof ObjectCommand.Done
                    ? runMergeSteps(new byte[0], result)
                    : CompletableFuture.completedFuture(result));
  }

  /** {@code cursor} is empty for the first step, which writes nothing if it is also the last. */
  private CompletableFuture<ObjectCommand.Result> runMergeSteps(
      byte[] cursor, ObjectCommand.Result firstResult) {
    var outcome = new CompletableFuture<InvocationResult.Final>();
    invoker.invokeObject(
        objectId,
        ScriptRequest.createRemoteCall(MERGE_METHOD, cursor)
            .createInvocation(Principal.SYSTEM, null, null),
        outcome::complete);
    return outcome
        .thenApply(ShardWorker::convertOutcome)
        .thenCompose(
            response -> {
              HostError error = response.findError();
              if (error != null) {
                return CompletableFuture.completedFuture(createFailure(error.message()));
              } else if (response.getStatus() == MORE_STEPS_STATUS) {
                return runMergeSteps(response.body(), firstResult);
              } else if (response.getStatus() != DONE_STATUS) {
                return CompletableFuture.completedFuture(
                    createFailure("its bundle cannot merge them; run tenure build again"));
              }
              return cursor.length == 0 || !isWholeHistory
                  ? CompletableFuture.completedFuture(firstResult)
                  : purge.get();
            });
  }

  private ObjectCommand.Result createFailure(String cause) {
    return new ObjectCommand.Failed(
        HostError.of(
            ErrorCode.OUTCOME_UNKNOWN,
            "the history of %s is erased, but its FTS5 tables may keep the words of deleted rows: %s"
                .formatted(objectId, cause)));
  }
}
