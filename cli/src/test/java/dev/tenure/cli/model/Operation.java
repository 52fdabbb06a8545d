package dev.tenure.cli.model;

/** What a run may do besides reads, writes, messages, alarms and tasks. A seed draws a subset. */
enum Operation {
  SELF_DELETE,
  SELF_PURGE,
  DELETE,
  FORCE_DELETE,
  PURGE,
  RESTORE,
  EXPORT,
  IMPORT,
  BACKUP,
  RECOVER,
  SALVAGE,
  REPAIR,
  COLLECT,
  /** Commands are killed at a random step. */
  KILL_COMMAND,
  /** Two operators run commands at the same time. */
  SECOND_OPERATOR,
  CRASH,
  PAUSE,
  SHUT_DOWN,
  PARTITION,
  BUCKET_OUTAGE,
  /** The bucket rejects writes for no reason, fails applied ones, and applies failed ones late. */
  AMBIGUOUS_WRITES,
  /** All disks vanish in a bucket outage, and return much later. */
  LOSE_DISKS,
  LOSE_HEAD,
  CORRUPT_HEAD,
  ROLL_BACK_HEAD,
  LOSE_WITNESS,
  /** A batch that a killed command has left is given up. */
  ABORT_BATCH,
  /** The nodes start with the previous format, and each gets the latest at some restart. */
  UPGRADE,
  /** Each node gets the next schema version at some restart. */
  DEPLOY,
  /** Idle objects keep their claims for an hour, as by default. */
  KEEP_CLAIMS
}
