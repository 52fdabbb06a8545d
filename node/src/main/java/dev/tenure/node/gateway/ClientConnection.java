package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, whatever protocol it speaks. It sees all input before it is decoded, and
 * bounds what a client can make the node hold: incomplete input, and output that it does not read.
 * Its timeouts measure the time without progress, so a slow link carries a message of any size.
 *
 * <p>Thread: an HTTP thread, and from a WebSocket upgrade on the object's shard.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** The heap of an idle WebSocket and its session. */
  private static final int CONNECTION_BYTES = 6 << 10;

  /** Up to this much input or output is left out of the node-wide limits. */
  private static final int SMALL_BUFFER_BYTES = 64 << 10;

  /** This much input restarts the read timeout. Less would let a trickle hold a buffer for days. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  private static final long LIVENESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Without a bound, a full socket becomes writable only after the client has read megabytes. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 256 << 10;

  /** The HTTP or WebSocket handler of the connection. */
  interface Protocol {
    /** Tells the client about {@code error} if possible, and closes the connection. */
    void fail(HostError error);

    /** Applies the protocol's own timeouts. {@code idleMillis} is the time without any input. */
    void checkTimeouts(long elapsedMillis, long idleMillis);

    /** Tells a client whose own probes are not being read that the node is alive. */
    default void reportLiveness() {}

    void shutDown();
  }

  final GatewayContext context;
  private IoWorker worker;
  final Channel channel;

  /** False if the budget has no room for this connection, which is then refused. */
  final boolean hasMemory;

  private boolean isPaused;
  private @Nullable Protocol protocol;
  private long incompleteBytes;
  private @Nullable Reservation inputMemory;
  private long incompleteMillis;
  private long incompleteBytesAtProgress;
  private long nextLivenessNanos;
  private long idleMillis;
  private long unwrittenBytes;
  private long stalledMillis;

  /** The identity of the oldest unwritten buffer plus its written bytes, at the last sweep. */
  private long outputMark;

  ClientConnection(GatewayContext context, IoWorker worker, Channel channel) {
    this.context = context;
    this.worker = worker;
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
    context.connectionCount.incrementAndGet();
    hasMemory = context.memory.tryReserve(MemoryPurpose.CONNECTION, CONNECTION_BYTES);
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

    handlerContext.fireChannelRead(message);
    if (incompleteBytes > 0) {
      handlePartialInput(incompleteBytes == byteCount);
    }
    if (incompleteBytes > SMALL_BUFFER_BYTES && channel.isActive()) {
      if (inputMemory == null) {
        inputMemory = new Reservation(context.memory, MemoryPurpose.REQUEST);
      }
      // The buffer of a message grows ahead of its bytes.
      if (!inputMemory.tryGrowTo(2 * incompleteBytes)) {
        getProtocol()
            .fail(HostError.of(ErrorCode.OVERLOADED, "the node receives too many large messages"));
        markInputComplete();
      }
    }
  }

  private void handlePartialInput(boolean isFirstPart) {
    // While memory for input is under pressure, slow uploads time out and release it.
    if (incompleteBytes - incompleteBytesAtProgress >= MIN_PROGRESS_BYTES
        && !context.memory.isInputUnderPressure()) {
      incompleteBytesAtProgress = incompleteBytes;
      incompleteMillis = 0;
    }
    long nowNanos = System.nanoTime();
    if (isFirstPart) {
      nextLivenessNanos = nowNanos + LIVENESS_INTERVAL_NANOS;
    } else if (nowNanos - nextLivenessNanos >= 0) {
      nextLivenessNanos = nowNanos + LIVENESS_INTERVAL_NANOS;
      getProtocol().reportLiveness();
    }
  }

  boolean hasIncompleteInput() {
    return incompleteBytes > 0;
  }

  /** Reports that the input so far has formed a whole request or message, or is discarded. */
  void markInputComplete() {
    incompleteBytes = 0;
    incompleteBytesAtProgress = 0;
    incompleteMillis = 0;
    if (inputMemory != null) {
      inputMemory.release();
      inputMemory = null;
    }
  }

  /** Leaves out input that may arrive in the middle of a message without completing it. */
  void discountInput(int byteCount) {
    incompleteBytes -= byteCount;
    if (incompleteBytes <= 0) {
      markInputComplete();
    }
  }

  void setPaused(boolean shouldPause) {
    if (isPaused != shouldPause) {
      isPaused = shouldPause;
      channel.config().setAutoRead(!shouldPause);
    }
  }

  /**
   * Moves the connection to the thread of {@code target} for good, and runs {@code onMoved} there
   * unless it closes first. It is called while the client waits for an answer, so nothing is in
   * flight.
   */
  void moveToWorker(IoWorker target, Runnable onMoved) {
    Runnable register =
        () -> {
          worker = target;
          target.addConnection(this);
          var _ =
              target
                  .executor
                  .register(channel)
                  .addListener(
                      _ -> {
                        if (channel.isActive()) {
                          onMoved.run();
                        }
                      });
        };
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  if (channel.isActive()) {
                    worker.removeConnection(this);
                    target.executor.execute(register);
                  }
                });
  }

  void addUnwrittenBytes(long byteCount) {
    unwrittenBytes += byteCount;
  }

  void markWritten(long byteCount) {
    unwrittenBytes -= byteCount;
    stalledMillis = 0;
  }

  QueuedArrays getQueuedArrays() {
    return worker.queuedArrays;
  }

  long getUnwrittenBytes() {
    return channel.isActive() ? unwrittenBytes : 0;
  }

  /** Time passes in steps of one sweep, so a stall of this process does not count. */
  void checkTimeouts(long elapsedMillis, boolean isOutputOverLimit) {
    if (unwrittenBytes > 0) {
      // While memory for output is exhausted, only a completed write counts as progress.
      if (updateOutputMark() && !isOutputOverLimit) {
        stalledMillis = 0;
        // The client reads, but a ping waits behind the output.
        idleMillis = 0;
      }
      boolean wasStalled = stalledMillis > 0;
      stalledMillis += elapsedMillis;
      if (stalledMillis > context.config.slowReaderTimeout().toMillis()
          || (isOutputOverLimit && wasStalled && unwrittenBytes > SMALL_BUFFER_BYTES)) {
        dropSlowReader();
        return;
      }
    }
    if (!isPaused) {
      idleMillis += elapsedMillis;
      incompleteMillis += incompleteBytes > 0 ? elapsedMillis : 0;
    }
    long timeoutMillis = context.config.requestReadTimeout().toMillis();
    if (incompleteMillis > timeoutMillis) {
      markInputComplete();
      getProtocol()
          .fail(
              createTimeoutError(
                  "the rest of the message, or %d more bytes of it,"
                      .formatted(MIN_PROGRESS_BYTES)));
    } else {
      getProtocol().checkTimeouts(elapsedMillis, idleMillis);
    }
  }

  /** Returns whether output has left since the last call, even as part of one large buffer. */
  private boolean updateOutputMark() {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    long previousMark = outputMark;
    if (output != null) {
      outputMark = System.identityHashCode(output.current()) + output.currentProgress();
    }
    return outputMark != previousMark;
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
    context.connectionCount.decrementAndGet();
    if (hasMemory) {
      context.memory.addBytes(MemoryPurpose.CONNECTION, -CONNECTION_BYTES);
    }
    worker.removeConnection(this);
  }
}
