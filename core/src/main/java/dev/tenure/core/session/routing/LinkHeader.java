package dev.tenure.core.session.routing;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * Starts every packet of a link. Each end draws its own id, so a packet of a link that either end
 * has forgotten can never open a new one and be applied twice.
 *
 * @param isPaused whether the sender's lease has expired (R3)
 * @param ownerId 0 until the gateway has heard from the owner
 * @param sequence of a DATA packet; otherwise the highest sequence that was transmitted
 * @param acknowledged the sender has received every DATA packet through this sequence
 */
record LinkHeader(
    Kind kind,
    boolean isToOwner,
    boolean isPaused,
    long gatewayId,
    long ownerId,
    long sequence,
    long acknowledged) {
  private static final Kind[] KINDS = Kind.values();

  /** The ordinal is on the wire, so constants are only appended. */
  enum Kind {
    DATA,
    ACKNOWLEDGEMENT,
    /** Asks for an acknowledgement, and opens the link if {@code ownerId} is 0. */
    PROBE,
    /** Asks for everything after {@code acknowledged} again. */
    GAP,
    /** The sender does not have this link, or no longer. */
    RESET,
    /** Asks for a PATH_REPLY on the path that it took, and changes nothing. */
    PATH_PROBE,
    PATH_REPLY
  }

  static LinkHeader read(ByteReader reader) {
    return new LinkHeader(
        reader.readEnum(KINDS),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint());
  }

  ByteWriter write(ByteWriter writer) {
    writer.writeEnum(kind).writeBoolean(isToOwner).writeBoolean(isPaused);
    writer.writeLong(gatewayId).writeLong(ownerId);
    return writer.writeVarint(sequence).writeVarint(acknowledged);
  }

  /** Encodes an answer to this packet that depends on no link state. */
  ByteWriter createReply(Kind replyKind) {
    return new LinkHeader(replyKind, !isToOwner, false, gatewayId, ownerId, 0, 0)
        .write(new ByteWriter());
  }
}
