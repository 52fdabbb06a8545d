package dev.tenure.node.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's close_notify from the TLS engine until its requests are answered, because
 * Netty's BoringSSL engine then closes its output too. TLS 1.3 encrypts a record's type, so this
 * holds any short input that starts with a record and arrives while a response is pending.
 *
 * <p>Thread: the connection's.
 */
final class CloseNotifyDelay extends ChannelInboundHandlerAdapter {
  /** A close_notify has 24 bytes, and its sender may pad it. */
  private static final int MAX_HELD_BYTES = 256;

  /** The last two bytes of a record's header are the length of its body. */
  private static final int HEADER_BYTES = 5;

  private final BooleanSupplier isResponding;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf heldInput;
  private boolean isShutdownHeld;
  private int readHeaderBytes;
  private int remainingBodyBytes;

  CloseNotifyDelay(BooleanSupplier isResponding) {
    this.isResponding = isResponding;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    context = handlerContext;
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object received) {
    ByteBuf held = heldInput;
    heldInput = null;
    forwardInput(
        held == null ? (ByteBuf) received : Unpooled.wrappedBuffer(held, (ByteBuf) received), true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
    if (heldInput != null && event instanceof ChannelInputShutdownEvent) {
      isShutdownHeld = true;
    } else {
      handlerContext.fireUserEventTriggered(event);
    }
  }

  /** Whether the client has ended its input behind what is held. */
  boolean isShutdownHeld() {
    return isShutdownHeld;
  }

  /** Call it when a response has ended. It defers, because the engine may be the caller. */
  void resumeInput() {
    if (heldInput != null) {
      getContext().executor().execute(() -> forwardHeldInput(true));
    }
  }

  /** Precedes the move of a WebSocket, whose input then bypasses the pipeline. */
  void uninstall() {
    getContext()
        .executor()
        .execute(
            () -> {
              forwardHeldInput(false);
              if (!getContext().isRemoved()) {
                getContext().pipeline().remove(this);
              }
            });
  }

  private void forwardHeldInput(boolean mayHold) {
    ByteBuf held = heldInput;
    if (held != null) {
      heldInput = null;
      forwardInput(held, mayHold);
      getContext().fireChannelReadComplete();
      if (isShutdownHeld && heldInput == null) {
        getContext().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    }
  }

  /** Forwards one record at a time, so that a request starts before the next record is judged. */
  private void forwardInput(ByteBuf input, boolean mayHold) {
    try {
      while (input.isReadable() && getContext().channel().isActive()) {
        if (mayHold
            && readHeaderBytes == 0
            && input.readableBytes() <= MAX_HELD_BYTES
            && isResponding.getAsBoolean()) {
          // An array needs no release when the connection closes.
          heldInput = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input));
          return;
        }
        getContext().fireChannelRead(input.readRetainedSlice(measureRecordPart(input)));
      }
    } finally {
      input.release();
    }
  }

  /**
   * Returns how many bytes of {@code input} belong to the current record, and counts them as read.
   */
  private int measureRecordPart(ByteBuf input) {
    int index = input.readerIndex();
    for (; readHeaderBytes < HEADER_BYTES && index < input.writerIndex(); readHeaderBytes++) {
      remainingBodyBytes = (remainingBodyBytes << 8 | input.getUnsignedByte(index++)) & 0xffff;
    }
    int bodyBytes = Math.min(remainingBodyBytes, input.writerIndex() - index);
    remainingBodyBytes -= bodyBytes;
    if (readHeaderBytes == HEADER_BYTES && remainingBodyBytes == 0) {
      readHeaderBytes = 0;
    }
    return index + bodyBytes - input.readerIndex();
  }

  private ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context);
  }
}
