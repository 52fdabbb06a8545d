package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the chunks of one shard's WebSockets from a single buffer, with one system call and no pass
 * through a pipeline. Sockets share the buffers and the queue, which therefore stay in the CPU's
 * cache. See journal/decisions/socket-writes.md.
 *
 * <p>Thread: the shard.
 */
final class ChunkSender {
  /** A larger chunk takes several TLS records, and goes through the pipeline. */
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MessageQueue.MAX_CHUNK_BYTES);
  private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(2 * MAX_RECORD_PLAINTEXT_BYTES);
  private final long bufferAddress = MemorySegment.ofBuffer(buffer).address();
  private final long ciphertextAddress = MemorySegment.ofBuffer(ciphertext).address();
  private final MemoryAccount memory;
  private @Nullable MessageQueue spareQueue;

  ChunkSender(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the socket of {@code channel}, or null if its transport has no descriptor. */
  static @Nullable Socket findSocket(Channel channel) {
    return channel instanceof UnixChannel unix ? (Socket) unix.fd() : null;
  }

  /** Returns an empty queue, for a socket that has output. */
  MessageQueue acquireQueue() {
    MessageQueue queue = spareQueue == null ? new MessageQueue(memory) : spareQueue;
    spareQueue = null;
    return queue;
  }

  /** Takes back a queue whose frames have all been written. */
  void releaseQueue(MessageQueue queue) {
    spareQueue = queue;
  }

  /** Returns the empty buffer for the next chunk, which the caller fills and flips. */
  ByteBuffer beginChunk() {
    return buffer.clear();
  }

  /**
   * Sends the chunk. Returns null if the kernel has taken all of it without {@code channel}, and
   * otherwise the write of a copy of the rest.
   *
   * @param socket null if the chunk must follow a write that is pending in {@code channel}
   * @param tls the context of the channel's {@link SslHandler}, whose handshake is complete
   */
  @Nullable ChannelFuture sendChunk(
      Channel channel, @Nullable Socket socket, @Nullable ChannelHandlerContext tls)
      throws IOException {
    ChannelFuture write = null;
    if (socket != null && socket.isOpen()) {
      if (tls == null) {
        buffer.position(socket.sendAddress(bufferAddress, 0, buffer.limit()));
      } else if (buffer.remaining() <= MAX_RECORD_PLAINTEXT_BYTES && !hasPendingRecords(channel)) {
        ((SslHandler) tls.handler()).engine().wrap(buffer, ciphertext.clear());
        ciphertext.position(socket.sendAddress(ciphertextAddress, 0, ciphertext.flip().limit()));
        if (ciphertext.hasRemaining()) {
          // A write on a handler's context starts after that handler.
          write = tls.writeAndFlush(copyRemainder(channel, ciphertext));
        }
      }
    }
    return buffer.hasRemaining() ? channel.writeAndFlush(copyRemainder(channel, buffer)) : write;
  }

  /** The handler writes records of its own, such as session tickets, and their order matters. */
  private static boolean hasPendingRecords(Channel channel) {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    return output == null || output.totalPendingWriteBytes() > 0;
  }

  private static ByteBuf copyRemainder(Channel channel, ByteBuffer bytes) {
    return channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
  }
}
