package dev.tenure.core.storage.head;

import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.StoredHead;

/** The outcome of a {@link HeadChange}. */
public sealed interface HeadResult {
  record Committed(StoredHead stored) implements HeadResult {}

  /** Another version has the key. The CAS may have been applied before it (R4). */
  record Replaced(HistoryResult<StoredHead> current) implements HeadResult {}

  /** The witness or an image is ahead, so the caller must classify the head again (R18). */
  record Unconfirmed() implements HeadResult {}
}
