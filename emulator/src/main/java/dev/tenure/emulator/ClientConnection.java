package dev.tenure.emulator;

import dev.tenure.emulator.fault.Capacity;
import dev.tenure.emulator.s3.S3Request;
import dev.tenure.emulator.s3.S3Response;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP connection with at most one unanswered request; a pipelined request closes it.
 *
 * <p>Thread: the event loop decodes a request and starts a virtual thread for it, which sleeps
 * through the injected latency, does the file I/O and sends the response.
 */
final class ClientConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

  private final Channel channel;
  private final RequestDispatcher dispatcher;
  private volatile boolean answering;

  ClientConnection(Channel channel, RequestDispatcher dispatcher) {
    this.channel = channel;
    this.dispatcher = dispatcher;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (answering || request.decoderResult().isFailure()) {
      var _ = context.close();
      return;
    }
    answering = true;
    request.retain();
    Thread.startVirtualThread(() -> handle(request));
  }

  private void handle(FullHttpRequest request) {
    byte[] body = ByteBufUtil.getBytes(request.content());
    request.release();
    try {
      try {
        dispatcher.dispatch(
            S3Request.parse(request.method(), request.uri(), request.headers(), body), this);
      } catch (IllegalArgumentException e) {
        send(S3Response.createError(400, "InvalidArgument", String.valueOf(e.getMessage())));
      } catch (IOException | RuntimeException e) {
        if (channel.isActive()) {
          LOGGER.warn("{} {} failed", request.method(), request.uri(), e);
          send(S3Response.createError(500, "InternalError", e.toString()));
        }
      }
    } catch (InterruptedException e) {
      reset();
    }
  }

  /**
   * Waits as long as a request with {@code bodyBytes} needs within {@code capacity}. Returns false
   * if the client closed the connection while a part of the body had not been transferred.
   */
  boolean waitForUpload(int bodyBytes, Capacity capacity) throws InterruptedException {
    capacity.waitForAdmission();
    for (int offset = 0;
        offset < bodyBytes && capacity.limitsBytes();
        offset += capacity.getPieceBytes()) {
      if (!channel.isActive()) {
        return false;
      }
      capacity.waitForTransfer(Math.min(capacity.getPieceBytes(), bodyBytes - offset));
    }
    return true;
  }

  void send(S3Response response) throws InterruptedException {
    send(response, 0, Capacity.UNLIMITED);
  }

  /** Sends {@code response}, pacing its body at {@code nanosPerByte}, within {@code capacity}. */
  void send(S3Response response, double nanosPerByte, Capacity capacity)
      throws InterruptedException {
    byte[] body = response.body();
    long startNanos = System.nanoTime();
    HttpResponse head = createHead(response);
    for (int offset = 0; channel.isActive(); offset += capacity.getPieceBytes()) {
      int length = Math.min(capacity.getPieceBytes(), body.length - offset);
      capacity.waitForTransfer(length);
      long dueNanos = startNanos + (long) ((offset + length) * nanosPerByte);
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      boolean first = offset == 0;
      boolean last = offset + length == body.length;
      var piece = Unpooled.wrappedBuffer(body, offset, length);
      channel
          .eventLoop()
          .execute(
              () -> {
                if (first) {
                  var _ = channel.write(head);
                }
                answering = !last;
                var _ =
                    channel.writeAndFlush(
                        last ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece));
              });
      if (last) {
        return;
      }
    }
  }

  /** Announces the whole body, sends half of it and closes the connection. */
  void sendTruncated(S3Response response) {
    var half = Unpooled.wrappedBuffer(response.body(), 0, response.body().length / 2);
    var _ = channel.write(createHead(response));
    channel.writeAndFlush(new DefaultHttpContent(half)).addListener(ChannelFutureListener.CLOSE);
  }

  void reset() {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isActive()) {
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
                var _ = channel.close();
              }
            });
  }

  private static HttpResponse createHead(S3Response response) {
    response.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
    if (!response.headers().contains(HttpHeaderNames.CONTENT_LENGTH)) {
      response.headers().set(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
    }
    return new DefaultHttpResponse(
        HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), response.headers());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("closing the connection from {}", channel.remoteAddress(), cause);
    var _ = context.close();
  }
}
