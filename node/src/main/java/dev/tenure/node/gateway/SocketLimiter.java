package dev.tenure.node.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Semaphore;

/**
 * Closes accepted sockets beyond a limit. It runs on the listener, because sockets that wait for a
 * busy I/O thread hold descriptors too.
 *
 * <p>Thread: the listener's; permits return on any.
 */
final class SocketLimiter extends ChannelInboundHandlerAdapter {
  private final Semaphore permits;

  SocketLimiter(int maxSocketCount) {
    permits = new Semaphore(maxSocketCount);
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    Channel socket = (Channel) message;
    if (permits.tryAcquire()) {
      var _ = socket.closeFuture().addListener(_ -> permits.release());
      handlerContext.fireChannelRead(socket);
    } else {
      // A socket that is not registered with a thread can be closed in no other way.
      socket.unsafe().closeForcibly();
    }
  }
}
