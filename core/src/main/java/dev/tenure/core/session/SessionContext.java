package dev.tenure.core.session;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;

/** What the sessions of all objects of a shard share. Thread: the loop. */
public final class SessionContext {
  final Scheduler scheduler;
  final EventRecorder events;
  final SessionLimits limits;
  final CatchUpScheduler catchUps;
  final MemoryAccount memory;

  public SessionContext(
      Scheduler scheduler, EventRecorder events, MemoryAccount memory, SessionLimits limits) {
    this.scheduler = scheduler;
    this.events = events;
    this.limits = limits;
    this.memory = memory;
    catchUps = new CatchUpScheduler(scheduler, memory);
  }

  boolean tryReserve(long byteCount) {
    return memory.tryReserve(MemoryPurpose.FEED, byteCount);
  }

  void release(long byteCount) {
    memory.release(MemoryPurpose.FEED, byteCount);
  }

  boolean isMemoryUnderPressure() {
    return memory.getBudget().isUnderPressure();
  }
}
