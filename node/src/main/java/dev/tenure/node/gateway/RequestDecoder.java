package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's parser for one request, outside the pipeline, so that its caller decides when it reads
 * and can charge what it holds.
 *
 * <p>Thread: the connection's.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_CONTENT_BYTES = 64 << 10;

  /** The objects around the name and the value of one header. */
  private static final int HEADER_OVERHEAD_BYTES = 128;

  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setMaxChunkSize(MAX_CONTENT_BYTES)
          .setTrailersFactory(new IgnoredTrailers());

  private @Nullable HttpMessage head;
  private long framingBytes;

  RequestDecoder() {
    super(CONFIG);
  }

  /** Returns the next parts of the request. The caller releases them. */
  List<Object> decodeParts(ChannelHandlerContext handlerContext, ByteBuf input)
      throws RequestRejectedException {
    var parts = new ArrayList<Object>(2);
    framingBytes += input.readableBytes();
    Throwable failure = null;
    try {
      decode(handlerContext, input, parts);
    } catch (Exception e) {
      failure = e;
    }
    framingBytes -= input.readableBytes();
    for (Object part : parts) {
      framingBytes -= part instanceof HttpContent content ? content.content().readableBytes() : 0;
      failure = failure == null ? ((HttpObject) part).decoderResult().cause() : failure;
    }
    if (failure != null) {
      parts.forEach(ReferenceCountUtil::release);
      throw describeFailure(failure);
    }
    return parts;
  }

  /** Returns the heap of one copy of the request line and the headers so far. */
  long getHeadBytes() {
    return Math.min(framingBytes, MAX_REQUEST_LINE_BYTES + MAX_HEADER_BYTES)
        + (head == null ? 0 : (long) HEADER_OVERHEAD_BYTES * head.headers().size());
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    head = super.createMessage(initialLine);
    return head;
  }

  private static RequestRejectedException describeFailure(Throwable cause) {
    return cause instanceof TooLongFrameException
        ? new RequestRejectedException(
            ErrorCode.HEADERS_TOO_LARGE,
            "the limits are %d bytes for the request line and %d bytes for the headers"
                .formatted(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES))
        : new RequestRejectedException(
            ErrorCode.BAD_REQUEST, "malformed HTTP request: " + cause.getMessage());
  }

  /** No object sees trailers, so they are not kept. */
  private static final class IgnoredTrailers implements HttpHeadersFactory {
    @Override
    public HttpHeaders newHeaders() {
      return new DefaultHttpHeaders() {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          return this;
        }
      };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return newHeaders();
    }
  }
}
