package dev.tenure.core.storage.state;

import org.jspecify.annotations.Nullable;

/**
 * One change in a {@link WriteRecord}. An operation owns its byte arrays: the state may retain
 * them, so nobody modifies them afterwards.
 */
public sealed interface Operation {
  /** Starts the keys of the pages of an object's SQL database. */
  String DATABASE_PREFIX = "\0sql/";

  /** Whether this changes a value of the application, whether or not subscribers see it. */
  default boolean changesValue() {
    return this instanceof KeyOperation || this instanceof Overwrite;
  }

  /**
   * Whether this writes a page, which is valid only with the other pages that it was written on.
   */
  default boolean writesDatabasePage() {
    return this instanceof Overwrite
        || (this instanceof Put put && put.key().startsWith(DATABASE_PREFIX));
  }

  /** A change of the application's keys, which subscribers see. */
  sealed interface KeyOperation extends Operation {}

  record Put(String key, byte[] value) implements KeyOperation {}

  /** Extends the value of {@code key}, or creates it. */
  record Append(String key, byte[] suffix) implements KeyOperation {}

  record Delete(String key) implements KeyOperation {}

  /** Deletes from {@code startKey} up to, not including, {@code endKey}; null is unbounded. */
  record DeleteRange(String startKey, @Nullable String endKey) implements KeyOperation {}

  /**
   * Replaces bytes within the existing value of {@code key}. It is for values that are consistent
   * only together, such as database pages, so subscribers do not see it.
   */
  record Overwrite(String key, long offset, byte[] bytes) implements Operation {}

  /** Sets or replaces the alarm {@code name}. {@code timeMillis} is not negative. */
  record SetAlarm(String name, long timeMillis, byte[] payload) implements Operation {}

  record DeleteAlarm(String name) implements Operation {}

  /** Adds an outbox entry, with an {@code id} from {@link StateView#getNextOutboxId}. */
  record AddOutboxEntry(long id, byte[] payload) implements Operation {}

  record RemoveOutboxEntry(long id) implements Operation {}

  /**
   * Stores the outcome of a client's message under the record's principal (R16), and discards the
   * client's outcomes up to {@code confirmedThrough}.
   */
  record ClientMessage(String clientId, long number, long confirmedThrough, byte[] outcome)
      implements Operation {}

  /** Stores the response to an idempotency key under the record's principal (R16). */
  record IdempotentRequest(String key, byte[] response) implements Operation {}

  /**
   * Erases the content of the {@link StoredReplies} up to {@code throughSequence}. It is the only
   * operation of its record, and needs format 3.
   */
  record EraseReplies(long throughSequence) implements Operation {}

  /** Replaces one partition of {@link ExpiredRequests}. Only an import writes it. */
  record ExpiredRequestPartition(byte partition, byte[] fingerprints) implements Operation {}

  /** Stores state of the host, in a key space that the application cannot see. */
  record SystemPut(String key, byte[] value) implements Operation {}

  record SystemDelete(String key) implements Operation {}
}
