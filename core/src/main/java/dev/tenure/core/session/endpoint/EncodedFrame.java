package dev.tenure.core.session.endpoint;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Output in wire format, with the leading fields that a gateway tracks: one server frame, a run of
 * frames of one type, or the payload of a plain message.
 *
 * <p>Invariant: the content never changes, so any number of sockets share it. A large array is
 * charged to the memory budget once, from its first holder's {@link #retain} to its last {@link
 * #release}.
 *
 * <p>Thread: any.
 */
public final class EncodedFrame {
  /** The types of plain messages, which no server frame has. */
  public static final int PLAIN_TEXT = 1;

  public static final int PLAIN_BINARY = 2;

  /** The types of the fragments of one plain message, which no other output separates. */
  public static final int FIRST_TEXT_FRAGMENT = 3;

  public static final int FIRST_FRAGMENT = 4;
  public static final int MIDDLE_FRAGMENT = 5;
  public static final int LAST_FRAGMENT = 6;

  /** The types of a feed's plain messages that a later one of the same sender replaces. */
  private static final int EPHEMERAL_TEXT = 7;

  private static final int EPHEMERAL_BINARY = 8;

  /** A holder charges a smaller frame itself, which spares the fan-out a shared counter. */
  public static final int LARGE_BYTES = 16 << 10;

  private static final int HEADER_BYTES = 24;
  private static final int OVERHEAD_BYTES = 160;
  private static final int SPAN_BYTES = 32;

  private final byte[] buffer;
  private final int length;
  private final int type;
  private final long number;
  private final String prefix;
  private final Position position;
  private final boolean isSingleFrame;
  private final @Nullable AtomicInteger holderCount;

  /** If not null, the content, which refers to {@link #buffer} and to small arrays of its own. */
  private final @Nullable List<Span> spans;

  /** A range of an array. */
  public record Span(byte[] buffer, int offset, int length) {}

  private EncodedFrame(byte[] buffer, int length) {
    this.buffer = buffer;
    this.length = length;
    var reader = new ByteReader(buffer, 0, length);
    type = reader.readByte();
    reader.readLength();
    number = hasNumber(type) ? reader.readVarint() : 0;
    prefix = hasPrefix(type) ? reader.readString() : "";
    position = hasPosition(type) ? reader.readPosition() : Position.START;
    isSingleFrame = true;
    holderCount = createHolderCount(buffer);
    spans = null;
  }

  private EncodedFrame(
      byte[] buffer,
      int length,
      int type,
      Position position,
      @Nullable AtomicInteger holderCount,
      @Nullable List<Span> spans) {
    this.buffer = buffer;
    this.length = length;
    this.type = type;
    this.position = position;
    this.holderCount = holderCount;
    this.spans = spans;
    number = 0;
    prefix = "";
    isSingleFrame = false;
  }

  public static EncodedFrame encode(ServerFrame frame) {
    return encode(frame, 0, 0);
  }

  /** The body has at least {@code payloadBytes}, in about {@code fieldCount} fields. */
  public static EncodedFrame encode(ServerFrame frame, int payloadBytes, int fieldCount) {
    var writer = new ByteWriter(HEADER_BYTES + payloadBytes + 8 * fieldCount);
    ServerFrameCodec.writeFrame(writer, frame, payloadBytes);
    return new EncodedFrame(writer.getBuffer(), writer.size());
  }

  /** Takes ownership of the first {@code length} bytes, which are not parsed. */
  public static EncodedFrame wrapRun(byte[] buffer, int length, int type, Position lastPosition) {
    return new EncodedFrame(buffer, length, type, lastPosition, createHolderCount(buffer), null);
  }

  public static EncodedFrame wrapPlain(PlainMessage message) {
    byte[] payload = message.payload();
    return wrapRun(
        payload, payload.length, message.isText() ? PLAIN_TEXT : PLAIN_BINARY, Position.START);
  }

  public static EncodedFrame wrapPlainEphemeral(PlainMessage message) {
    byte[] payload = message.payload();
    return wrapRun(
        payload,
        payload.length,
        message.isText() ? EPHEMERAL_TEXT : EPHEMERAL_BINARY,
        Position.START);
  }

  /** Returns output of {@code excerptType} that shares this frame's array and its charge. */
  public EncodedFrame createExcerpt(int excerptType, List<Span> content) {
    int excerptLength = content.stream().mapToInt(Span::length).sum();
    return new EncodedFrame(buffer, excerptLength, excerptType, position, holderCount, content);
  }

  /** Returns the payload of a Message frame, or a plain ephemeral one, as a plain message. */
  public EncodedFrame extractPlainMessage() {
    if (isPlain()) {
      int plainType = type == EPHEMERAL_TEXT ? PLAIN_TEXT : PLAIN_BINARY;
      return new EncodedFrame(buffer, length, plainType, position, holderCount, null);
    }
    var reader = new ByteReader(buffer, 1, length - 1);
    reader.readLength();
    int payloadBytes = reader.readLength();
    return createExcerpt(PLAIN_BINARY, List.of(new Span(buffer, reader.getIndex(), payloadBytes)));
  }

