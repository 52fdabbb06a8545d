package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.BodyStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Passes the body of one request from its connection to a {@link BodyStream}. Without credit it
 * takes no input, so the connection stops reading. Once the stream has failed, it skips the rest.
 *
 * <p>Thread: the connection's, except for the methods of {@link BodyStream.Producer}.
 */
final class RequestBodyReader implements BodyStream.Producer {
  private final ClientConnection connection;
  private final RequestDecoder decoder;
  private final BodyStream stream;
  private final Runnable onFirstCredit;
  private long silentMillis;
  private boolean hasHadCredit;
  private boolean isComplete;

  /** {@code decoder} has read the head. {@code onFirstCredit} runs on the connection's thread. */
  RequestBodyReader(
      ClientConnection connection, RequestDecoder decoder, long length, Runnable onFirstCredit) {
    this.connection = connection;
    this.decoder = decoder;
    this.onFirstCredit = onFirstCredit;
    stream = new BodyStream(connection.context.memory, MemoryPurpose.UPLOAD, length, this);
  }

  BodyStream getStream() {
    return stream;
  }

  /** Whether the connection has delivered the whole body. */
  boolean isComplete() {
    return isComplete;
  }

  boolean needsInput() {
    return !isComplete && (stream.getCreditBytes() > 0 || !stream.isWritable());
  }

  /** Returns how much input it can take now. */
  int getExpectedBytes() {
    return needsInput() ? Math.clamp(stream.getCreditBytes(), 0, BodyStream.MAX_WINDOW_BYTES) : 0;
  }

  void readInput(ByteBuf input) throws RequestRejectedException {
    while (needsInput() && input.isReadable()) {
      int startIndex = input.readerIndex();
      List<Object> parts = decoder.decodeParts(connection.channel.pipeline().lastContext(), input);
      try {
        parts.forEach(part -> appendContent((HttpContent) part));
      } finally {
        parts.forEach(ReferenceCountUtil::release);
      }
      if (input.readerIndex() == startIndex && parts.isEmpty()) {
        return;
      }
      silentMillis = 0;
      connection.markInputComplete();
    }
  }

  void appendContent(HttpContent content) {
    if (stream.isWritable()) {
      stream.write(ByteBufUtil.getBytes(content.content()));
    }
    if (content instanceof LastHttpContent) {
      isComplete = true;
      stream.end();
    }
  }

  /** Returns for how long the client has sent nothing although it could. */
  long checkTimeouts(long elapsedMillis) {
    stream.checkStall(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    silentMillis = needsInput() ? silentMillis + elapsedMillis : 0;
    return silentMillis;
  }

  @Override
  public void handleCredit(int byteCount) {
    connection.execute(
        () -> {
          if (!hasHadCredit) {
            hasHadCredit = true;
            onFirstCredit.run();
          }
          connection.resumeInput();
        });
  }

  @Override
  public void handleCancel(String reason) {
    connection.execute(connection::resumeInput);
  }
}
