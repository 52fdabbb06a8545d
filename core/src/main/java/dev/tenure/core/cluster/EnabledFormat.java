package dev.tenure.core.cluster;

import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.FormatVersion;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The highest stored format that this node may write. An operation that needs a later one waits for
 * it in {@link #requireLatest}.
 *
 * <p>Invariant: the version never falls, and never exceeds that of {@code cluster.json}. Thread:
 * the log's loop raises it, and any thread reads it.
 */
public final class EnabledFormat {
  /** The period at which the loops exchange the requirement and the version. */
  public static final long POLL_NANOS = 250_000_000;

  private volatile int version = FormatVersion.MIN_ENABLED;
  private final AtomicBoolean isLatestRequested = new AtomicBoolean();

  public int getVersion() {
    return version;
  }

  public void raiseVersion(int enabledVersion) {
    version = Math.max(version, enabledVersion);
  }

  /** Returns whether layouts of {@code formatVersion} may be written. True is final. */
  public boolean isEnabled(int formatVersion) {
    return version >= formatVersion;
  }

  public boolean isLatest() {
    return isEnabled(FormatVersion.ERASURE_LIMIT);
  }

  /** Returns whether an operation has requested the latest format since the previous call. */
  public boolean takeRequest() {
    return isLatestRequested.getAndSet(false);
  }

  /** Returns {@link #isLatest}. If that is false, this node tries once to enable the format. */
  public boolean requestLatest() {
    boolean isLatest = isLatest();
    if (!isLatest) {
      isLatestRequested.set(true);
    }
    return isLatest;
  }

  /**
   * Runs {@code onEnabled} once the latest format of this release is enabled, at once if it is.
   * This node enables it as soon as every member supports it, which can take any time.
   *
   * @param scheduler that of the calling loop
   */
  public void requireLatest(Scheduler scheduler, Runnable onEnabled) {
    requireLatest(scheduler, () -> true, onEnabled);
  }

  /** Like {@link #requireLatest(Scheduler, Runnable)}, but it waits only while {@code isNeeded}. */
  public void requireLatest(Scheduler scheduler, BooleanSupplier isNeeded, Runnable onEnabled) {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    if (requestLatest()) {
      onEnabled.run();
    } else {
      scheduler.schedule(POLL_NANOS, () -> requireLatest(scheduler, isNeeded, onEnabled));
    }
  }
}