  /** Writes a frame that is not an excerpt for {@link #readFrom}. */
  public void writeTo(ByteWriter writer) {
    if (!isSingleFrame) {
      writer.writeByte(0).writeByte(type).writePosition(position).writeVarint(length);
    }
    writer.writeRaw(buffer, 0, length);
  }

  /** The result has an array of its own, so it does not retain the packet that it arrived in. */
  public static EncodedFrame readFrom(ByteReader reader) {
    int startIndex = reader.getIndex();
    if (reader.readByte() == 0) {
      int runType = reader.readByte();
      Position lastPosition = reader.readPosition();
      byte[] run = reader.readBytes();
      return wrapRun(run, run.length, runType, lastPosition);
    }
    reader.skip(reader.readLength());
    byte[] frame = Arrays.copyOfRange(reader.getBuffer(), startIndex, reader.getIndex());
    return new EncodedFrame(frame, frame.length);
  }

  /** Appends {@code byteCount} bytes of the content, from {@code startIndex}, to {@code target}. */
  public void copyTo(ByteBuffer target, int startIndex, int byteCount) {
    if (spans == null) {
      target.put(buffer, startIndex, byteCount);
      return;
    }
    int spanStart = 0;
    for (Span span : spans) {
      int from = Math.max(startIndex, spanStart);
      int to = Math.min(startIndex + byteCount, spanStart + span.length());
      if (from < to) {
        target.put(span.buffer(), span.offset() + from - spanStart, to - from);
      }
      spanStart += span.length();
    }
  }

  public byte[] toByteArray() {
    ByteBuffer content = ByteBuffer.allocate(length);
    copyTo(content, 0, length);
    return content.array();
  }

  /** Counts a holder. It also charges {@link #getUnsharedBytes}, unless they are bounded. */
  public void retain(MemoryAccount memory) {
    if (holderCount != null && holderCount.getAndIncrement() == 0) {
      memory.addBytes(MemoryPurpose.SOCKET, MemoryBudget.getArrayBytes(buffer.length));
    }
  }

  public void release(MemoryAccount memory) {
    if (holderCount != null && holderCount.decrementAndGet() == 0) {
      memory.release(MemoryPurpose.SOCKET, MemoryBudget.getArrayBytes(buffer.length));
    }
  }

  /** Returns the heap that {@link #retain} does not charge, with that of an entry in a queue. */
  public int getUnsharedBytes() {
    return OVERHEAD_BYTES
        + (holderCount == null ? buffer.length : 0)
        + (spans == null ? 0 : SPAN_BYTES * spans.size());
  }

  /** Returns the array that holds the content from index 0, or that an excerpt refers to. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  /** Returns a constant of {@link ServerFrameCodec}, or that of a plain message. */
  public int getType() {
    return type;
  }

  public boolean isPlain() {
    return type >= PLAIN_TEXT && type <= EPHEMERAL_BINARY;
  }

  public boolean isEphemeral() {
    return type == ServerFrameCodec.EPHEMERAL_FROM
        || type == EPHEMERAL_TEXT
        || type == EPHEMERAL_BINARY;
  }

  /** Returns the number of the Send or Query that it answers, or the id of its connection. */
  public long getNumber() {
    return number;
  }

  /** Returns the prefix of a State or a Synced, or the channel of an ephemeral frame. */
  public String getPrefix() {
    return prefix;
  }

  /** Returns the position of the last frame, or {@link Position#START} if it has none. */
  public Position getPosition() {
    return position;
  }

  private static @Nullable AtomicInteger createHolderCount(byte[] array) {
    return array.length < LARGE_BYTES ? null : new AtomicInteger();
  }

  private static boolean hasNumber(int type) {
    return switch (type) {
      case ServerFrameCodec.CONFIRM,
          ServerFrameCodec.REJECT,
          ServerFrameCodec.ANSWER,
          ServerFrameCodec.WELCOME,
          ServerFrameCodec.RETRY,
          ServerFrameCodec.QUERY_ERROR,
          ServerFrameCodec.EPHEMERAL_FROM ->
          true;
      default -> false;
    };
  }

  private static boolean hasPrefix(int type) {
    return type == ServerFrameCodec.STATE
        || type == ServerFrameCodec.SYNCED
        || type == ServerFrameCodec.EPHEMERAL_FROM;
  }

  private static boolean hasPosition(int type) {
    return switch (type) {
      case ServerFrameCodec.CHANGE,
          ServerFrameCodec.CONFIRM,
          ServerFrameCodec.REJECT,
          ServerFrameCodec.ANSWER,
          ServerFrameCodec.WELCOME,
          ServerFrameCodec.STATE,
          ServerFrameCodec.SYNCED ->
          true;
      default -> false;
    };
  }
}
