package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link HeadCheck} has found. Damage is derived at each check, and never stored (R18). */
public sealed interface HeadStatus {
  /** Returns what a CAS replaces: {@link Head#ABSENT} with an ETag if the head is unreadable. */
  StoredHead stored();

  HeadWitness witness();

  default Head getHead() {
    return stored().head();
  }

  default ErasureLimit getErasureLimit() {
    return getHead().erasureLimit().mergeWith(witness().erasureLimit());
  }

  /** Nothing shows a later head. A name that was never used has {@link StoredHead#ABSENT}. */
  record Intact(StoredHead stored, HeadWitness witness) implements HeadStatus {
    /**
     * Whether the head has no owner that would store its witness, and the witness does not show it.
     */
    public boolean lacksWitness() {
      Head head = stored.head();
      return stored.etag() != null
          && head.owner() == null
          && (witness.isUnknown() || witness.epoch() < head.epoch());
    }
  }

  /**
   * The head is unreadable, or behind its witness or its blobs. A node may still run the object,
   * and then stores the head again.
   *
   * @param reason names the bucket keys
   */
  record Damaged(StoredHead stored, HeadWitness witness, String reason) implements HeadStatus {
    public boolean isUnreadable() {
      return stored.etag() != null && stored.head().equals(Head.ABSENT);
    }

    /** Returns null if neither the head nor the witness has it. */
    public @Nullable ObjectId findId() {
      return witness.id() != null ? witness.id() : stored.head().id();
    }

    public String describe(@Nullable ObjectId id) {
      return "the object is damaged: %s; put its latest head back, or run 'tenure repair %s'"
          .formatted(reason, Objects.toString(id, "TYPE/NAME"));
    }
  }
}
