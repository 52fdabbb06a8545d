package dev.tenure.core.log.journal;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.TimedDisk;
import java.util.random.RandomGenerator;

/**
 * What the parts of a journal share.
 *
 * @param indexDisk for the journal's summary, which is a cache
 */
public record JournalContext(
    JournalConfig config,
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    TimedDisk indexDisk,
    MemoryAccount memory) {
  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }
}
