package dev.tenure.core.session;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.placement.SocketCensus;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.output.OutputStage;

/**
 * What the sessions of all objects of a shard share. Thread: the shard.
 *
 * @param ownerUrl where clients reach this node, announced in Welcome; may be empty
 */
public record SessionContext(
    NodeContext node,
    OutputStage stage,
    AdmissionController admission,
    SocketCensus census,
    SessionLimits limits,
    String ownerUrl) {
  Scheduler scheduler() {
    return node.scheduler();
  }

  EventRecorder events() {
    return node.events();
  }

  MemoryAccount memory() {
    return node.memory();
  }
}
