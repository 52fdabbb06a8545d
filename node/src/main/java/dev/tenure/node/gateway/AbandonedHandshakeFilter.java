package dev.tenure.node.gateway;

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

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    if (context.channel() instanceof EpollSocketChannel socket
        && (!socket.isActive() || socket.tcpInfo().state() != ESTABLISHED_STATE)) {
      ReferenceCountUtil.release(input);
      var _ = context.close();
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    }
  }
}
