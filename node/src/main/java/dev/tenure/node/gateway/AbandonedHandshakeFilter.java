package dev.tenure.node.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a TLS connection whose client has left before its ClientHello is read. The clients of a
 * crowd give up and retry while they wait, and signing for those attempts would keep them waiting.
 *
 * <p>Thread: the connection's.
 */
final class AbandonedHandshakeFilter extends ChannelInboundHandlerAdapter {
  /** TCP_ESTABLISHED of netinet/tcp.h. */
  private static final int ESTABLISHED_STATE = 1;

  /** Whether the kernel has seen the client close {@code channel}, whatever is still unread. */
  static boolean isAbandoned(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && (!socket.isActive() || socket.tcpInfo().state() != ESTABLISHED_STATE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    if (isAbandoned(context.channel())) {
      ReferenceCountUtil.release(input);
      var _ = context.close();
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    }
  }
}
