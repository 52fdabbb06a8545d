package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ByteProcessor;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the HTTP/1.1 requests of one connection, and writes their responses.
 *
 * <p>Invariant: one request is in progress at a time, from its first line until its response has
 * been written. Pipelined input is not decoded meanwhile, and stops the connection from reading.
 *
 * <p>Thread: the connection's I/O thread.
 */
final class HttpHandler implements ClientConnection.Protocol {
  private static final long IDLE_TIMEOUT_MILLIS = 620_000;

  /** How long input is discarded after an error, so that a reset does not destroy the response. */
  private static final long LINGER_MILLIS = 5_000;

  private enum State {
    IDLE,
    READING_HEAD,
    READING_BODY,
    RESPONDING,
    DISCARDING
  }

  private final ClientConnection connection;
  private State state = State.IDLE;
  private @Nullable RequestDecoder decoder;
  private @Nullable HeadMemory headMemory;
  private @Nullable HttpRequest request;

  /** The declared length of the body, or -1 if it is chunked. */
  private int contentLength;

  private boolean isContinueExpected;
  private boolean isKeepAlive = true;
  private boolean hasServedRequest;
  private long discardingMillis;

  private HttpHandler(ClientConnection connection) {
    this.connection = connection;
  }

  static void install(ClientConnection connection) {
    connection.setProtocol(new HttpHandler(connection));
    connection.channel.pipeline().addLast(connection, new HttpResponseEncoder());
  }

  @Override
  public void readInput(ByteBuf input) {
    try {
      while (state != State.RESPONDING && state != State.DISCARDING && readParts(input)) {}
    } catch (RequestRejectedException e) {
      fail(e.getError());
    }
    if (state == State.DISCARDING) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public boolean isBlocked() {
    return state == State.RESPONDING;
  }

  @Override
  public boolean hasPartialInput() {
    return state == State.READING_HEAD || state == State.READING_BODY;
  }

  @Override
  public boolean hasPendingResponse() {
    return state == State.RESPONDING || connection.getUnwrittenBytes() > 0;
  }

  /** Returns false if it needs more input, or waits for credit. */
  private boolean readParts(ByteBuf input) throws RequestRejectedException {
    if (state == State.IDLE) {
      // Empty lines after a request do not start the next one (RFC 9112, section 2.2).
      int firstIndex = input.forEachByte(ByteProcessor.FIND_NON_CRLF);
      input.readerIndex(firstIndex < 0 ? input.writerIndex() : firstIndex);
    }
    if ((state == State.READING_BODY && !tryMakeRoom(input)) || !input.isReadable()) {
      return false;
    }
    if (state == State.IDLE) {
      state = State.READING_HEAD;
      decoder = new RequestDecoder();
      headMemory = new HeadMemory(connection.context.memory);
    }
    RequestDecoder current = Objects.requireNonNull(decoder);
    int startIndex = input.readerIndex();
    List<Object> parts = current.decodeParts(connection.channel.pipeline().lastContext(), input);
    try {
      Objects.requireNonNull(headMemory).growTo(current.getHeadBytes());
      for (Object part : parts) {
        if (part instanceof HttpRequest head) {
          beginRequest(head);
        }
        if (part instanceof HttpContent content) {
          appendContent(content);
        }
      }
    } finally {
      parts.forEach(ReferenceCountUtil::release);
    }
    return input.readerIndex() > startIndex || !parts.isEmpty();
  }

  /** A client that expects 100 Continue sends its body only when there is room for it. */
  private boolean tryMakeRoom(ByteBuf input) {
    MessageBuffer body = connection.message;
    boolean hasRoom =
        contentLength >= 0
            ? body.tryEnsureCapacity(contentLength, contentLength)
            : body.tryEnsureCapacity(
                Math.min(Limits.MAX_MESSAGE_BYTES, body.getSize() + input.readableBytes()),
                Limits.MAX_MESSAGE_BYTES);
    if (hasRoom && isContinueExpected) {
      isContinueExpected = false;
      var _ =
          connection.channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    return hasRoom;
  }

  private void beginRequest(HttpRequest head) throws RequestRejectedException {
    connection.context.requestTotal.increment();
    state = State.READING_BODY;
    request = head;
    isKeepAlive &= HttpUtil.isKeepAlive(head) && SocketLimiter.isAdmitted(connection.channel);
    HostError refusal = SocketLimiter.findRefusal(connection.channel, head);
    if (refusal != null) {
      throw new RequestRejectedException(refusal);
    }
    checkTransferCoding(head);
    long declaredBytes = HttpUtil.getContentLength(head, 0L);
    checkBodySize(declaredBytes);
    contentLength = HttpUtil.isTransferEncodingChunked(head) ? -1 : (int) declaredBytes;
    isContinueExpected = HttpUtil.is100ContinueExpected(head);
  }

  private void appendContent(HttpContent content) throws RequestRejectedException {
    MessageBuffer body = connection.message;
    int length = content.content().readableBytes();
    checkBodySize((long) body.getSize() + length);
    body.appendBytes(content.content(), length);
    if (content instanceof LastHttpContent) {
      var exchange =
          new HttpExchange(
              connection,
              this,
              Objects.requireNonNull(request),
              Objects.requireNonNull(headMemory),
              body.takeMessage());
      headMemory = null;
      endInput(State.RESPONDING);
      exchange.start();
    }
  }

  private void endInput(State nextState) {
    state = nextState;
    decoder = null;
    if (headMemory != null) {
      headMemory.release();
      headMemory = null;
    }
    connection.message.discardMessage();
    connection.markInputComplete();
  }

  /** Netty removes only the chunked coding, and would pass on a body that is still encoded. */
  private static void checkTransferCoding(HttpRequest head) throws RequestRejectedException {
    for (String coding : head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING)) {
      if (!HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(coding)) {
        throw new RequestRejectedException(
            ErrorCode.BAD_REQUEST, "Transfer-Encoding must be chunked, got " + coding);
      }
    }
  }

  private static void checkBodySize(long byteCount) throws RequestRejectedException {
    if (byteCount > Limits.MAX_MESSAGE_BYTES) {
      throw new RequestRejectedException(
          ErrorCode.TOO_LARGE,
          "the body has at least %d bytes; the limit is %d"
              .formatted(byteCount, Limits.MAX_MESSAGE_BYTES));
    }
  }

  void sendReply(HttpReply reply) {
    boolean isHead = request != null && request.method().equals(HttpMethod.HEAD);
    reply.setContentLength(isHead);
    HttpHeaders headers = reply.headers();
    if (!isKeepAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (request != null && !request.protocolVersion().isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    HttpReply sent = isHead ? new HttpReply(reply.status(), headers, new byte[0]) : reply;
    request = null;
    // The extra byte stands for the head, so that an empty response is timed as well.
    connection.addUnwrittenBytes(sent.body().length + 1);
    connection.context.countResponse(sent.body(), 1);
    writePiece(sent, 0);
  }

  /** Writes one piece at a time, so that a large body is not copied whole into socket buffers. */
  private void writePiece(HttpReply reply, int offset) {
    byte[] bytes = reply.body();
    int length = connection.context.selectWriteBytes(bytes.length - offset);
    boolean isLast = offset + length == bytes.length;
    connection.context.countChannelBytes(length, 1);
    ByteBuf piece = Unpooled.wrappedBuffer(bytes, offset, length);
    HttpContent content;
    if (offset == 0 && isLast) {
      content =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              reply.status(),
              piece,
              reply.headers(),
              EmptyHttpHeaders.INSTANCE);
    } else {
      content = isLast ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece);
      if (offset == 0) {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, reply.status(), reply.headers());
        var _ = connection.channel.write(head);
      }
    }
    var _ =
        connection
            .channel
            .writeAndFlush(content)
            .addListener(
                write -> {
                  connection.context.countChannelBytes(length, -1);
                  connection.markWritten(isLast ? length + 1 : length);
                  if (isLast || !write.isSuccess()) {
                    connection.context.countResponse(reply.body(), -1);
                  }
                  if (!write.isSuccess()) {
                    connection.closeAfterException(write.cause());
                  } else if (isLast) {
                    finishResponse();
                  } else {
                    connection
                        .channel
                        .eventLoop()
                        .execute(() -> writePiece(reply, offset + length));
                  }
                });
  }

