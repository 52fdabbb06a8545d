package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.node.loop.SocketTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class AbandonedHandshakeFilterTest {
  private final EventLoopGroup group = SocketTransport.createEventLoopGroup("filter-test", 1);
  private final Semaphore acceptPermits = new Semaphore(0);

  @AfterEach
  void stopGroup() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void servesOnlyTheClientThatStillWaits() throws IOException {
    assumeTrue(Epoll.isAvailable());
    int port = startEchoServer();
    try (var abandoned = new Socket(InetAddress.getLoopbackAddress(), port);
        var waiting = new Socket(InetAddress.getLoopbackAddress(), port)) {
      abandoned.getOutputStream().write(1);
      abandoned.shutdownOutput();
      waiting.getOutputStream().write(2);
      acceptPermits.release(2);

      assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
      assertThat(waiting.getInputStream().read()).isEqualTo(2);

      waiting.getOutputStream().write(3);
      waiting.shutdownOutput();

      assertThat(waiting.getInputStream().read()).isEqualTo(3);
    }
  }

  private int startEchoServer() {
    return SocketTransport.bindServer(
        new ServerBootstrap()
            .group(group)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptPermits.acquireUninterruptibly();
                    channel.pipeline().addLast(new AbandonedHandshakeFilter(), new EchoHandler());
                  }
                }),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      var _ = context.writeAndFlush(input);
    }
  }
}
