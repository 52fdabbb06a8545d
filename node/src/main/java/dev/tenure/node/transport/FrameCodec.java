package dev.tenure.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frames with a 4-byte length. It writes a {@link Batch} as one buffer, and reads each frame
 * straight into its own {@code byte[]}, with no intermediate buffer.
 *
 * <p>Thread: the channel's event loop.
 */
final class FrameCodec extends ChannelDuplexHandler {
  private static final int HANDSHAKE_MAX_FRAME_BYTES = 4096;

  private int maxFrameBytes = HANDSHAKE_MAX_FRAME_BYTES;
  private long length;
  private int lengthByteCount;
  private byte @Nullable [] frame;
  private int frameIndex;

  /** Frames that are written together. */
  record Batch(List<byte[]> frames) {
    static Batch of(byte[] frame) {
      return new Batch(List.of(frame));
    }
  }

  /** Raises the limit once the sender is authorized. */
  void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    List<byte[]> frames = ((Batch) message).frames();
    int size = 0;
    for (byte[] content : frames) {
      size += Integer.BYTES + content.length;
    }
    ByteBuf output = context.alloc().ioBuffer(size);
    for (byte[] content : frames) {
      output.writeInt(content.length).writeBytes(content);
    }
    var _ = context.write(output, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
    ByteBuf input = (ByteBuf) message;
    try {
      while (frame != null ? input.isReadable() : readLength(input)) {
        byte[] content = frame != null ? frame : new byte[(int) length];
        int count = Math.min(input.readableBytes(), content.length - frameIndex);
        input.readBytes(content, frameIndex, count);
        frameIndex += count;
        frame = content;
        if (frameIndex == content.length) {
          frame = null;
          frameIndex = 0;
          length = 0;
          lengthByteCount = 0;
          context.fireChannelRead(content);
        }
      }
    } finally {
      input.release();
    }
  }

  private boolean readLength(ByteBuf input) throws ProtocolException {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!input.isReadable()) {
        return false;
      }
      length = length << Byte.SIZE | input.readUnsignedByte();
    }
    if (length > maxFrameBytes) {
      throw new ProtocolException(
          "frame is too large: length=%d, maxFrameBytes=%d".formatted(length, maxFrameBytes));
    }
    return true;
  }
}
