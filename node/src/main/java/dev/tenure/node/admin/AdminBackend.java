package dev.tenure.node.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What the admin port needs of the node. Its methods are called on any thread. */
public interface AdminBackend {
  /** Completes once the loop has run a task, which also shows that the node is live. */
  CompletableFuture<NodeStatus> fetchNodeStatus();

  CompletableFuture<FleetStatus> fetchFleetStatus();

  CompletableFuture<ObjectView> fetchObjectView(ObjectId objectId);

  /** Starts the clean shutdown, if it has not started, and completes when it has ended. */
  CompletableFuture<DrainResult> drain();

  /**
   * Loads a TypeScript application again, and blocks meanwhile. If it throws, nothing has changed.
   */
  DeployResult deploy() throws IOException;

  /** Runs a command on the object's owner. The core bounds the wait. */
  CompletableFuture<ObjectCommand.Result> executeCommand(ObjectCommandRequest request);

  /** Reports whether a backup or export may still hold an erased history of the object. */
  CompletableFuture<Boolean> checkHeld(ObjectId objectId);

  /** What a node runs after a deploy. */
  record DeployResult(String name, String applicationVersion) {
    public static final String PATH = "/api/deploy";
  }

  /** The end of a shutdown. The process exits afterwards. */
  record DrainResult(String name, boolean diskSafeToDiscard) {}
}
