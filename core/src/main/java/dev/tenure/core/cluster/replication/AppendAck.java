package dev.tenure.core.cluster.replication;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * From a follower to an owner.
 *
 * @param leaving the follower is shutting down, and asks to be replaced
 * @param barrier the copy was unsealed after this barrier had started
 * @param memoryBytes how much of this log the follower can hold
 * @param syncedCommitMark {@link #UNREPORTED_COMMIT_MARK} in a refusal
 */
record AppendAck(
    IncarnationId incarnation,
    long copyId,
    Status status,
    boolean leaving,
    long receivedEnd,
    long syncedEnd,
    long barrier,
    long memoryBytes,
    long syncedCommitMark) {
  /** No commit waits for such a mark. */
  static final long UNREPORTED_COMMIT_MARK = Long.MAX_VALUE;

  private static final Status[] STATUSES = Status.values();

  enum Status {
    ACCEPTED,
    /** An append was lost, and the owner continues from {@code receivedEnd}. */
    GAP,
    /** The lease is revoked. */
    SEALED,
    /** This process has no such copy and will not open it. */
    REFUSED
  }

  void write(ByteWriter writer) {
    writer.writeUuid(incarnation.value()).writeVarint(copyId).writeEnum(status);
    writer.writeBoolean(leaving).writeVarint(receivedEnd).writeVarint(syncedEnd);
    writer.writeVarint(barrier).writeVarint(memoryBytes);
    if (syncedCommitMark != UNREPORTED_COMMIT_MARK) {
      writer.writeVarint(syncedCommitMark);
    }
  }

  static AppendAck read(ByteReader reader) {
    return new AppendAck(
        new IncarnationId(reader.readUuid()),
        reader.readVarint(),
        reader.readEnum(STATUSES),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.hasRemaining() ? reader.readVarint() : UNREPORTED_COMMIT_MARK);
  }
}
