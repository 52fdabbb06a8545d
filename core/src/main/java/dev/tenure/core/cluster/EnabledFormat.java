package dev.tenure.core.cluster;

import dev.tenure.wire.FormatVersion;

/**
 * The highest stored format that this node may write. Only {@code tenure enable-format} raises it,
 * so every operation also works in the previous format.
 *
 * <p>Invariant: the version never falls, and never exceeds that of {@code cluster.json}. Thread:
 * the log's loop raises it, and any thread reads it.
 */
public final class EnabledFormat {
  private volatile int version = FormatVersion.MIN_ENABLED;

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
}
