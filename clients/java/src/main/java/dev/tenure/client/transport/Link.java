package dev.tenure.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket, from the connection attempt to its end.
 *
 * <p>Invariant: the handler gets no event after {@link Handler#onLost} or {@link #close}.
 *
 * <p>Thread: the event loop.
 */
public interface Link {
  int NO_STATUS = 0;

  /** Starts connection attempts. A handler gets its first event in a later task. */
  interface Factory {
    Link openLink(EventLoop eventLoop, URI uri, String subprotocols, Handler handler);
  }

  /** Receives the events of one link. */
  interface Handler {
    void onOpened();

    /** Any bytes arrived, possibly part of a large message. */
    void onBytesReceived();

    /** {@code message} is valid until the method returns. */
    void onMessage(ByteBuf message);

    void onWritable();

    /** Whether a call waits for input on this link, so that it should be read before others. */
    boolean isAwaitingAnswer();

    /** {@code httpStatus} is that of a refused upgrade, or 0. */
    void onLost(String reason, int httpStatus);
  }

  /**
   * Returns links on Netty channels, for NIO event loops.
   *
   * @param sslContext for https and wss URLs; null for the JDK's trust store
   */
  static Factory createChannelFactory(@Nullable SslContext sslContext) {
    return (eventLoop, uri, subprotocols, handler) -> {
      var link = new WebSocketLink(uri, subprotocols, handler);
      link.connect(eventLoop, sslContext);
      return link;
    };
  }

  boolean isWritable();

  void writeMessage(byte[] bytes, int length);

  void close();
}
