package dev.tenure.node.gateway;

import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.node.script.ScriptApplication;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the HTTP/1.1 requests of one connection, and writes their responses.
 *
 * <p>Invariant: one request is in progress at a time, from its first line until its response has
 * been written. Pipelined input is not decoded meanwhile, and stops the connection from reading. A
 * streamed body is read while its request is answered.
 *
 * <p>Thread: the connection's I/O thread.
 */
final class HttpHandler implements ClientConnection.Protocol {
  private static final long IDLE_TIMEOUT_MILLIS = 620_000;

  /** How long input is discarded after an error, so that a reset does not destroy the response. */
  private static final long LINGER_MILLIS = 5_000;

  /** A chunked body that is complete within this time reaches a script in one message. */
  private static final long STREAM_DELAY_MILLIS = 10;

  /**
   * A client that has left cannot be told from one that has only ended its input, so a silent
   * stream ends after this time. It does so in a shutdown too.
   */
  private static final long SILENT_STREAM_MILLIS = 1_000;

  private static final MessageBuffer.Message NO_BODY = new MessageBuffer.Message(new byte[0], null);

  private enum State {
    IDLE,
    READING_HEAD,
    READING_BODY,
    RESPONDING,
    /** The response is complete, and the rest of the request's streamed body is dropped. */
    SKIPPING_BODY,
    DISCARDING
  }

  private final ClientConnection connection;
  private State state = State.IDLE;
  private @Nullable RequestDecoder decoder;
  private @Nullable HeadMemory headMemory;
  private @Nullable HttpRequest request;

  /** The declared length of the body, or -1 if it is chunked. */
  private long contentLength;

  /** Each is set until the response is complete, and {@code upload} also while it is skipped. */
  private @Nullable RequestBodyReader upload;

  private @Nullable ResponseBodyWriter download;

  /** Whether the connection's input is unusable from within a streamed body on. */
  private boolean hasUploadFailed;

