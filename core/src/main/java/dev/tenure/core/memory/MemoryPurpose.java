package dev.tenure.core.memory;

import java.util.Locale;

/** What memory is reserved for. Metrics show the use of each. */
public enum MemoryPurpose {
  /** The node's own log, and its copies of other logs. */
  LOG(MemoryPool.REPLICATION),
  /** Closed logs. */
  RECOVERY(MemoryPool.REPLICATION),
  /** Entries that are being read from a journal, or that a recovery or a scan is moving. */
  SEGMENT(MemoryPool.REPLICATION),
  /** Records on their way to the bucket that no log of this node holds: tails, and restores. */
  TAIL(MemoryPool.REPLICATION),
  /** Records that wait for a checkpoint, and the blobs that are being uploaded. */
  CHECKPOINT(MemoryPool.REPLICATION),
  /** Resident objects. */
  STATE(MemoryPool.STATE),
  /** States that are being loaded, received or copied. */
  LOAD(MemoryPool.STATE),
  /**
   * The heads that activations hold. Unlike loads, they do not count toward the limit for states.
   */
  HEAD(MemoryPool.STATE),
  /** What the heap or the process is measured to hold beyond all reservations. */
  UNTRACKED(MemoryPool.STATE),
  /** What a running handler has read, encoded and sent. */
  HANDLER(MemoryPool.WORK),
  /** Large writes, from their handler to their commit. */
  WRITE(MemoryPool.WORK),
  /** Output that waits for its commit, or for its gateway. */
  OUTPUT(MemoryPool.WORK),
  /** Earlier states and records, restores, and snapshots that a reader keeps alive. */
  HISTORY(MemoryPool.WORK),
  /** Tasks in progress. */
  TASK(MemoryPool.WORK),
  /** Images that are being written. */
  IMAGE(MemoryPool.WORK),
  /** Changes and states that wait for subscribers. */
  FEED(MemoryPool.WORK),
  /** HTTP response bodies at their gateway. */
  RESPONSE(MemoryPool.OUTPUT),
  /** The output that waits for the clients of WebSockets. */
  SOCKET(MemoryPool.OUTPUT),
  /** Requests and messages whose bytes are still arriving, or that wait to be decoded. */
  UPLOAD(MemoryPool.INPUT),
  /** Complete requests and messages at their gateway, until their answer. */
  REQUEST(MemoryPool.INPUT),
  /** Work that waits for an object's turn. */
  MAILBOX(MemoryPool.INPUT),
  /** Small requests and mailbox items, in a pool of their own that large ones cannot fill. */
  SMALL_INPUT(MemoryPool.SMALL_INPUT),
  /**
   * Client connections, and their tags, prefixes and attachments at the gateway and at the owner.
   */
  CONNECTION(MemoryPool.CONNECTION),
  /** The messages that hibernating objects have yet to deliver. */
  OUTBOX(MemoryPool.STATE),
  /** Outbox deliveries in progress. They do not wait behind tasks, which may take minutes. */
  DELIVERY(MemoryPool.WORK),
  /** The buffers of a small state's load for which the share of states has no room. */
  SMALL_LOAD(MemoryPool.WORK),
  /** What a turn of an instance with waiting continuations reserves in advance. */
  ALLOWANCE(MemoryPool.WORK),
  /** The resident memory of the processes that run scripts. */
  SCRIPT(MemoryPool.STATE),

  /** The replies to calls that wait for their continuations. */
  REPLY(MemoryPool.WORK);

  private static final int MAX_SMALL_INPUT_BYTES = 4 << 10;

  final MemoryPool pool;

  MemoryPurpose(MemoryPool pool) {
    this.pool = pool;
  }

  /** Returns the purpose that one item of this purpose and of {@code byteCount} is charged to. */
  public MemoryPurpose selectBySize(long byteCount) {
    return byteCount <= MAX_SMALL_INPUT_BYTES && (this == REQUEST || this == MAILBOX)
        ? SMALL_INPUT
        : this;
  }

  /** Whether a client, a task, another object or the bucket decides how long it is held. */
  boolean isLongLived() {
    return this == UPLOAD
        || this == RESPONSE
        || this == TASK
        || this == DELIVERY
        || this == TAIL
        || this == SMALL_LOAD;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
