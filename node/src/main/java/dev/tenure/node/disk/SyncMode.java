package dev.tenure.node.disk;

/** How a journal write reaches the device. Both modes are equally durable. */
public enum SyncMode {
  /** One write with O_DIRECT and O_DSYNC. */
  DIRECT,

  /**
   * A write to the page cache, then fdatasync. It is used automatically on a file system without
   * direct I/O. It is not the default because it costs more CPU per byte; see
   * journal/decisions/journal-sync-mode.md.
   */
  BUFFERED
}
