package dev.tenure.node.gateway;

import dev.tenure.node.loop.SocketTransport;
import dev.tenure.node.loop.ThreadClass;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;

/**
 * Selects the transport of client sockets. The io_uring modes are experiments; see
 * journal/socket-transport.md.
 */
final class ClientTransport {
  private enum Mode {
    DEFAULT,
    /** A poll and a receive request for each read. */
    RING,
    /** One multishot receive for each socket, into a ring of provided buffers. */
    BUFFER_RING
  }

  private static final Mode MODE =
      Mode.valueOf(System.getProperty("tenure.experiment.clientTransport", "DEFAULT"));
  private static final int SUBMISSION_QUEUE_SIZE = 1024;
  private static final int COMPLETION_QUEUE_SIZE = 16_384;
  private static final short BUFFER_GROUP_ID = 1;
  private static final short BUFFER_COUNT = 128;
  private static final int BUFFER_BYTES = 64 << 10;

  private ClientTransport() {}

  static EventLoopGroup createEventLoopGroup(int threadCount) {
    if (MODE == Mode.DEFAULT) {
      return SocketTransport.createEventLoopGroup("gateway", threadCount);
    }
    IoUringIoHandlerConfig config =
        new IoUringIoHandlerConfig()
            .setRingSize(SUBMISSION_QUEUE_SIZE)
            .setCqSize(COMPLETION_QUEUE_SIZE);
    if (MODE == Mode.BUFFER_RING) {
      config.setBufferRingConfig(
          IoUringBufferRingConfig.builder()
              .bufferGroupId(BUFFER_GROUP_ID)
              .bufferRingSize(BUFFER_COUNT)
              .batchSize(BUFFER_COUNT / 4)
              .incremental(IoUring.isRegisterBufferRingIncSupported())
              .allocator(
                  new IoUringFixedBufferRingAllocator(ByteBufAllocator.DEFAULT, BUFFER_BYTES))
              .build());
    }
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        ThreadClass.LATENCY_CRITICAL.createFactory("gateway"),
        IoUringIoHandler.newFactory(config));
  }

  static ServerBootstrap createBootstrap() {
    var bootstrap = new ServerBootstrap();
    return switch (MODE) {
      case DEFAULT -> bootstrap.channel(SocketTransport.getServerChannelClass());
      case RING -> bootstrap.channel(IoUringServerSocketChannel.class);
      case BUFFER_RING ->
          bootstrap
              .channel(IoUringServerSocketChannel.class)
              .childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID);
    };
  }
}
