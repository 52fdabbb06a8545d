package dev.tenure.core.storage.head;

import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claim of an inherited object, which is written after its epoch has started (R22).
 *
 * @param base the head that names the closed log
 * @param manifest that of {@code base}, with the whole tail among its inline records
 * @param timeMillis the time of the takeover
 * @param needsWakeUp whether a wake-up entry with that time precedes the claim
 */
public record TrailingClaim(
    StoredHead base,
    Manifest manifest,
    int schemaVersion,
    HeirLog heirLog,
    long timeMillis,
    boolean needsWakeUp) {
  public Head createHead() {
    return createHead(manifest);
  }

  /** {@code stored} has the records of {@link #manifest}, some of them in chunks. */
  Head createHead(Manifest stored) {
    Head head =
        base.head()
            .passToHeir(stored, schemaVersion, Verdict.COMPLETE, timeMillis, heirLog)
            .advance(stored, 0);
    return needsWakeUp ? head.withIndexedWakeUp(timeMillis) : head;
  }

  /**
   * Returns the claim of {@code current}, or null unless that is a checkpoint of the closed log's
   * owner that landed late. Such a checkpoint may have deleted blobs of {@link #base}.
   */
  @Nullable TrailingClaim rebase(StoredHead current, int maxEpochCount) {
    Head head = current.head();
    long sequence = head.getLastPosition().sequence();
    if (!Objects.equals(head.owner(), base.head().owner())
        || head.epoch() != base.head().epoch()
        || head.revision() <= base.head().revision()
        || sequence < base.head().getLastPosition().sequence()
        || sequence > manifest.getLast().sequence()) {
      return null;
    }
    Manifest extended =
        head.manifest().appendInline(List.of(manifest.getInlineAfter(sequence)), maxEpochCount);
    return new TrailingClaim(current, extended, schemaVersion, heirLog, timeMillis, needsWakeUp);
  }
}