  private boolean isShuttingDown;
  private long silentStreamMillis;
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
      while (continueInput(input)) {}
    } catch (RequestRejectedException e) {
      fail(e.getError());
    }
    if (state == State.DISCARDING || hasUploadFailed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Returns whether it may be able to consume more. */
  private boolean continueInput(ByteBuf input) throws RequestRejectedException {
    if (upload == null) {
      return state != State.RESPONDING && state != State.DISCARDING && readParts(input);
    }
    upload.readInput(input);
    if (state != State.SKIPPING_BODY || !upload.isComplete()) {
      return false;
    }
    upload = null;
    awaitNextRequest();
    return state == State.IDLE;
  }

  @Override
  public boolean isBlocked() {
    return state == State.RESPONDING && !hasUploadFailed && !needsBodyInput();
  }

  private boolean needsBodyInput() {
    return upload != null && upload.needsInput();
  }

  @Override
  public int getStreamCredit() {
    return upload == null ? 0 : upload.getExpectedBytes();
  }

  @Override
  public boolean hasPartialInput() {
    return state == State.READING_HEAD || state == State.READING_BODY;
  }

  @Override
  public boolean hasPendingResponse() {
    if (upload != null && upload.needsInput() && upload.getStream().isWritable()) {
      return connection.hasUndecodedInput();
    }
    return (state == State.RESPONDING && silentStreamMillis <= SILENT_STREAM_MILLIS)
        || connection.getUnwrittenBytes() > 0;
  }

  /** Returns false if it needs more input, or waits for credit. */
  private boolean readParts(ByteBuf input) throws RequestRejectedException {
    if (state == State.IDLE) {
      // Empty lines after a request do not start the next one (RFC 9112, section 2.2).
      int firstIndex = input.forEachByte(ByteProcessor.FIND_NON_CRLF);
      input.readerIndex(firstIndex < 0 ? input.writerIndex() : firstIndex);
    }
    if (state == State.READING_BODY && contentLength > Limits.MAX_MESSAGE_BYTES) {
      startUpload();
      return true;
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

  /** The body of a request with an idempotency key is compared with that of a repeat. */
  private boolean acceptsBodyStream() {
    HttpRequest head = Objects.requireNonNull(request);
    ScriptApplication script = connection.context.script;
    if (head.method().equals(HttpMethod.GET)
        || head.method().equals(HttpMethod.HEAD)
        || WebSocketUpgrade.isRequested(head)
        || (script != null && !script.hasStreams())) {
      return false;
    }
    try {
      return RequestTarget.parse(head.uri()).isObjectPath()
          ? !head.headers().contains(ObjectRequest.IDEMPOTENCY_KEY)
          : script != null && script.hasEntry();
    } catch (RequestRejectedException _) {
      return false;
    }
  }

  /** Starts the exchange with a stream, which begins with what has been read so far. */
  private void startUpload() {
    long length = contentLength < 0 ? BodyStream.UNKNOWN_LENGTH : contentLength;
    upload =
        new RequestBodyReader(
            connection, Objects.requireNonNull(decoder), length, this::sendContinue);
    MessageBuffer.Message start = connection.message.takeMessage();
    upload.getStream().write(start.bytes());
    start.release();
    startExchange(NO_BODY, upload.getStream());
  }

  private void scheduleUpload(RequestDecoder current) {
    Runnable start =
        () -> {
          if (current.equals(decoder) && acceptsBodyStream()) {
            startUpload();
            connection.resumeInput();
          }
        };
    var _ =
        connection.channel.eventLoop().schedule(start, STREAM_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A client that expects 100 Continue sends its body only when there is room for it. */
  private boolean tryMakeRoom(ByteBuf input) {
    MessageBuffer body = connection.message;
    boolean hasRoom =
        contentLength >= 0
            ? body.tryEnsureCapacity((int) contentLength, (int) contentLength)
            : body.tryEnsureCapacity(
                Math.min(Limits.MAX_MESSAGE_BYTES, body.getSize() + input.readableBytes()),
                Limits.MAX_MESSAGE_BYTES);
    if (hasRoom) {
      sendContinue();
    }
    return hasRoom;
  }

  private void sendContinue() {
    if (isContinueExpected) {
      isContinueExpected = false;
      var _ =
          connection.channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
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
    if (declaredBytes > Limits.MAX_MESSAGE_BYTES && !acceptsBodyStream()) {
      checkBodySize(declaredBytes);
    }
    contentLength = HttpUtil.isTransferEncodingChunked(head) ? -1 : declaredBytes;
    isContinueExpected = HttpUtil.is100ContinueExpected(head);
    if (contentLength < 0 && connection.context.script != null) {
      scheduleUpload(Objects.requireNonNull(decoder));
    }
  }

  private void appendContent(HttpContent content) throws RequestRejectedException {
    MessageBuffer body = connection.message;
    int length = content.content().readableBytes();
    if (upload == null
        && body.getSize() + length > Limits.MAX_MESSAGE_BYTES
        && acceptsBodyStream()) {
      startUpload();
    }
    if (upload != null) {
      upload.appendContent(content);
      return;
    }
    checkBodySize((long) body.getSize() + length);
    body.appendBytes(content.content(), length);
    if (content instanceof LastHttpContent) {
      isContinueExpected = false;
      startExchange(body.takeMessage(), null);
    }
  }

  private void startExchange(MessageBuffer.Message body, @Nullable BodyStream bodyStream) {
    var exchange =
        new HttpExchange(
            connection,
            this,
            Objects.requireNonNull(request),
            Objects.requireNonNull(headMemory),
            body,
            bodyStream);
    headMemory = null;
    endInput(State.RESPONDING);
    exchange.start();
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

  private void checkBodySize(long byteCount) throws RequestRejectedException {
    if (byteCount > Limits.MAX_MESSAGE_BYTES) {
      boolean hasKey = request != null && request.headers().contains(ObjectRequest.IDEMPOTENCY_KEY);
      throw new RequestRejectedException(
          ErrorCode.TOO_LARGE,
          "the body has at least %d bytes; the limit is %d%s"
              .formatted(
                  byteCount, Limits.MAX_MESSAGE_BYTES, hasKey ? " with an Idempotency-Key" : ""));
    }
  }

  void sendReply(HttpReply reply) {
    boolean isHead = request != null && request.method().equals(HttpMethod.HEAD);
    reply.setContentLength(isHead);
    HttpHeaders headers = reply.headers();
    BodyStream stream = reply.bodyStream();
    if (stream != null && (isHead || !allowsBody(reply.status()))) {
      stream.abort("the response has no body");
      stream = null;
    }
    if (stream == null) {
      abandonUpload();
    } else {
      // The response may need the body.
      sendContinue();
      frameStream(headers);
    }
    if (!isKeepAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (request != null && !request.protocolVersion().isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    request = null;
    if (stream != null) {
      download = new ResponseBodyWriter(connection, stream, this::finishResponse);
      download.start(new DefaultHttpResponse(HttpVersion.HTTP_1_1, reply.status(), headers));
      return;
    }
    HttpReply sent = isHead ? new HttpReply(reply.status(), headers, new byte[0], null) : reply;
    // The extra byte stands for the head, so that an empty response is timed as well.
    connection.addUnwrittenBytes(sent.body().length + 1);
    connection.context.countResponse(sent.body(), 1);
    writePiece(sent, 0);
  }

  private static boolean allowsBody(HttpResponseStatus status) {
    return !status.equals(HttpResponseStatus.NO_CONTENT)
        && !status.equals(HttpResponseStatus.RESET_CONTENT)
        && !status.equals(HttpResponseStatus.NOT_MODIFIED);
  }

  /** HTTP/1.0 has no chunks, so its body of unknown length ends with the connection. */
  private void frameStream(HttpHeaders headers) {
    if (headers.contains(HttpHeaderNames.CONTENT_LENGTH)) {
      return;
    }
    if (request != null && request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      isKeepAlive = false;
    } else {
      headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
  }

  /** Precedes a complete response. The connection is kept only if the body may end soon. */
  private void abandonUpload() {
    if (upload != null) {
      upload.getStream().abort(BodyStream.REQUEST_ENDED);
      isKeepAlive &= upload.isComplete() || (contentLength < 0 && !isContinueExpected);
    }
    isContinueExpected = false;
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
    download = null;
    silentStreamMillis = 0;
    discardingMillis = 0;
    abandonUpload();
    if (hasUploadFailed) {
      state = State.DISCARDING;
    } else if (upload != null && !upload.isComplete()) {
      state = State.SKIPPING_BODY;
    } else {
      upload = null;
      awaitNextRequest();
    }
    connection.resumeInput();
  }

  private void awaitNextRequest() {
    hasServedRequest = true;
    state = isKeepAlive ? State.IDLE : State.DISCARDING;
    if (!isKeepAlive) {
      connection.close();
    }
  }

  /** Refuses the request that is being read. The connection is not usable afterwards. */
  @Override
  public void fail(HostError error) {
    isKeepAlive = false;
    if (upload != null) {
      // The object has the request, so its response stands.
      upload.getStream().fail(error.message());
      upload = null;
      hasUploadFailed = true;
      state = state == State.SKIPPING_BODY ? State.DISCARDING : state;
      connection.resumeInput();
    } else if (state != State.RESPONDING && state != State.DISCARDING) {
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
    if (state == State.DISCARDING || state == State.SKIPPING_BODY) {
      discardingMillis += elapsedMillis;
    }
    if (upload != null && upload.checkTimeouts(elapsedMillis) > readTimeoutMillis) {
      fail(ClientConnection.createTimeoutError("more of the body", readTimeoutMillis));
    }
    if (download != null) {
      silentStreamMillis = download.addIdleTime(elapsedMillis);
      if ((isShuttingDown || connection.isInputEndDelayed())
          && silentStreamMillis > SILENT_STREAM_MILLIS) {
        connection.close();
      }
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
    isShuttingDown = true;
    if (state != State.READING_BODY && state != State.RESPONDING) {
      connection.close();
    }
  }

  boolean isKeepAlive() {
    return isKeepAlive;
  }

  @Override
  public void handleClosed(ByteBuf input) {
    if (upload != null) {
      upload.getStream().abort("the client has disconnected");
      upload = null;
    }
    if (download != null) {
      download.cancel();
    }
    endInput(State.DISCARDING);
  }
}
