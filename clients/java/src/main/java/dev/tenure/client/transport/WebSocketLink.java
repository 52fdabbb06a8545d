package dev.tenure.client.transport;

import dev.tenure.wire.Limits;
import dev.tenure.wire.UrlHosts;
import dev.tenure.wire.UrlScores;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A {@link Link} on a Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures of writes and closes end the channel.
final class WebSocketLink extends ChannelInboundHandlerAdapter implements Link {
  private static final int MAX_UPGRADE_RESPONSE_BYTES = 64 * 1024;

  private final URI uri;
  private final Handler handler;
  private final String subprotocols;
  private @Nullable Channel channel;
  private boolean opened;
  private boolean closed;

  WebSocketLink(URI uri, String subprotocols, Handler handler) {
    this.uri = uri;
    this.subprotocols = subprotocols;
    this.handler = handler;
  }

  void connect(EventLoop eventLoop, @Nullable SslContext sslContext) {
    boolean secure = uri.getScheme().equals("wss");
    int port = UrlScores.getPort(uri);
    HostResolver.SYSTEM
        .resolveHost(UrlHosts.getHost(uri))
        .whenCompleteAsync(
            (address, error) -> {
              if (error != null) {
                reportLoss(error.toString(), NO_STATUS);
              } else if (!closed) {
                openChannel(eventLoop, new InetSocketAddress(address, port), secure, sslContext);
              }
            },
            eventLoop);
  }

  private void openChannel(
      EventLoop eventLoop,
      InetSocketAddress address,
      boolean secure,
      @Nullable SslContext sslContext) {
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) throws SSLException {
                    buildPipeline(newChannel.pipeline());
                    if (secure) {
                      newChannel.pipeline().addFirst(createTlsHandler(newChannel, sslContext));
                    }
                    // Before TLS, whose records take long to complete on a slow link.
                    newChannel.pipeline().addFirst(new ReadObserver());
                  }
                })
            .connect(address);
    channel = connection.channel();
    connection.addListener(
        result -> {
          if (!result.isSuccess()) {
            reportLoss(String.valueOf(result.cause()), NO_STATUS);
          }
        });
  }

  private SslHandler createTlsHandler(Channel newChannel, @Nullable SslContext sslContext)
      throws SSLException {
    SslContext context = sslContext != null ? sslContext : SslContextBuilder.forClient().build();
    SslHandler tls =
        context.newHandler(newChannel.alloc(), UrlHosts.getHost(uri), UrlScores.getPort(uri));
    // Only a context from SslContextBuilder verifies the host name by itself.
    SSLParameters parameters = tls.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tls.engine().setSSLParameters(parameters);
    return tls;
  }

  @Override
  public boolean isWritable() {
    return opened && !closed && channel != null && channel.isWritable();
  }

  @Override
  public void writeMessage(byte[] bytes, int length) {
    if (channel != null) {
      ByteBuf content = channel.alloc().ioBuffer(length).writeBytes(bytes, 0, length);
      channel.writeAndFlush(new BinaryWebSocketFrame(content), channel.voidPromise());
    }
  }

  @Override
  public void close() {
    closed = true;
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (!closed && message instanceof BinaryWebSocketFrame frame) {
        handler.onMessage(frame.content());
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!closed && event instanceof ClientHandshakeStateEvent state) {
      if (state == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        opened = true;
        handler.onOpened();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (isWritable()) {
      handler.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportLoss("the node closed the connection", NO_STATUS);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    int httpStatus =
        cause instanceof WebSocketClientHandshakeException refusal && refusal.response() != null
            ? getRefusalStatus(refusal.response())
            : NO_STATUS;
    reportLoss(cause.toString(), httpStatus);
  }

  /** A load balancer answers 404 while it has no route; a node only for a wrong URL. */
  private static int getRefusalStatus(HttpResponse response) {
    boolean isFromNode =
        response.headers().contains("content-type", "application/problem+json", true);
    return response.status().code() == 404 && !isFromNode ? NO_STATUS : response.status().code();
  }

  private void reportLoss(String reason, int httpStatus) {
    if (!closed) {
      close();
      handler.onLost(UrlHosts.formatAuthority(uri) + ": " + reason, httpStatus);
    }
  }

  private void buildPipeline(ChannelPipeline pipeline) {
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(uri)
            .customHeaders(
                new DefaultHttpHeaders().set(HttpHeaderNames.HOST, UrlHosts.formatAuthority(uri)))
            .subprotocol(subprotocols)
            .generateOriginHeader(false)
            .withUTF8Validator(false)
            .forceCloseTimeoutMillis(1000)
            .handshakeTimeoutMillis(Integer.MAX_VALUE)
            .maxFramePayloadLength(Limits.MAX_SERVER_WEBSOCKET_MESSAGE_BYTES)
            .build();
    pipeline.addLast(
        new HttpClientCodec(),
        new HttpObjectAggregator(MAX_UPGRADE_RESPONSE_BYTES),
        new WebSocketClientProtocolHandler(config),
        new WebSocketFrameAggregator(Limits.MAX_SERVER_WEBSOCKET_MESSAGE_BYTES),
        this);
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!closed) {
        handler.onBytesReceived();
      }
      context.fireChannelRead(message);
    }
  }
}
