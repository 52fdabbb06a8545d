package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an application has set on a connection. The gateway keeps it for the next owner.
 *
 * @param revision rises with every change, to order two states of one connection
 * @param ephemeralPrefix marks a plain socket's ephemeral messages, unless it is empty. It is not
 *     encoded, because a plain socket does not resume.
 */
public record ConnectionState(
    long revision,
    List<String> tags,
    List<String> prefixes,
    byte[] attachment,
    byte @Nullable [] presence,
    boolean isEphemeralAllowed,
    byte[] ephemeralPrefix) {
  public static final ConnectionState INITIAL =
      new ConnectionState(0, List.of(), List.of(), new byte[0], null, true, new byte[0]);

  public ConnectionState withTags(List<String> value) {
    return new ConnectionState(
        revision + 1, value, prefixes, attachment, presence, isEphemeralAllowed, ephemeralPrefix);
  }

  public ConnectionState withPrefixes(List<String> value) {
    return new ConnectionState(
        revision + 1, tags, value, attachment, presence, isEphemeralAllowed, ephemeralPrefix);
  }

  public ConnectionState withAttachment(byte[] value) {
    return new ConnectionState(
        revision + 1, tags, prefixes, value, presence, isEphemeralAllowed, ephemeralPrefix);
  }

  public ConnectionState withPresence(byte[] value) {
    return new ConnectionState(
        revision + 1, tags, prefixes, attachment, value, isEphemeralAllowed, ephemeralPrefix);
  }

  public ConnectionState withEphemeralAllowed(boolean value) {
    return new ConnectionState(
        revision + 1, tags, prefixes, attachment, presence, value, ephemeralPrefix);
  }

  public ConnectionState withEphemeralPrefix(byte[] value) {
    return new ConnectionState(
        revision + 1, tags, prefixes, attachment, presence, isEphemeralAllowed, value);
  }

  /** Whether the host relays {@code message} itself. */
  boolean isEphemeral(PlainMessage message) {
    byte[] payload = message.payload();
    int length = ephemeralPrefix.length;
    return length > 0
        && payload.length >= length
        && payload.length <= Limits.MAX_EPHEMERAL_BYTES
        && Arrays.equals(payload, 0, length, ephemeralPrefix, 0, length);
  }

  public boolean hasSameContent(ConnectionState other) {
    return tags.equals(other.tags)
        && prefixes.equals(other.prefixes)
        && Arrays.equals(attachment, other.attachment)
        && Arrays.equals(presence, other.presence)
        && isEphemeralAllowed == other.isEphemeralAllowed;
  }

  public byte[] encode() {
    var writer = new ByteWriter().writeByte(FormatVersion.BASELINE).writeVarint(revision);
    writeStrings(writer, tags);
    writeStrings(writer, prefixes);
    writer.writeBytes(attachment).writeBoolean(presence != null);
    if (presence != null) {
      writer.writeBytes(presence);
    }
    return writer.writeBoolean(isEphemeralAllowed).toByteArray();
  }

  public static ConnectionState decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    FormatVersion.requireReadable(reader.readByte());
    return new ConnectionState(
        reader.readVarint(),
        readStrings(reader),
        readStrings(reader),
        reader.readBytes(),
        reader.readBoolean() ? reader.readBytes() : null,
        reader.readBoolean(),
        INITIAL.ephemeralPrefix);
  }

  private static void writeStrings(ByteWriter writer, List<String> strings) {
    writer.writeVarint(strings.size());
    strings.forEach(writer::writeString);
  }

  private static List<String> readStrings(ByteReader reader) {
    var strings = new String[reader.readLength()];
    Arrays.setAll(strings, _ -> reader.readString());
    return List.of(strings);
  }

  /** Approximates the heap of the tags, prefixes, attachment and presence. */
  public long getByteCount() {
    long byteCount =
        (long) attachment.length
            + ephemeralPrefix.length
            + (presence == null ? 0 : presence.length);
    return byteCount
        + Stream.concat(tags.stream(), prefixes.stream())
            .mapToLong(text -> 48L + text.length())
            .sum();
  }
}
