package dev.tenure.core.storage.history;

/** What {@link HeadCheck} has found. Damage is derived at each check, and never stored (R18). */
public sealed interface HeadStatus {
  /** Returns what a CAS replaces: {@link Head#ABSENT} with an ETag if the head is unreadable. */
  StoredHead stored();

  HeadWitness witness();

  /** Nothing shows a later head. A name that was never used has {@link StoredHead#ABSENT}. */
  record Intact(StoredHead stored, HeadWitness witness) implements HeadStatus {}

  /**
   * The head is unreadable, behind its witness, or absent beside blobs. A node may still run the
   * object, and then stores the head again.
   *
   * @param reason names the bucket keys
   */
  record Damaged(StoredHead stored, HeadWitness witness, String reason) implements HeadStatus {}
}
