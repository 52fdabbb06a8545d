package dev.tenure.node.gateway;

import dev.tenure.node.loop.SocketTransport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the small input of one shard's WebSockets into a single buffer, with no pass through a
 * pipeline. The channel still reads the rest of large input, and handles every other event.
 *
 * <p>Invariant: the two ways of reading can alternate at any byte, because BoringSSL keeps an
 * incomplete record itself. The JDK's engine does not, so its sockets use only their channel.
 *
 * <p>Thread: the shard.
 */
final class ChunkReceiver {
  /** One read can complete a record of 16 KiB, and hold further ones. */
  private static final int MAX_PLAINTEXT_BYTES = (16 << 10) + MessageBuffer.UNRESERVED_BYTES;

  /** The end of a channel's pipeline. */
  interface Listener {
    /** {@code input} is valid only during the call. */
    void handleInput(ByteBuf input);

    void closeAfterException(Throwable cause);
  }

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MessageBuffer.UNRESERVED_BYTES);
  private final long bufferAddress = MemorySegment.ofBuffer(buffer).address();
  private final ByteBuf bufferView = Unpooled.wrappedBuffer(buffer);
  private final ByteBuffer plaintext = ByteBuffer.allocateDirect(MAX_PLAINTEXT_BYTES);
  private final ByteBuf plaintextView = Unpooled.wrappedBuffer(plaintext);

  /**
   * Reads {@code channel} from its next registration on. Its TLS handshake, if any, is complete.
   * Any thread may call it.
   */
  void addChannel(Channel channel, Listener listener) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    SSLEngine engine = tls == null ? null : tls.engine();
    if (channel.unsafe() instanceof EpollIoHandle delegate
        && (engine == null || engine instanceof ReferenceCountedOpenSslEngine)) {
      SocketTransport.setIoHandle(channel, new Handle(channel, delegate, engine, listener));
    }
  }

  private final class Handle implements EpollIoHandle {
    private final Channel channel;
    private final EpollIoHandle delegate;
    private final Socket socket;
    private final @Nullable SSLEngine engine;
    private final Listener listener;

    Handle(Channel channel, EpollIoHandle delegate, @Nullable SSLEngine engine, Listener listener) {
      this.channel = channel;
      this.delegate = delegate;
      this.engine = engine;
      this.listener = listener;
      socket = (Socket) delegate.fd();
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      boolean isOnlyReadable = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
      if (!isOnlyReadable || (socket.isOpen() && readChunk())) {
        delegate.handle(registration, event);
      }
    }

    /** Returns whether the channel has to read on, because there is more input or its end. */
    private boolean readChunk() {
      try {
        int byteCount = socket.recvAddress(bufferAddress, 0, buffer.capacity());
        if (byteCount > 0 && engine == null) {
          listener.handleInput(bufferView.setIndex(0, byteCount));
        } else if (byteCount > 0 && engine != null) {
          decryptChunk(engine, buffer.clear().limit(byteCount));
        }
        return byteCount < 0
            || (byteCount == buffer.capacity() && socket.isOpen() && channel.config().isAutoRead());
      } catch (Throwable e) {
        // As in a pipeline, a failure ends only its connection.
        listener.closeAfterException(e);
        return false;
      }
    }

    /** Input that follows the client's close_notify is discarded. */
    private void decryptChunk(SSLEngine tls, ByteBuffer ciphertext) throws IOException {
      plaintext.clear();
      SSLEngineResult result;
      do {
        result = tls.unwrap(ciphertext, plaintext);
      } while (ciphertext.hasRemaining() && result.bytesConsumed() + result.bytesProduced() > 0);
      if (plaintext.position() > 0) {
        int byteCount = plaintext.position();
        plaintext.clear();
        listener.handleInput(plaintextView.setIndex(0, byteCount));
      }
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        // A client may wait for the node's close_notify before it closes its TCP connection.
        channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
      }
      // BoringSSL answers a KeyUpdate with its next write, so output that is due now is an alert.
      if (result.getStatus() == SSLEngineResult.Status.OK
          && result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        channel.flush();
        throw new SSLException("the client has sent an invalid TLS record");
      }
    }

    @Override
    public Socket fd() {
      return socket;
    }

    @Override
    public void close() throws Exception {
      delegate.close();
    }
  }
}
