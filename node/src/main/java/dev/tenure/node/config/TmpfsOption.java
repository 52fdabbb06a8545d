package dev.tenure.node.config;

import picocli.CommandLine.Option;

/** The permission to keep the journal in memory, as a picocli mixin for node and doctor. */
public final class TmpfsOption {
  /**
   * Saves the disk's sync time. Off by default, because a power loss then loses confirmed writes;
   * set it for disposable data only. See journal/decisions/safe-defaults.md.
   */
  @Option(
      names = "--allow-tmpfs",
      fallbackValue = "true",
      arity = "0..1",
      description = "Accept a --data-dir in memory, where a power loss erases confirmed writes.")
  private boolean isAllowed;

  public boolean isAllowed() {
    return isAllowed;
  }
}
