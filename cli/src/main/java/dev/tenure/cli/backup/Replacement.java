package dev.tenure.cli.backup;

/** What a recovery may do to an object that has writes which the backup lacks. */
enum Replacement {
  NONE,
  /** Replaces it if salvage can keep all of those writes. */
  WITH_SALVAGE,
  WITH_LOSS
}
