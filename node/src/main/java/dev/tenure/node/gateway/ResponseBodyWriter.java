package dev.tenure.node.gateway;

import dev.tenure.core.session.endpoint.BodyStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one streamed response. It reads on only when the socket has taken its last write, so a
 * slow client slows the producer.
 *
 * <p>Invariant: after a failure the connection ends in a way that no client takes for a complete
 * response. Thread: the connection's.
 */
final class ResponseBodyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseBodyWriter.class);

  /** A stream may be silent for hours, so only probes show that its client has vanished. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
  private static final int KEEPALIVE_PROBE_COUNT = 6;

  private final ClientConnection connection;
  private final Channel channel;
  private final BodyStream stream;
  private final Runnable onComplete;

  private boolean isWriting;
  private boolean isEnded;
  private long idleMillis;

  ResponseBodyWriter(ClientConnection connection, BodyStream stream, Runnable onComplete) {
    this.connection = connection;
    this.channel = connection.channel;
    this.stream = stream;
    this.onComplete = onComplete;
  }

  void start(HttpResponse head) {
    if (!channel.isActive() || !stream.tryOpen(() -> connection.execute(this::writeParts))) {
      cancel();
      connection.close();
      return;
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
    if (!HttpUtil.isTransferEncodingChunked(head) && !HttpUtil.isContentLengthSet(head)) {
      // This body ends with the connection, so every close before its end has to be a reset.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    var _ = channel.write(head);
    writeParts(true);
  }

  private void writeParts() {
    if (!isWriting && !isEnded && channel.isActive()) {
      writeParts(false);
    }
  }

  private void writeParts(boolean hasHead) {
    int maxBytes = connection.context.selectWriteBytes(Integer.MAX_VALUE);
    int byteCount = 0;
    BodyStream.Part part = stream.read(maxBytes);
    while (part instanceof BodyStream.Data(byte[] bytes, int offset, int length)) {
      var _ = channel.write(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length)));
      byteCount += length;
      part = stream.read(maxBytes - byteCount);
    }
    if (part instanceof BodyStream.End) {
      isEnded = true;
      channel.config().setOption(ChannelOption.SO_LINGER, -1);
      flush(LastHttpContent.EMPTY_LAST_CONTENT, byteCount, onComplete);
    } else if (part instanceof BodyStream.Failure(String reason)) {
      isEnded = true;
      flush(Unpooled.EMPTY_BUFFER, byteCount, () -> closeAsIncomplete(reason));
    } else if (hasHead || byteCount > 0) {
      flush(Unpooled.EMPTY_BUFFER, byteCount, () -> connection.execute(this::writeParts));
    }
  }

  /** The extra byte stands for the framing, so that a write without content is timed as well. */
  private void flush(Object lastMessage, int byteCount, Runnable onWritten) {
    isWriting = true;
    idleMillis = 0;
    connection.addUnwrittenBytes(byteCount + 1);
    connection.context.countChannelBytes(byteCount, 1);
    var _ =
        channel
            .writeAndFlush(lastMessage)
            .addListener(
                write -> {
                  isWriting = false;
                  connection.context.countChannelBytes(byteCount, -1);
                  connection.markWritten(byteCount + 1);
                  if (write.isSuccess()) {
                    onWritten.run();
                  } else {
                    cancel();
                    connection.closeAfterException(write.cause());
                  }
                });
  }

  private void closeAsIncomplete(String reason) {
    LOG.debug("The response to {} is incomplete: {}", channel.remoteAddress(), reason);
    connection.context.events.recordEvent("response_stream_failed");
    connection.close();
  }

  /** Stops the producer. */
  void cancel() {
    isEnded = true;
    stream.abort("the client has disconnected");
  }

  /** Returns for how long it has been waiting for the producer. */
  long addIdleTime(long elapsedMillis) {
    idleMillis = isWriting ? 0 : idleMillis + elapsedMillis;
    return idleMillis;
  }
}
