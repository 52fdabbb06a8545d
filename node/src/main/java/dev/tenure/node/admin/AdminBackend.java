package dev.tenure.node.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import java.util.concurrent.CompletableFuture;

/** What the admin port needs of the node. Its methods are called on any thread. */
public interface AdminBackend {
  /** Completes once the loop has run a task, which also shows that the node is live. */
  CompletableFuture<NodeStatus> fetchNodeStatus();

  CompletableFuture<FleetStatus> fetchFleetStatus();

  CompletableFuture<ObjectView> fetchObjectView(ObjectId objectId);

  /** Starts the clean shutdown, if it has not started, and completes when it has ended. */
  CompletableFuture<DrainResult> drain();

  /** Runs a command on the object's owner. The core bounds the wait. */
  CompletableFuture<ObjectCommand.Result> executeCommand(ObjectCommandRequest request);

  /** Reports whether a backup or export may still hold an erased history of the object. */
  CompletableFuture<Boolean> checkHeld(ObjectId objectId);

  /** The end of a shutdown. The process exits afterwards. */
  record DrainResult(String name, boolean diskSafeToDiscard) {}
}
