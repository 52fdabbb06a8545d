package dev.tenure.harness.socket;

import dev.tenure.client.transport.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket of {@link DirectSockets}, without TLS. It holds buffers only for partial frames.
 */
final class DirectLink implements Link, EpollIoHandle {
  private static final Pattern UPGRADE_RESPONSE =
      Pattern.compile("HTTP/1\\.1 (\\d{3}).*?\r\n\r\n", Pattern.DOTALL);
  private static final int SWITCHING_PROTOCOLS = 101;

  /** Edge-triggered, or each poll would report all sockets that are queued for a read again. */
  private static final EpollIoOps INPUT_EVENTS =
      EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLRDHUP).with(EpollIoOps.EPOLLET);

  final Handler handler;
  boolean isQueued;
  long earliestArrivalNanos;

  private final DirectSockets shared;
  private @Nullable Socket socket;
  private @Nullable IoRegistration registration;
  private @Nullable ByteBuf partialInput;
  private @Nullable ByteBuf partialMessage;
  private @Nullable ByteBuf unsentOutput;
  private boolean opened;
  private boolean closed;
  private boolean isPeerClosed;

  DirectLink(DirectSockets shared, Handler handler) {
    this.shared = shared;
    this.handler = handler;
  }

  void connect(IoEventLoop eventLoop, URI uri, String subprotocols) {
    if (closed) {
      return;
    }
    String target = uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
    String request =
        """
      GET %s HTTP/1.1\r
      Host: %s\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: dGVudXJlLWJlbmNobWFyaw==\r
      Sec-WebSocket-Protocol: %s\r
      \r
      """
            .formatted(target, uri.getRawAuthority(), subprotocols);
    try {
      socket = Socket.newSocketStream();
      socket.setTcpNoDelay(true);
      socket.connect(
          new InetSocketAddress(InetAddress.getAllByName(uri.getHost())[0], uri.getPort()));
      registration = eventLoop.register(this).syncUninterruptibly().getNow();
      retainOutput(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
    } catch (IOException | ChannelException e) {
      reportLoss(e.toString(), NO_STATUS);
    }
  }

  @Override
  public boolean isWritable() {
    return opened && !closed && unsentOutput == null;
  }

  @Override
  public void writeMessage(byte[] bytes, int length) {
    writeFrame(WebSocketFrames.BINARY, bytes, length);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (registration != null) {
      registration.cancel();
    }
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Socket fd() {
    return Objects.requireNonNull(socket);
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    isPeerClosed |= ((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLRDHUP);
    shared.markReady(this);
  }

  /** Returns the number of bytes read. */
  int transferBytes() {
    if (!closed && unsentOutput != null && sendBytes(unsentOutput)) {
      unsentOutput = null;
      Objects.requireNonNull(registration).submit(INPUT_EVENTS);
      if (opened) {
        handler.onWritable();
      }
    }
    try {
      int length = closed ? 0 : fd().recv(shared.receiveBuffer, 0, shared.receiveBuffer.capacity());
      if (length < 0) {
        reportLoss("the node closed the connection", NO_STATUS);
      } else if (length > 0) {
        handler.onBytesReceived();
        consumeInput(shared.receivedBytes.setIndex(0, length));
        // No further event reports the rest of the input, or its end.
        if (length == DirectSockets.BUFFER_BYTES || isPeerClosed) {
          shared.markReady(this);
        }
      }
      return Math.max(0, length);
    } catch (IOException e) {
      reportLoss(e.toString(), NO_STATUS);
      return 0;
    }
  }

  private void consumeInput(ByteBuf received) {
    ByteBuf input = partialInput == null ? received : partialInput.writeBytes(received);
    if (!opened) {
      readUpgradeResponse(input);
    }
    while (opened && !closed && input.isReadable()) {
      int firstByte = input.getByte(input.readerIndex());
      ByteBuf payload = WebSocketFrames.readPayload(input);
      if (payload == null) {
        break;
      }
      handleFrame(
          firstByte & WebSocketFrames.OPCODE_MASK,
          (firstByte & WebSocketFrames.FINAL_FLAG) != 0,
          payload);
    }
    if (!input.isReadable()) {
      partialInput = null;
    } else if (partialInput == null || input.readerIndex() > 0) {
      // A large frame gets room for all of it and one more read, so that it is copied once.
      int frameBytes = opened ? WebSocketFrames.peekFrameLength(input) : 0;
      int spareBytes = frameBytes > DirectSockets.BUFFER_BYTES ? DirectSockets.BUFFER_BYTES : 0;
      partialInput = Unpooled.buffer(frameBytes + spareBytes).writeBytes(input);
    }
  }

  private void readUpgradeResponse(ByteBuf input) {
    Matcher response = UPGRADE_RESPONSE.matcher(input.toString(StandardCharsets.ISO_8859_1));
    if (response.lookingAt()) {
      input.skipBytes(response.end());
      int status = Integer.parseInt(response.group(1));
      opened = status == SWITCHING_PROTOCOLS;
      if (opened) {
        handler.onOpened();
      } else {
        reportLoss("the upgrade was answered with status " + status, status);
      }
    }
  }

  private void handleFrame(int opcode, boolean isFinal, ByteBuf payload) {
    if (opcode == WebSocketFrames.BINARY && isFinal) {
      handler.onMessage(payload);
    } else if (opcode == WebSocketFrames.BINARY) {
      partialMessage = copyToHeap(payload);
    } else if (opcode == WebSocketFrames.CONTINUATION && partialMessage != null) {
      partialMessage.writeBytes(payload);
      if (isFinal) {
        handler.onMessage(partialMessage);
        partialMessage = null;
      }
    } else if (opcode == WebSocketFrames.PING) {
      writeFrame(WebSocketFrames.PONG, ByteBufUtil.getBytes(payload), payload.readableBytes());
    } else {
      reportLoss("the node sent a frame with opcode " + opcode, NO_STATUS);
    }
  }

  private void writeFrame(int opcode, byte[] payload, int length) {
    ByteBuf frame = shared.encodedFrame.clear();
    WebSocketFrames.writeMaskedFrame(frame, opcode, payload, length);
    if (unsentOutput != null) {
      unsentOutput.writeBytes(frame);
    } else if (!sendBytes(frame)) {
      retainOutput(frame);
    }
  }

  private void retainOutput(ByteBuf output) {
    unsentOutput = copyToHeap(output);
    Objects.requireNonNull(registration).submit(INPUT_EVENTS.with(EpollIoOps.EPOLLOUT));
  }

  /** Sends {@code output} until the socket is full, and returns whether nothing remains. */
  private boolean sendBytes(ByteBuf output) {
    try {
      int sentBytes;
      do {
        int length = Math.min(output.readableBytes(), shared.sendBuffer.capacity());
        output.getBytes(output.readerIndex(), shared.sendBuffer.clear().limit(length));
        sentBytes = fd().send(shared.sendBuffer, 0, length);
        output.skipBytes(sentBytes);
      } while (sentBytes > 0 && output.isReadable());
    } catch (IOException e) {
      // The next read reports the loss, outside of the handler's own call.
      return false;
    }
    return !output.isReadable();
  }

  private void reportLoss(String reason, int httpStatus) {
    close();
    handler.onLost(reason, httpStatus);
  }

  private static ByteBuf copyToHeap(ByteBuf source) {
    return Unpooled.buffer(source.readableBytes()).writeBytes(source);
  }
}
