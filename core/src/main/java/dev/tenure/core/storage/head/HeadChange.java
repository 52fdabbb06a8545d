package dev.tenure.core.storage.head;

import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.StoredHead;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write of a head, by what entitles its writer. The {@link HeadCommitter} derives the other steps
 * from the two heads, so a caller cannot omit one.
 */
public sealed interface HeadChange {
  /**
   * The owner's checkpoint, purge, release, transfer (R19) or tombstone. Its witness follows in the
   * background.
   *
   * @param onUploadWait if not null, the CAS waits until its last record is in a segment, so that
   *     its witness can be deferred. This runs when the wait starts.
   * @param precedesRelease whether a release or a transfer is about to store a witness
   * @param deleteDroppedBlobs runs once the witness excludes the heads that reach such blobs
   */
  record OwnerUpdate(
      OwnedHead owned,
      Head head,
      @Nullable Runnable onUploadWait,
      boolean precedesRelease,
      Runnable deleteDroppedBlobs)
      implements HeadChange {
    /** For a {@code head} that drops no blob. */
    public OwnerUpdate(OwnedHead owned, Head head) {
      this(owned, head, null, false, () -> {});
    }
  }

  /** The first write of an epoch that an heir already runs (R22). It waits for its witness. */
  record InheritedClaim(OwnedHead owned, TrailingClaim claim) implements HeadChange {}

  /**
   * A drain, an heir's release or a schema rollback, which continue the history of an object that
   * no node runs. The witness confirms the epoch of {@code expected} before the CAS, and the new
   * head after it (R18).
   *
   * @param witness read before {@code expected}; null if its running owner has supplied that head
   * @param prepareHead uploads the blobs of the next head, and passes that head on
   */
  record Continuation(
      HeadContext context,
      StoredHead expected,
      @Nullable HeadWitness witness,
      Consumer<Consumer<Head>> prepareHead)
      implements HeadChange {}

  /** A {@link Continuation} whose head names the incarnation of {@code log} (R12). */
  record EpochClaim(OwnLog log, Continuation continuation) implements HeadChange {}

  /** The new history of an import, a recovery or a repair. It waits for its witness. */
  record Installation(StoredHead expected, Head head) implements HeadChange {}

  /**
   * A tombstone or a shorter history, by a writer that does not own the object. The erasure or the
   * collection that follows stores its witness.
   */
  record Amendment(StoredHead expected, Head head) implements HeadChange {}
}