  private void finishResponse() {
    if (state == State.DISCARDING) {
      return;
    }
    if (!isKeepAlive) {
      connection.close();
      return;
    }
    state = State.IDLE;
    hasServedRequest = true;
    connection.resumeInput();
  }

  /** Refuses the request that is being read. The connection is not usable afterwards. */
  @Override
  public void fail(HostError error) {
    isKeepAlive = false;
    if (state != State.RESPONDING && state != State.DISCARDING) {
      endInput(State.DISCARDING);
      connection.context.errorTotal.increment();
      HttpReply reply = HttpReply.createProblem(error);
      if (request != null) {
        connection.context.origins.addCorsHeadersIfAllowed(reply.headers(), request.headers());
      }
      sendReply(reply);
      connection.resumeInput();
    }
  }

  @Override
  public void checkTimeouts(long elapsedMillis, long idleMillis) {
    long readTimeoutMillis = connection.context.config.requestReadTimeout().toMillis();
    if (state == State.DISCARDING) {
      discardingMillis += elapsedMillis;
    }
    long idleTimeoutMillis = hasServedRequest ? IDLE_TIMEOUT_MILLIS : readTimeoutMillis;
    if (discardingMillis > LINGER_MILLIS
        || (state == State.IDLE && idleMillis > idleTimeoutMillis)) {
      connection.close();
    }
  }

  @Override
  public void shutDown() {
    isKeepAlive = false;
    if (state != State.READING_BODY && state != State.RESPONDING) {
      connection.close();
    }
  }

  boolean isKeepAlive() {
    return isKeepAlive;
  }

  @Override
  public void handleClosed(ByteBuf input) {
    endInput(State.DISCARDING);
  }
}
