package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a connection that have been read and not decoded, and the size of its next read.
 *
 * <p>Invariant: between reads, a connection holds no direct buffer and no input without a charge.
 * While input holds half of its memory, a read exceeds the credit of its message by at most {@link
 * MessageBuffer#UNRESERVED_BYTES}.
 *
 * <p>Thread: the connection's.
 */
final class InputBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int BURST_READ_BYTES = 16 << 10;
  private static final int MAX_READS_PER_EVENT = 16;

  private final MemoryBudget budget;
  private final MessageBuffer message;
  private @Nullable ByteBuf undecoded;
  private final IntSupplier streamCredit;
  private long chargedBytes;

  /** {@code streamCredit} gives the bytes that a streamed body has reserved. */
  InputBuffer(MemoryBudget budget, MessageBuffer message, IntSupplier streamCredit) {
    super(MAX_READS_PER_EVENT);
    this.budget = budget;
    this.message = message;
    this.streamCredit = streamCredit;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's interface returns the deprecated type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        boolean isBurst = totalBytesRead() > 0 && !budget.isHalfFull(MemoryPurpose.UPLOAD);
        return Math.clamp(
            message.getMissingBytes() + streamCredit.getAsInt(),
            isBurst ? BURST_READ_BYTES : MessageBuffer.UNRESERVED_BYTES,
            MAX_READ_BYTES);
      }
    };
  }

  /**
   * Passes the undecoded bytes and {@code received} to {@code decoder}, and keeps its remainder.
   */
  void decodeInput(ByteBuf received, Consumer<ByteBuf> decoder) {
    ByteBuf input = undecoded == null ? received : undecoded.writeBytes(received);
    decoder.accept(input);
    if (!input.isReadable()) {
      discardInput();
    } else if (undecoded == null) {
      undecoded = Unpooled.buffer(input.readableBytes()).writeBytes(input);
    } else {
      undecoded.discardSomeReadBytes();
    }
  }

  /**
   * Whether it holds more than a paused connection can, and uploads have no room for that. Once the
   * client has closed its side, Netty reads the whole buffer of the kernel regardless of the pause.
   */
  boolean isOverBudget() {
    return undecoded != null
        && undecoded.readableBytes() > 2 * MAX_READ_BYTES
        && budget.getAvailableBytes(MemoryPurpose.UPLOAD) == 0;
  }

  boolean isEmpty() {
    return undecoded == null;
  }

  /**
   * Charges the undecoded bytes, and {@code decodedBytes} that have no reservation of their own.
   */
  void updateCharge(long decodedBytes) {
    long byteCount = decodedBytes + (undecoded == null ? 0 : undecoded.capacity());
    if (byteCount != chargedBytes) {
      budget.addBytes(MemoryPurpose.UPLOAD, byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
  }

  void discardInput() {
    if (undecoded != null) {
      undecoded.release();
      undecoded = null;
    }
  }
}
