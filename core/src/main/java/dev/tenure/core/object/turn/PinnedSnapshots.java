package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The few snapshots of an object that copies are reading. One that writes have made costly is
 * dropped when memory is short, which fails its copies.
 *
 * <p>Thread: the shard.
 */
public final class PinnedSnapshots {
  private static final int MAX_COUNT = 64;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final OwnedObject owned;
  private final LinkedHashMap<Position, Pin> pins = new LinkedHashMap<>();
  private boolean isCheckScheduled;

  private record Pin(StateSnapshot snapshot, long supersededBytes, long expiryNanos) {}

  public PinnedSnapshots(Scheduler scheduler, MemoryBudget budget, OwnedObject owned) {
    this.scheduler = scheduler;
    this.budget = budget;
    this.owned = owned;
  }

  /** Pins {@code snapshot}, or extends its lifetime. */
  void pin(StateSnapshot snapshot) {
    Pin previous = pins.remove(snapshot.getPosition());
    long supersededBytes =
        previous == null ? owned.getMemory().getSupersededBytes() : previous.supersededBytes();
    pins.put(
        snapshot.getPosition(),
        new Pin(snapshot, supersededBytes, scheduler.getMonotonicNanos() + LIFETIME_NANOS));
    if (pins.size() > MAX_COUNT) {
      pins.pollFirstEntry();
    }
    scheduleCheck();
  }

  @Nullable StateSnapshot find(@Nullable Position position) {
    Pin pin = pins.get(position);
    return pin == null ? null : pin.snapshot();
  }

  /** Drops every pin, when the state that they share leaves memory. */
  public void clear() {
    pins.clear();
  }

  /** Returns an upper estimate of what the snapshots do not share with the current state. */
  public long getRetainedBytes() {
    long sumBytes = 0;
    long supersededBytes = 0;
    for (Pin pin : pins.values()) {
      sumBytes += pin.snapshot().getHeapBytes();
      supersededBytes =
          Math.max(supersededBytes, owned.getMemory().getSupersededBytes() - pin.supersededBytes());
    }
    return Math.min(sumBytes, supersededBytes);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !pins.isEmpty()) {
      isCheckScheduled = true;
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::dropExpiredPins);
    }
  }

  private void dropExpiredPins() {
    isCheckScheduled = false;
    boolean isMemoryShort = budget.getEvictionBytes() > 0;
    while (!pins.isEmpty()
        && (pins.firstEntry().getValue().expiryNanos() - scheduler.getMonotonicNanos() <= 0
            || (isMemoryShort && getRetainedBytes() > budget.getLimitBytes() / 256))) {
      pins.pollFirstEntry();
    }
    scheduleCheck();
  }
}
