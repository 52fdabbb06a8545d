package dev.tenure.node.loop;

import dev.tenure.node.common.OperatorException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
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
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.AttributeKey;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.Objects;

/** Selects Netty's transport: epoll where it is available, and NIO elsewhere. */
public final class SocketTransport {
  private static final AttributeKey<IoHandle> IO_HANDLE = AttributeKey.valueOf("tenure.ioHandle");

  private SocketTransport() {}

  /**
   * Makes {@code handle} get the events of {@code channel}, once a {@link CoreLoop} registers it.
   */
  public static void setIoHandle(Channel channel, IoHandle handle) {
    channel.attr(IO_HANDLE).set(handle);
  }

  /** Returns the handle that gets the events for which {@code handle} registers. */
  static IoHandle selectIoHandle(IoHandle handle) {
    return handle instanceof Channel.Unsafe unsafe
        ? Objects.requireNonNullElse(unsafe.voidPromise().channel().attr(IO_HANDLE).get(), handle)
        : handle;
  }

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Returns the epoll descriptor of {@code handler}, which Netty does not expose, or -1 for NIO.
   */
  static int getPollDescriptor(IoHandler handler) {
    if (!(handler instanceof EpollIoHandler)) {
      return -1;
    }
    try {
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return ((FileDescriptor) field.get(handler)).intValue();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Netty has no EpollIoHandler.epollFd", e);
    }
  }

  /** Creates a group of daemon threads, which start on first use. */
  public static EventLoopGroup createEventLoopGroup(String threadName, int threadCount) {
    IoHandlerFactory factory = createIoHandlerFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        ThreadClass.LATENCY_CRITICAL.createFactory(threadName),
        Epoll.isAvailable()
            ? executor -> new PersistentEpollHandler(factory.newHandler(executor))
            : factory);
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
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
    ClosingOrder.prioritizeChannel(binding.channel());
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }
}
