package dev.tenure.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the two ends of a peer connection have in common. */
final class PeerChannels {
  static final long HANDSHAKE_TIMEOUT_MILLIS = 5000;
  static final FrameCodec.Batch EMPTY_FRAME = FrameCodec.Batch.of(new byte[0]);

  private static final Logger LOG = LoggerFactory.getLogger(PeerChannels.class);

  /** The kernel breaks a connection whose data or keep-alive probes go unanswered this long. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5000;

  private static final int KEEP_ALIVE_IDLE_SECONDS = 3;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private PeerChannels() {}

  static void configureSocket(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
    }
  }

  /** Closes the socket at once. A close through the TLS handler would wait to flush first. */
  static void abortChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first != null ? first.close() : channel.close();
  }

  /** Appends the handler of an established connection, which it aborts on any error. */
  static void addFrameHandler(Channel channel, BiConsumer<Channel, byte[]> onFrame) {
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<byte[]>(byte[].class) {
              @Override
              protected void channelRead0(ChannelHandlerContext context, byte[] frame) {
                onFrame.accept(channel, frame);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                LOG.debug("Peer connection {} failed: {}", channel, cause.toString());
                abortChannel(channel);
              }
            });
  }

  /** Logs a refused handshake. Peers retry many times a second, so most repeats are omitted. */
  static void logRefusal(Object remote, String reason) {
    long nowNanos = System.nanoTime();
    long allowedNanos = nextWarningNanos.get();
    if (nowNanos - allowedNanos >= 0
        && nextWarningNanos.compareAndSet(allowedNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
      LOG.warn("Refused a peer connection with {}: {}", remote, reason);
    }
  }
}
