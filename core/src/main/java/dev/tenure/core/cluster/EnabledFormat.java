package dev.tenure.core.cluster;

import dev.tenure.wire.FormatVersion;

/**
 * The highest stored format that this node may write. A writer of a layout above {@link
 * FormatVersion#BASELINE} asks here first, and otherwise writes the earlier layout.
 *
 * <p>Invariant: the version never falls, and never exceeds that of {@code cluster.json}. Thread:
 * the log's loop raises it, and any thread reads it.
 */
public final class EnabledFormat {
  private volatile int version = FormatVersion.BASELINE;

  public int getVersion() {
    return version;
  }

  public void raiseVersion(int enabledVersion) {
    version = Math.max(version, enabledVersion);
  }
}
