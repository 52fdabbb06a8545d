package dev.tenure.core.object.turn;

import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.core.storage.state.StoredReplies;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored outcome of a Send. See docs/internals/formats.md for the layouts.
 *
 * @param checksum that of the payload; null in format version 1
 * @param connection the state that the handler gave to the sender's connection, if it changed it
 */
record SendOutcome(
    @Nullable Long checksum,
    Erasure erasure,
    @Nullable SavedConnection connection,
    @Nullable Refusal refusal,
    byte[] reply) {
  private static final int REJECTED_FLAG = 1;
  private static final int CONNECTION_STATE_FLAG = 2;

  /** What a purge has erased. */
  enum Erasure {
    NONE,
    REPLY,
    REFUSAL,
    CONNECTION_STATE,
    /** Also whether the Send was applied, as in format version 3. */
    ALL
  }

  /** The most common outcome, a success without a reply, is the checksum alone. */
  static byte[] encode(
      byte[] payload, HostedConnection connection, byte[] reply, @Nullable Refusal refusal) {
    boolean hasContent = refusal != null || connection.hasUncommittedState() || reply.length > 0;
    int tag = hasContent ? StoredReplies.ERASABLE_OUTCOME_TAG : StoredReplies.OUTCOME_TAG;
    var writer = new ByteWriter(1 + Long.BYTES).writeByte(tag).writeLong(computeChecksum(payload));
    if (!hasContent) {
      return writer.getBuffer();
    } else if (refusal != null) {
      refusal.writeTo(writer.writeByte(REJECTED_FLAG));
    } else if (connection.hasUncommittedState()) {
      writer.writeByte(CONNECTION_STATE_FLAG).writeVarint(connection.getId());
      writer.writeBytes(connection.getState().encode()).writeRaw(reply);
    } else {
      writer.writeByte(0).writeRaw(reply);
    }
    return writer.toByteArray();
  }

  static SendOutcome decode(StoredOutcome stored) {
    if (StoredReplies.isErasedOutcome(stored.bytes())) {
      return new SendOutcome(null, Erasure.ALL, null, null, Bytes.EMPTY);
    }
    var reader = new ByteReader(stored.bytes());
    int tag = reader.hasRemaining() ? reader.readByte() : 0;
    Long checksum = null;
    int flag = tag;
    if (tag >= StoredReplies.OUTCOME_TAG) {
      checksum = reader.readLong();
      flag = reader.hasRemaining() ? reader.readByte() : 0;
    }
    if (tag == StoredReplies.ERASED_OUTCOME_TAG) {
      Erasure erasure =
          switch (flag) {
            case REJECTED_FLAG -> Erasure.REFUSAL;
            case CONNECTION_STATE_FLAG -> Erasure.CONNECTION_STATE;
            default -> Erasure.REPLY;
          };
      return new SendOutcome(checksum, erasure, null, null, Bytes.EMPTY);
    }
    SavedConnection connection =
        flag == CONNECTION_STATE_FLAG
            ? new SavedConnection(
                reader.readVarint(), stored.position(), ConnectionState.decode(reader.readBytes()))
            : null;
    Refusal refusal = flag == REJECTED_FLAG ? Refusal.readFrom(reader) : null;
    return new SendOutcome(
        checksum, Erasure.NONE, connection, refusal, reader.readRaw(reader.getRemaining()));
  }

  boolean matchesPayload(byte[] payload) {
    return checksum == null || checksum == computeChecksum(payload);
  }

  /**
   * Two CRCs with different polynomials give 64 bits at a fraction of the cost of a cryptographic
   * digest. Only a client that knows the principal and the client id could exploit a collision.
   */
  private static long computeChecksum(byte[] payload) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(payload);
    low.update(payload);
    return (high.getValue() << Integer.SIZE) | low.getValue();
  }
}
