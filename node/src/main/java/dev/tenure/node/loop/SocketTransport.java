package dev.tenure.node.loop;

import dev.tenure.node.config.OperatorException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import java.net.InetSocketAddress;

/** Selects Netty's transport: epoll where it is available, and NIO elsewhere. */
public final class SocketTransport {
  /** Puts peer sockets and the core loop on io_uring; see journal/socket-transport.md. */
  public static final boolean USES_IO_URING = Boolean.getBoolean("tenure.experiment.peerRing");

  private SocketTransport() {}

  /** For a loop whose thread can change, which a single-issuer ring does not allow. */
  static IoHandlerFactory createTransferableIoHandlerFactory() {
    return USES_IO_URING
        ? IoUringIoHandler.newFactory(new IoUringIoHandlerConfig().setSingleIssuer(false))
        : createIoHandlerFactory();
  }

  public static IoHandlerFactory createIoHandlerFactory() {
    if (USES_IO_URING) {
      return IoUringIoHandler.newFactory();
    }
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Creates a group of daemon threads, which start on first use. */
  public static EventLoopGroup createEventLoopGroup(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        ThreadClass.LATENCY_CRITICAL.createFactory(threadName),
        createIoHandlerFactory());
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    if (USES_IO_URING) {
      return IoUringSocketChannel.class;
    }
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    if (USES_IO_URING) {
      return IoUringServerSocketChannel.class;
    }
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Binds {@code bootstrap} with this transport, and returns the port number. */
  public static int bindServer(ServerBootstrap bootstrap, InetSocketAddress address) {
    ChannelFuture binding =
        bootstrap.channel(getServerChannelClass()).bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new OperatorException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause()),
          binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }
}
