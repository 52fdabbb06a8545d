package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Failure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, which runs one exchange at a time and never repeats a request.
 *
 * <p>Invariant: it is closed before the result of an exchange after which it cannot be reused.
 *
 * <p>Thread: the channel's loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_ERROR_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /** Megabytes in the kernel's buffer would hide a slow upload's progress until its timeout. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 256 << 10;

  /** A successful response of over {@code maxResponseBytes} is returned without its body. */
  record Request(HttpRequest head, byte[] body, int maxResponseBytes, Runnable onProgress) {}

  /** {@code body} is empty if {@code isTooLarge}. */
  record Response(int status, HttpHeaders headers, byte[] body, boolean isTooLarge) {
    boolean isSuccessful() {
      return HttpStatusClass.SUCCESS.contains(status);
    }
  }

  private static final class Exchange {
    final Request request;
    final CompletableFuture<Response> result = new CompletableFuture<>();
    @Nullable HttpResponse head;
    byte[] body = {};
    int bodyLength;
    int maxBodyLength;
    boolean isSent;

    Exchange(Request request) {
      this.request = request;
    }
  }

  private final Channel channel;
  private final long openedNanos = System.nanoTime();
  private long idleSinceNanos;
  private boolean isClosing;
  private @Nullable Exchange exchange;

  HttpConnection(Channel channel) {
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
    var config = new HttpDecoderConfig().setMaxChunkSize(CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(config.setMaxHeaderSize(MAX_HEADER_BYTES), false, false),
            new ChunkedWriteHandler(),
            this);
  }

  Channel getChannel() {
    return channel;
  }

  boolean isUsable() {
    return !isClosing && channel.isActive();
  }

  long getOpenedNanos() {
    return openedNanos;
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  /** Frees the channel for the protocol inside a tunnel. */
  void removeHandlers() {
    channel.pipeline().remove(HttpClientCodec.class);
    channel.pipeline().remove(ChunkedWriteHandler.class);
    channel.pipeline().remove(this);
  }

  CompletableFuture<Response> send(Request request) {
    var current = new Exchange(request);
    exchange = current;
    // The body is copied to direct memory one chunk at a time, as the socket accepts it.
    var body =
        new ChunkedStream(
            new ByteArrayInputStream(request.body()),
            Math.clamp(request.body().length, 1, CHUNK_BYTES));
    var _ = channel.write(request.head());
    ChannelFuture written =
        channel.writeAndFlush(new HttpChunkedInput(body), channel.newProgressivePromise());
    var _ = written.addListener(new UploadListener(current));
    return current.result;
  }

  private final class UploadListener implements ChannelProgressiveFutureListener {
    private final Exchange uploading;

    UploadListener(Exchange uploading) {
      this.uploading = uploading;
    }

    @Override
    public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
      uploading.request.onProgress().run();
    }

    @Override
    public void operationComplete(ChannelProgressiveFuture future) {
      uploading.isSent = future.isSuccess();
      if (!future.isSuccess()) {
        fail(future.cause());
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    Exchange current = exchange;
    if (current == null) {
      close();
      return;
    }
    if (message.decoderResult().isFailure()) {
      fail(message.decoderResult().cause());
      return;
    }
    current.request.onProgress().run();
    if (message instanceof HttpResponse head) {
      handleHead(current, head);
    } else if (current.head != null) {
      handleContent(current, current.head, (HttpContent) message);
    }
  }

  private void handleHead(Exchange current, HttpResponse head) {
    HttpStatusClass statusClass = head.status().codeClass();
    if (statusClass == HttpStatusClass.INFORMATIONAL) {
      return;
    }
    current.head = head;
    current.maxBodyLength =
        statusClass == HttpStatusClass.SUCCESS
            ? current.request.maxResponseBytes()
            : MAX_ERROR_BYTES;
    long length = HttpUtil.getContentLength(head, 0L);
    if (length > current.maxBodyLength) {
      finish(current, head, true);
    } else {
      current.body = new byte[(int) length];
    }
  }

  private void handleContent(Exchange current, HttpResponse head, HttpContent content) {
    int byteCount = content.content().readableBytes();
    long end = (long) current.bodyLength + byteCount;
    if (end > current.maxBodyLength) {
      finish(current, head, true);
      return;
    }
    if (end > current.body.length) {
      current.body = Arrays.copyOf(current.body, (int) Math.min(2 * end, current.maxBodyLength));
    }
    content.content().readBytes(current.body, current.bodyLength, byteCount);
    current.bodyLength += byteCount;
    if (content instanceof LastHttpContent) {
      finish(current, head, false);
    }
  }

  /**
   * MinIO closes a connection after refusing an upload on it, without announcing that. Reusing it
   * would fail the read that follows every rejected write (R4), and so never resolve the write. A
   * store that throttles is spared the new connection, since that write is simply repeated.
   */
  private void finish(Exchange current, HttpResponse head, boolean isTooLarge) {
    int length = isTooLarge ? 0 : current.bodyLength;
    byte[] body =
        length == current.body.length ? current.body : Arrays.copyOf(current.body, length);
    var response = new Response(head.status().code(), head.headers(), body, isTooLarge);
    HttpMethod method = current.request.head().method();
    boolean isRefusedUpload =
        method.equals(HttpMethod.PUT)
            && !response.isSuccessful()
            && !Failure.isThrottling(response.status());
    boolean isKeptAlive = HttpUtil.isKeepAlive(head) || method.equals(HttpMethod.CONNECT);
    exchange = null;
    idleSinceNanos = System.nanoTime();
    if (isTooLarge || isRefusedUpload || !current.isSent || !isKeptAlive) {
      close();
    }
    current.result.complete(response);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      fail(new IOException("the connection was closed before the end of the response"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  /** With TLS, the channel stays active until its last message is written. */
  void close() {
    isClosing = true;
    var _ = channel.close();
  }

  private void fail(Throwable cause) {
    Exchange failed = exchange;
    exchange = null;
    close();
    if (failed != null) {
      failed.result.completeExceptionally(cause);
    }
  }
}
