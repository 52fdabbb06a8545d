package dev.tenure.core.session;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's signed statement that a client has been subscribed since {@code position}. The client
 * keeps it, so that an owner which has never seen the client can continue the subscription. See
 * journal/decisions/subscription-tickets.md.
 *
 * @param issuerId the gateway's process, whose profile has the key
 * @param connectionId the connection, whose later close or change voids the ticket
 * @param signature covers the other fields and a {@link Subject}
 */
public record SubscriptionTicket(
    UUID issuerId, long connectionId, Position position, long expiresMillis, byte[] signature) {
  private static final String ALGORITHM = "HmacSHA256";

  /** Who has been subscribed to what. */
  public record Subject(
      ObjectId objectId, String principalName, String clientId, List<String> prefixes) {}

  /** Returns the ticket for {@code saved}, the state of a connection that is subscribed now. */
  public static SubscriptionTicket create(
      UUID issuerId, byte[] key, Subject subject, SavedConnection saved, long expiresMillis) {
    var unsigned =
        new SubscriptionTicket(
            issuerId, saved.connectionId(), saved.position(), expiresMillis, new byte[0]);
    return new SubscriptionTicket(
        issuerId,
        saved.connectionId(),
        saved.position(),
        expiresMillis,
        unsigned.computeSignature(key, subject));
  }

  /** Returns null unless {@code encoded} has the form of a ticket. It may still be forged. */
  static @Nullable SubscriptionTicket tryDecode(byte @Nullable [] encoded) {
    if (encoded == null || encoded.length == 0) {
      return null;
    }
    try {
      var reader = new ByteReader(encoded);
      return new SubscriptionTicket(
          reader.readUuid(),
          reader.readVarint(),
          reader.readPosition(),
          reader.readVarint(),
          reader.readBytes());
    } catch (MalformedDataException _) {
      return null;
    }
  }

  public byte[] encode() {
    return writeFields().writeBytes(signature).toByteArray();
  }

  boolean isSignedFor(byte[] key, Subject subject) {
    return MessageDigest.isEqual(signature, computeSignature(key, subject));
  }

  private ByteWriter writeFields() {
    return new ByteWriter()
        .writeUuid(issuerId)
        .writeVarint(connectionId)
        .writePosition(position)
        .writeVarint(expiresMillis);
  }

  private byte[] computeSignature(byte[] key, Subject subject) {
    ByteWriter message = writeFields().writeString(subject.objectId().toString());
    message.writeString(subject.principalName()).writeString(subject.clientId());
    subject.prefixes().forEach(message::writeString);
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac.doFinal(message.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform provides " + ALGORITHM, e);
    }
  }
}
