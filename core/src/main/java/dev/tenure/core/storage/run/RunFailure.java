package dev.tenure.core.storage.run;

/** Why an operation on sorted runs has ended without its result. */
public sealed interface RunFailure {
  /** The bucket has no such key. It is damage only if a head that is read later still names it. */
  record MissingBlob(String key) implements RunFailure, BlockSource.FetchResult {}

  /** The bucket has not answered. The operation may be repeated. */
  record Unavailable(String key, String reason) implements RunFailure, BlockSource.FetchResult {}

  /** Stored bytes are invalid. For a wrong checksum, two reads of the bucket have shown that. */
  record Damaged(String description) implements RunFailure {}

  /** The budget has refused {@code byteCount}, the total of the session. */
  record MemoryShortage(long byteCount) implements RunFailure {}
}
