package dev.tenure.emulator;

import dev.tenure.emulator.s3.Backend;
import dev.tenure.emulator.s3.LocalBackend;
import dev.tenure.emulator.s3.UpstreamBackend;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** An S3 server with fault injection, on a local directory or in front of another server. */
public final class Emulator implements Closeable {
  private static final int MAX_BODY_BYTES = 1 << 30;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  private final EventLoopGroup eventLoops;
  private final Backend backend;
  private final RequestDispatcher dispatcher;
  private final Channel serverChannel;

  /** Serves the objects in {@code dataDirectory}. Port 0 selects a free port. */
  public static Emulator startWithDirectory(InetSocketAddress address, Path dataDirectory)
      throws IOException {
    Backend backend = new LocalBackend(dataDirectory);
    return new Emulator(address, createEventLoops(), backend);
  }

  /** Forwards to the S3 server at {@code upstream}. */
  public static Emulator startWithUpstream(InetSocketAddress address, URI upstream)
      throws IOException {
    EventLoopGroup eventLoops = createEventLoops();
    try {
      return new Emulator(
          address, eventLoops, new UpstreamBackend(upstream, eventLoops, MAX_BODY_BYTES));
    } catch (IllegalArgumentException e) {
      var _ = eventLoops.shutdownGracefully();
      throw e;
    }
  }

  private static EventLoopGroup createEventLoops() {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory("emulator-io", true), NioIoHandler.newFactory());
  }

  private Emulator(InetSocketAddress address, EventLoopGroup eventLoops, Backend backend)
      throws IOException {
    this.eventLoops = eventLoops;
    this.backend = backend;
    dispatcher = new RequestDispatcher(backend);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(2048, 2048, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    configurePipeline(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    serverChannel = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on %s: %s"
              .formatted(NetUtil.toSocketAddressString(address), binding.cause().getMessage()),
          binding.cause());
    }
  }

  private void configurePipeline(Channel channel) {
    var aggregator = new HttpObjectAggregator(MAX_BODY_BYTES);
    // Consolidating components would copy a large upload again and again.
    aggregator.setMaxCumulationBufferComponents(1 << 20);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxChunkSize(MAX_READ_BYTES)),
            new HttpServerKeepAliveHandler(),
            aggregator,
            new ClientConnection(channel, dispatcher));
  }

  public URI getEndpoint() {
    var address = (InetSocketAddress) serverChannel.localAddress();
    return URI.create("http://" + NetUtil.toSocketAddressString(address));
  }

  /**
   * Replaces the active faults, like {@code PUT /_faults}.
   *
   * @throws IllegalArgumentException naming the field that is unknown or invalid
   */
  public void setFaults(String json) {
    dispatcher.setFaults(json);
  }

  /** Returns the body of {@code GET /_stats}. */
  public String getStatsJson() {
    return dispatcher.getStatsJson();
  }

  public void waitUntilClosed() throws InterruptedException {
    eventLoops.terminationFuture().await();
  }

  @Override
  public void close() throws IOException {
    try (backend) {
      serverChannel.close().awaitUninterruptibly();
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
