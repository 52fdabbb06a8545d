package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, whatever protocol it speaks. All its input is in its {@link InputBuffer} or
 * {@link MessageBuffer}, and it stops reading while its protocol takes none. Its timeouts measure
 * the time without progress, so a slow link carries a message of any size; a shortage of memory
 * only shortens them.
 *
 * <p>Thread: an HTTP thread, and from a WebSocket upgrade on the object's shard.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter
    implements ChunkReceiver.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** The time without progress after which a connection yields memory that others wait for. */
  private static final long CONTENDED_TIMEOUT_MILLIS = 5_000;

  /** The same, while unread output costs other sockets their connection. */
  private static final long EXCESS_TIMEOUT_MILLIS = 1_000;

  /** This much input restarts the read timeout. Less would let a trickle hold a buffer for days. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  /**
   * Output has the minimum rate of input while others wait for its memory. It is measured over this
   * many timeouts, because the kernel takes it in steps of tens of KiB.
   */
  private static final long OUTPUT_RATE_TIMEOUT_COUNT = 6;

  private static final long LIVENESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Without a bound, a full socket becomes writable only after the client has read megabytes. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 64 << 10;

  /** The HTTP or WebSocket handler of the connection. */
  interface Protocol {
    /** Consumes as much of {@code input} as it can, and gets the rest again with the next call. */
    void readInput(ByteBuf input);

    /** Whether it consumes nothing until it calls {@link #resumeInput}. */
    boolean isBlocked();

    /** Whether it has consumed a part of a request or message. */
    boolean hasPartialInput();

    /** Returns the size of decoded input that it holds without a reservation. */
    default int getUnreservedBytes() {
      return 0;
    }

    /** Returns how much input a streamed body can take now. */
    default int getStreamCredit() {
      return 0;
    }

    /** Whether a client that has ended its input still gets output (RFC 9112, section 9.6). */
    default boolean hasPendingResponse() {
      return false;
    }

    /** Ends the protocol. {@code input} holds the bytes that it has not consumed. */
    void handleClosed(ByteBuf input);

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

  final MessageBuffer message;
  private final InputBuffer input;

  /** Null without TLS, and for a WebSocket. */
  private @Nullable CloseNotifyDelay closeNotifyDelay;

  private boolean isDecoding;
  private boolean isPaused;
  private boolean hasInputEnded;
  private @Nullable Protocol protocol;
  private long incompleteMillis;
  private long creditWaitMillis;
  private int messageBytesAtProgress;
  private boolean wasIncomplete;
  private long nextLivenessNanos;
  private long idleMillis;
  private long unwrittenBytes;
  private long stalledMillis;

  /** The contended time and the written bytes since the output last met its minimum rate. */
  private long outputRateMillis;

  private long outputRateBytes;

  /** The identity of the oldest unwritten buffer plus its written bytes, at the last sweep. */
  private long outputMark;

  ClientConnection(GatewayContext context, IoWorker worker, Channel channel) {
    this.context = context;
    this.worker = worker;
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
    message = new MessageBuffer(context.memory, this::execute, this::resumeInput);
    input = new InputBuffer(context.memory, message, () -> getProtocol().getStreamCredit());
    channel.config().setRecvByteBufAllocator(input);
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    if (tls != null) {
      closeNotifyDelay = new CloseNotifyDelay(() -> getProtocol().isBlocked());
      channel.pipeline().addBefore(tls.name(), null, closeNotifyDelay);
    }
    context.connectionCount.incrementAndGet();
    worker.addConnection(this);
    var _ = channel.closeFuture().addListener(_ -> handleClosed());
  }

  void setProtocol(Protocol protocol) {
    this.protocol = protocol;
  }

  private Protocol getProtocol() {
    return Objects.requireNonNull(protocol);
  }

  /** Runs {@code task} on the connection's thread. Any thread may call it. */
  void execute(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // The thread has stopped, and its connections are closed.
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object received) {
    try {
      if (channel.isActive()) {
        handleInput((ByteBuf) received);
      }
    } finally {
      ((ByteBuf) received).release();
    }
  }

  @Override
  public void handleInput(ByteBuf received) {
    idleMillis = 0;
    decodeInput(received);
    if (hasIncompleteInput()) {
      reportLivenessDuringUpload();
    }
  }

  /**
   * Continues after the protocol was blocked. Inside {@link Protocol#readInput} it does nothing.
   */
  void resumeInput() {
    if (!isDecoding && channel.isActive()) {
      try {
        decodeInput(Unpooled.EMPTY_BUFFER);
        if (closeNotifyDelay != null) {
          closeNotifyDelay.resumeInput();
        }
        closeIfFinished();
      } catch (RuntimeException e) {
        closeAfterException(e);
      }
    }
  }

  private void decodeInput(ByteBuf received) {
    isDecoding = true;
    try {
      input.decodeInput(received, getProtocol()::readInput);
    } finally {
      isDecoding = false;
    }
    input.updateCharge(message.getUnreservedBytes() + getProtocol().getUnreservedBytes());
    if (input.isOverBudget()) {
      close();
      return;
    }
    // Until input is left over, reading costs nothing, and notices pings and the connection's end.
    boolean shouldPause = isBlocked() && !input.isEmpty();
    if (isPaused != shouldPause) {
      isPaused = shouldPause;
      channel.config().setAutoRead(!shouldPause);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
    if (event instanceof ChannelInputShutdownEvent
        || (event instanceof SslCloseCompletionEvent closed && closed.isSuccess())) {
      hasInputEnded = true;
      closeIfFinished();
    }
  }

  private void closeIfFinished() {
    if (hasInputEnded && !getProtocol().hasPendingResponse()) {
      close();
    }
  }

  private boolean isBlocked() {
    return message.isWaiting() || getProtocol().isBlocked();
  }

  private void reportLivenessDuringUpload() {
    long nowNanos = System.nanoTime();
    if (!wasIncomplete) {
      wasIncomplete = true;
      nextLivenessNanos = nowNanos + LIVENESS_INTERVAL_NANOS;
    } else if (nowNanos - nextLivenessNanos >= 0) {
      nextLivenessNanos = nowNanos + LIVENESS_INTERVAL_NANOS;
      getProtocol().reportLiveness();
    }
  }

  /** Whether the client has ended its input with TLS, which shows only after the response. */
  boolean isInputEndDelayed() {
    return closeNotifyDelay != null && closeNotifyDelay.isShutdownHeld();
  }

  boolean hasUndecodedInput() {
    return !input.isEmpty();
  }

  boolean hasIncompleteInput() {
    return !input.isEmpty() || getProtocol().hasPartialInput();
  }

  /** Reports that the input so far has formed a whole request or message, or is discarded. */
  void markInputComplete() {
    wasIncomplete = false;
    messageBytesAtProgress = 0;
    incompleteMillis = 0;
    creditWaitMillis = 0;
  }

  /**
   * Netty removes the handlers of every closed channel. It skips {@code channelInactive} for one
   * that closes while {@link #moveToWorker} deregisters it.
   */
  @Override
  public void handlerRemoved(ChannelHandlerContext handlerContext) {
    releaseInput();
  }

  private void releaseInput() {
    message.discardMessage();
    input.discardInput();
    input.updateCharge(0);
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    try {
      input.decodeInput(Unpooled.EMPTY_BUFFER, getProtocol()::handleClosed);
    } finally {
      releaseInput();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    closeAfterException(cause);
  }

  /**
   * Moves the connection to the thread of {@code target} for good, and runs {@code onMoved} there
   * unless it closes first. It is called while the client waits for an answer, so nothing is in
   * flight.
   */
  void moveToWorker(IoWorker target, Runnable onMoved) {
    if (closeNotifyDelay != null) {
      closeNotifyDelay.uninstall();
      closeNotifyDelay = null;
    }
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
    outputRateBytes += byteCount;
    if (unwrittenBytes == 0 || outputRateBytes >= OUTPUT_RATE_TIMEOUT_COUNT * MIN_PROGRESS_BYTES) {
      outputRateBytes = 0;
      outputRateMillis = 0;
    }
  }

  long getUnwrittenBytes() {
    return channel.isActive() ? unwrittenBytes : 0;
  }

  /** Time passes in steps of one sweep, so a stall of this process does not count. */
  void checkTimeouts(long elapsedMillis, boolean isOutputCongested) {
    if (unwrittenBytes > 0) {
      if (updateOutputMark()) {
        stalledMillis = 0;
        // The client reads, but a ping waits behind the output.
        idleMillis = 0;
      }
      stalledMillis += elapsedMillis;
      outputRateMillis += isOutputCongested ? elapsedMillis : 0;
      long timeoutMillis = getTimeoutMillis(context.config.slowReaderTimeout(), isOutputCongested);
      if ((stalledMillis > timeoutMillis && !hasKernelSentWithin(timeoutMillis))
          || outputRateMillis > OUTPUT_RATE_TIMEOUT_COUNT * CONTENDED_TIMEOUT_MILLIS
          || (stalledMillis > EXCESS_TIMEOUT_MILLIS && context.memory.isSocketOutputExcessive())) {
        dropSlowReader();
        return;
      }
    }
    idleMillis += isPaused || message.isWaiting() ? 0 : elapsedMillis;
    HostError error =
        message.isWaiting() ? checkCreditWait(elapsedMillis) : checkInputProgress(elapsedMillis);
    if (error == null) {
      getProtocol().checkTimeouts(elapsedMillis, idleMillis);
      closeIfFinished();
    } else {
      markInputComplete();
      getProtocol().fail(error);
    }
  }

  private @Nullable HostError checkCreditWait(long elapsedMillis) {
    creditWaitMillis += elapsedMillis;
    getProtocol().reportLiveness();
    return TimeUnit.MILLISECONDS.toNanos(creditWaitMillis) > MemoryAccount.WAIT_TIMEOUT_NANOS
        ? message.createRefusal()
        : null;
  }

  private @Nullable HostError checkInputProgress(long elapsedMillis) {
    if (getProtocol().isBlocked()
        || !hasIncompleteInput()
        || message.getSize() - messageBytesAtProgress >= MIN_PROGRESS_BYTES) {
      messageBytesAtProgress = message.getSize();
      incompleteMillis = 0;
      return null;
    }
    incompleteMillis += elapsedMillis;
    long timeoutMillis =
        getTimeoutMillis(
            context.config.requestReadTimeout(),
            message.hasReservation() && context.memory.hasWaiters(MemoryPurpose.UPLOAD));
    return incompleteMillis > timeoutMillis
        ? createTimeoutError(
            "the rest of the message, or %d more bytes of it,".formatted(MIN_PROGRESS_BYTES),
            timeoutMillis)
        : null;
  }

  private static long getTimeoutMillis(Duration timeout, boolean isContended) {
    return Math.min(timeout.toMillis(), isContended ? CONTENDED_TIMEOUT_MILLIS : Long.MAX_VALUE);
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

  /**
   * Whether the kernel has sent new output in the last {@code intervalMillis}. A socket becomes
   * writable only after tens of KiB have left, so a slow client's progress shows only here.
   */
  private boolean hasKernelSentWithin(long intervalMillis) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return false;
    }
    EpollTcpInfo tcp = socket.tcpInfo();
    // A retransmission to an unreachable client also resets lastDataSent.
    return tcp.retransmits() == 0 && tcp.lastDataSent() < intervalMillis;
  }

  static HostError createTimeoutError(String expectedInput, long timeoutMillis) {
    return HostError.of(
        ErrorCode.REQUEST_TIMEOUT,
        "expected %s within %d ms".formatted(expectedInput, timeoutMillis));
  }

  /** Closes at once: an error message would wait behind the output that is not being read. */
  void dropSlowReader() {
    if (channel.isActive()) {
      LOG.debug("Dropping {}: unwrittenBytes={}", channel.remoteAddress(), unwrittenBytes);
      context.slowReaderTotal.increment();
      resetChannel(channel);
    }
  }

  /** After an orderly close, TLS and the kernel would keep the output. Any thread may call it. */
  static void resetChannel(Channel channel) {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isActive()) {
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
                var _ = channel.pipeline().firstContext().close();
              }
            });
  }

  @Override
  public void closeAfterException(Throwable cause) {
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
    context.connectionCount.decrementAndGet();
    worker.removeConnection(this);
  }
}
