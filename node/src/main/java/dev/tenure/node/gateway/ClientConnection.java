package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, whatever protocol it speaks. It sees all input before it is decoded, and
 * bounds what a client can make the node hold: incomplete input, and output that it does not read.
 *
 * <p>Thread: the connection's I/O thread.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** Up to this much input or output is left out of the node-wide limits. */
  private static final int SMALL_BUFFER_BYTES = 64 << 10;

  /** The HTTP or WebSocket handler of the connection. */
  interface Protocol {
    /** Tells the client about {@code error} if possible, and closes the connection. */
    void fail(HostError error);

    /** Applies the protocol's own timeouts. {@code idleMillis} is the time without any input. */
    void checkTimeouts(long elapsedMillis, long idleMillis);

    void shutDown();
  }

  enum PauseReason {
    CORE_LOOP_BEHIND,
    INPUT_QUEUED
  }

  final GatewayContext context;
  final IoWorker worker;
  final Channel channel;
  private final Set<PauseReason> pauseReasons = EnumSet.noneOf(PauseReason.class);
  private @Nullable Protocol protocol;
  private long incompleteBytes;
  private long reservedBytes;
  private long incompleteMillis;
  private long idleMillis;
  private long unwrittenBytes;
  private long stalledMillis;

  ClientConnection(GatewayContext context, IoWorker worker, Channel channel) {
    this.context = context;
    this.worker = worker;
    this.channel = channel;
    worker.addConnection(this);
    var _ = channel.closeFuture().addListener(_ -> handleClosed());
  }

  void setProtocol(Protocol protocol) {
    this.protocol = protocol;
  }

  private Protocol getProtocol() {
    return Objects.requireNonNull(protocol);
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    idleMillis = 0;
    incompleteBytes += byteCount;
    worker.countInput(this, byteCount);
    handlerContext.fireChannelRead(message);
    if (incompleteBytes > SMALL_BUFFER_BYTES && channel.isActive()) {
      long totalBytes = context.incompleteInputBytes.addAndGet(incompleteBytes - reservedBytes);
      reservedBytes = incompleteBytes;
      if (totalBytes > context.maxBufferedBytes) {
        getProtocol()
            .fail(HostError.of(ErrorCode.OVERLOADED, "the node receives too many large messages"));
        markInputComplete();
      }
    }
  }

  /** Reports that the input so far has formed a whole request or message, or is discarded. */
  void markInputComplete() {
    incompleteBytes = 0;
    incompleteMillis = 0;
    if (reservedBytes > 0) {
      context.incompleteInputBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Leaves out input that may arrive in the middle of a message without completing it. */
  void discountInput(int byteCount) {
    incompleteBytes -= byteCount;
    if (incompleteBytes <= 0) {
      markInputComplete();
    }
  }

  void setPaused(PauseReason reason, boolean isPaused) {
    if (isPaused ? pauseReasons.add(reason) : pauseReasons.remove(reason)) {
      channel.config().setAutoRead(pauseReasons.isEmpty());
    }
  }

  /** Reads again whatever paused it, so that a closing connection sees the client's side close. */
  void resumeReading() {
    pauseReasons.clear();
    channel.config().setAutoRead(true);
  }

  void addUnwrittenBytes(long byteCount) {
    unwrittenBytes += byteCount;
  }

  void markWritten(long byteCount) {
    unwrittenBytes -= byteCount;
    stalledMillis = 0;
  }

  long getUnwrittenBytes() {
    return channel.isActive() ? unwrittenBytes : 0;
  }

  /** Time passes in steps of one sweep, so a stall of this process does not count. */
  void checkTimeouts(long elapsedMillis, boolean isOutputOverLimit) {
    if (unwrittenBytes > 0) {
      boolean wasStalled = stalledMillis > 0;
      stalledMillis += elapsedMillis;
      if (stalledMillis > context.config.slowReaderTimeout().toMillis()
          || (isOutputOverLimit && wasStalled && unwrittenBytes > SMALL_BUFFER_BYTES)) {
        dropSlowReader();
        return;
      }
    }
    if (pauseReasons.isEmpty()) {
      idleMillis += elapsedMillis;
      incompleteMillis += incompleteBytes > 0 ? elapsedMillis : 0;
    }
    long timeoutMillis = context.config.requestReadTimeout().toMillis();
    if (incompleteMillis > timeoutMillis) {
      markInputComplete();
      getProtocol().fail(createTimeoutError("a whole request or message"));
    } else {
      getProtocol().checkTimeouts(elapsedMillis, idleMillis);
    }
  }

  HostError createTimeoutError(String expectedInput) {
    return HostError.of(
        ErrorCode.REQUEST_TIMEOUT,
        "expected %s within %d ms"
            .formatted(expectedInput, context.config.requestReadTimeout().toMillis()));
  }

  /** Closes at once: an error message would wait behind the output that is not being read. */
  void dropSlowReader() {
    if (channel.isActive()) {
      LOG.debug("Dropping {}: unwrittenBytes={}", channel.remoteAddress(), unwrittenBytes);
      context.slowReaderTotal.increment();
      close();
    }
  }

  void closeAfterException(Throwable cause) {
    // Resets and failed TLS handshakes are the client's business.
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("Closing {}: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.warn("Closing {} after an unexpected error", channel.remoteAddress(), cause);
    }
    close();
  }

  void shutDown() {
    getProtocol().shutDown();
  }

  void close() {
    var _ = channel.close();
  }

  private void handleClosed() {
    markInputComplete();
    worker.removeConnection(this);
  }
}
