package dev.tenure.node.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the chunks of one shard's WebSockets from a single buffer. A connection without TLS is
 * written with one system call and no pass through its pipeline; see journal/socket-writes.md.
 *
 * <p>Thread: the shard.
 */
final class ChunkSender {
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MessageQueue.MAX_CHUNK_BYTES);

  /** Returns the socket of a channel whose bytes may bypass its pipeline, or null. */
  static @Nullable Socket findPlainSocket(Channel channel) {
    return channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null
        ? (Socket) unix.fd()
        : null;
  }

  /** Returns the empty buffer for the next chunk, which the caller fills and flips. */
  ByteBuffer beginChunk() {
    return buffer.clear();
  }

  /** Returns whether the kernel has taken the whole chunk. The channel has no pending output. */
  boolean trySend(Socket socket) throws IOException {
    buffer.position(socket.send(buffer, 0, buffer.limit()));
    return !buffer.hasRemaining();
  }

  /** Passes a copy of the chunk's unsent part to {@code channel}. */
  ChannelFuture writeRemainder(Channel channel) {
    return channel.writeAndFlush(channel.alloc().ioBuffer(buffer.remaining()).writeBytes(buffer));
  }
}
