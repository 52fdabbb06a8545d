package dev.tenure.core.actor;

import dev.tenure.api.Position;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.state.StateSnapshot;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The few snapshots of an object that copies are reading. Thread: the loop. */
final class PinnedSnapshots {
  private static final int MAX_COUNT = 64;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  private final Scheduler scheduler;
  private final LinkedHashMap<Position, Pin> pins = new LinkedHashMap<>();

  private record Pin(StateSnapshot snapshot, Cancellable expiry) {}

  PinnedSnapshots(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Pins {@code snapshot}, or extends its lifetime. */
  void pin(StateSnapshot snapshot) {
    Position position = snapshot.getPosition();
    unpin(position);
    pins.put(
        position, new Pin(snapshot, scheduler.schedule(LIFETIME_NANOS, () -> unpin(position))));
    if (pins.size() > MAX_COUNT) {
      unpin(pins.firstEntry().getKey());
    }
  }

  @Nullable StateSnapshot find(@Nullable Position position) {
    Pin pin = pins.get(position);
    return pin == null ? null : pin.snapshot();
  }

  private void unpin(Position position) {
    Pin pin = pins.remove(position);
    if (pin != null) {
      pin.expiry().cancel();
    }
  }
}
