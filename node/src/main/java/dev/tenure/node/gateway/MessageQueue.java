package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.output.OutputSocket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The frames that one WebSocket has pulled and not written. They are copied out in chunks, with the
 * headers of RFC 6455. Consecutive {@code tenure.v1} frames of up to a chunk form one batch, which
 * is one message unless frames are split.
 *
 * <p>Thread: the shard.
 */
final class MessageQueue {
  static final int MAX_HEADER_BYTES = 10;

  /** A chunk's payload and its headers, which may be about as large. */
  static final int MAX_CHUNK_BYTES = 2 * OutputSocket.CHUNK_BYTES + MAX_HEADER_BYTES;

  private static final int FINAL_FRAGMENT = 0x80;
  private static final int CONTINUATION_OPCODE = 0;
  private static final int TEXT_OPCODE = 1;
  private static final int BINARY_OPCODE = 2;

  /** The size of a message for a client that accepts split frames: 0.25 s at 256 kbit/s. */
  private static final int SPLIT_MESSAGE_BYTES = 8 << 10;

  private final ArrayDeque<EncodedFrame> frames = new ArrayDeque<>(2);
  private final MemoryAccount memory;
  private int maxMessageBytes = Integer.MAX_VALUE;
  private int payloadBytes;
  private int smallFrameBytes;

  /** How much of the first frame has been written. */
  private int headIndex;

  private int remainingBatchBytes;
  private int remainingMessageBytes;

  MessageQueue(MemoryAccount memory) {
    this.memory = memory;
  }

  void setSplitFrames(boolean splitsFrames) {
    maxMessageBytes = splitsFrames ? SPLIT_MESSAGE_BYTES : Integer.MAX_VALUE;
  }

  void add(EncodedFrame frame) {
    frames.add(frame);
    payloadBytes += frame.getLength();
    smallFrameBytes += frame.getUnsharedBytes();
    frame.retain(memory);
  }

  /** Discards the output of a closed socket. */
  void clear() {
    while (!isEmpty()) {
      removeHead();
    }
    payloadBytes = 0;
  }

  /** Returns the heap of the queue that the frames do not charge themselves. */
  int getUnchargedBytes() {
    return smallFrameBytes;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Whether the chunks so far end with a whole message and a whole frame. */
  boolean isAtBoundary() {
    return remainingBatchBytes == 0;
  }

  int getPayloadBytes() {
    return payloadBytes;
  }

  /** Moves up to {@code maxBytes} to the empty {@code buffer}, and returns their count. */
  int writeChunk(ByteBuffer buffer, int maxBytes) {
    int writtenBytes = 0;
    // Ending at the boundary gives control frames their turn.
    boolean continuesBatch = !isAtBoundary();
    while (!isEmpty()
        && (writtenBytes < maxBytes || frames.element().getLength() == 0)
        && buffer.position() < OutputSocket.CHUNK_BYTES
        && !(continuesBatch && isAtBoundary())) {
      EncodedFrame head = frames.element();
      if (remainingMessageBytes == 0) {
        beginMessage(buffer, head);
      }
      int length =
          Math.min(
              Math.min(remainingMessageBytes, head.getLength() - headIndex),
              maxBytes - writtenBytes);
      head.copyTo(buffer, headIndex, length);
      writtenBytes += length;
      payloadBytes -= length;
      remainingBatchBytes -= length;
      remainingMessageBytes -= length;
      headIndex += length;
      if (headIndex == head.getLength()) {
        headIndex = 0;
        removeHead();
      }
    }
    return writtenBytes;
  }

  private void removeHead() {
    EncodedFrame frame = frames.remove();
    smallFrameBytes -= frame.getUnsharedBytes();
    frame.release(memory);
  }

  private void beginMessage(ByteBuffer buffer, EncodedFrame head) {
    if (remainingBatchBytes == 0) {
      remainingBatchBytes = head.isPlain() ? head.getLength() : measureBatch();
    }
    remainingMessageBytes = Math.min(remainingBatchBytes, maxMessageBytes);
    buffer.put(
        (byte)
            switch (head.getType()) {
              case EncodedFrame.PLAIN_TEXT -> FINAL_FRAGMENT | TEXT_OPCODE;
              case EncodedFrame.FIRST_TEXT_FRAGMENT -> TEXT_OPCODE;
              case EncodedFrame.FIRST_FRAGMENT -> BINARY_OPCODE;
              case EncodedFrame.MIDDLE_FRAGMENT -> CONTINUATION_OPCODE;
              case EncodedFrame.LAST_FRAGMENT -> FINAL_FRAGMENT | CONTINUATION_OPCODE;
              default -> FINAL_FRAGMENT | BINARY_OPCODE;
            });
    if (remainingMessageBytes < 126) {
      buffer.put((byte) remainingMessageBytes);
    } else if (remainingMessageBytes <= 0xffff) {
      buffer.put((byte) 126).putShort((short) remainingMessageBytes);
    } else {
      buffer.put((byte) 127).putLong(remainingMessageBytes);
    }
  }

  private int measureBatch() {
    if (payloadBytes <= OutputSocket.CHUNK_BYTES) {
      return payloadBytes;
    }
    int byteCount = 0;
    for (EncodedFrame frame : frames) {
      if (byteCount > 0 && byteCount + frame.getLength() > OutputSocket.CHUNK_BYTES) {
        break;
      }
      byteCount += frame.getLength();
    }
    return byteCount;
  }
}
