package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.routing.CloseCodes;
import dev.tenure.core.routing.EncodedFrame;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ClientFrameValidator;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one WebSocket: it validates the client's messages and passes them to its session.
 *
 * <p>Invariant: nothing reaches routing before the socket is authorized, and a message with one
 * invalid frame is dropped whole.
 *
 * <p>Thread: the connection's I/O thread.
 */
final class WebSocketHandler extends SimpleChannelInboundHandler<WebSocketFrame>
    implements ClientConnection.Protocol {
  private static final int CONTROL_HEADER_BYTES = 6;
  private static final long PING_AFTER_MILLIS = 30_000;
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

  private final ClientConnection connection;
  private final boolean isFramed;
  private final int maxMessageBytes;
  private final WebSocketWriter writer;
  private final SessionBridge bridge;
  private final SocketAuthorization authorization;

  /** What the client sent while its Hello is being authorized, or null at any other time. */
  private @Nullable List<ClientFrame> earlyFrames;

  private boolean hasSession;
  private boolean hasFailed;
  private boolean hasPinged;
  private long helloWaitMillis;
  private long closingMillis;

  WebSocketHandler(
      ClientConnection connection, ObjectRequest request, boolean isFramed, int maxMessageBytes) {
    this.connection = connection;
    this.isFramed = isFramed;
    this.maxMessageBytes = maxMessageBytes;
    bridge = new SessionBridge(connection);
    writer = bridge.getWriter();
    authorization = new SocketAuthorization(connection, request, this::fail);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, WebSocketFrame message) {
    if (message instanceof CloseWebSocketFrame close) {
      writer.close(close.statusCode() < 0 ? CloseCodes.NORMAL : close.statusCode(), "");
      var _ =
          handlerContext
              .writeAndFlush(Unpooled.EMPTY_BUFFER)
              .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    if (message instanceof PingWebSocketFrame || message instanceof PongWebSocketFrame) {
      connection.discountInput(CONTROL_HEADER_BYTES + message.content().readableBytes());
    } else {
      connection.markInputComplete();
    }
    if (hasFailed || writer.isClosing() || message instanceof PongWebSocketFrame) {
      return;
    }
    byte[] payload = ByteBufUtil.getBytes(message.content());
    boolean isText = message instanceof TextWebSocketFrame;
    if (message instanceof PingWebSocketFrame) {
      writer.sendPong(payload);
    } else if (!isFramed) {
      bridge.forwardPlainMessage(new PlainMessage(payload, isText));
    } else if (isText) {
      failProtocol("tenure.v1 messages must be binary");
    } else {
      handleFramedMessage(payload);
    }
  }

  private void handleFramedMessage(byte[] payload) {
    List<ClientFrame> frames;
    try {
      frames = ClientFrameCodec.decodeAll(payload);
    } catch (MalformedDataException e) {
      failProtocol("malformed frame: " + e.getMessage());
      return;
    }
    for (ClientFrame frame : frames) {
      HostError violation = ClientFrameValidator.findViolation(frame);
      if (violation != null) {
        fail(violation);
        return;
      }
    }
    for (ClientFrame frame : frames) {
      handleFrame(frame);
    }
  }

  private void handleFrame(ClientFrame frame) {
    if (hasFailed) {
      return;
    }
    if (hasSession) {
      if (frame instanceof ClientFrame.Refresh(String token)) {
        authorization.refresh(token, bridge::forwardPrincipal);
      } else {
        bridge.forwardFrame(frame);
      }
    } else if (earlyFrames != null) {
      earlyFrames.add(frame);
      connection.setPaused(ClientConnection.PauseReason.AWAITING_RESULT, true);
    } else if (frame instanceof ClientFrame.Hello hello) {
      earlyFrames = new ArrayList<>();
      authorization.authorize(hello.token(), principal -> openSession(principal, hello));
    } else {
      failProtocol("the first frame must be Hello, got " + frame.getClass().getSimpleName());
    }
  }

  void openSession(Principal principal, ClientFrame.@Nullable Hello hello) {
    if (hasFailed || writer.isClosing() || !connection.channel.isActive()) {
      return;
    }
    hasSession = true;
    bridge.openSession(authorization.createSessionRequest(principal, hello));
    authorization.setPrincipal(principal);
    List<ClientFrame> frames = earlyFrames;
    earlyFrames = null;
    if (frames != null) {
      frames.forEach(this::handleFrame);
      connection.setPaused(ClientConnection.PauseReason.AWAITING_RESULT, false);
    }
  }

  private void failProtocol(String message) {
    fail(HostError.of(ErrorCode.PROTOCOL_ERROR, message));
  }

  @Override
  public void fail(HostError error) {
    if (hasFailed) {
      return;
    }
    hasFailed = true;
    if (!error.hasCode(ErrorCode.SHUTTING_DOWN)) {
      connection.context.errorTotal.increment();
    }
    if (hasSession) {
      bridge.failSession(error);
      return;
    }
    if (isFramed) {
      writer.sendFrame(EncodedFrame.encode(new ServerFrame.Close(error)));
    }
    writer.close(CloseCodes.getStatusCode(error), CloseCodes.getReason(error));
  }

  @Override
  public void checkTimeouts(long elapsedMillis, long idleMillis) {
    if (writer.isClosing()) {
      // The client has time to answer once the Close frame has left.
      closingMillis += connection.getUnwrittenBytes() == 0 ? elapsedMillis : 0;
    } else if (!hasSession && earlyFrames == null) {
      helloWaitMillis += elapsedMillis;
      if (helloWaitMillis > connection.context.config.requestReadTimeout().toMillis()) {
        fail(connection.createTimeoutError("a Hello"));
      }
    } else if (isFramed && connection.isPaused(ClientConnection.PauseReason.SESSION_WINDOW_FULL)) {
      // The client's own Pings are not being read, and it would take the node for dead.
      bridge.forwardFrame(new ClientFrame.Ping(0));
    } else if (idleMillis > PING_AFTER_MILLIS && !hasPinged) {
      writer.sendPing();
    }
    hasPinged = idleMillis > PING_AFTER_MILLIS;
    if (closingMillis > CLOSE_TIMEOUT_MILLIS || idleMillis > IDLE_TIMEOUT_MILLIS) {
      connection.close();
    }
  }

  @Override
  public void shutDown() {
    fail(HostError.of(ErrorCode.SHUTTING_DOWN, "the node is shutting down; reconnect to another"));
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    authorization.cancel();
    bridge.reportClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    if (cause instanceof TooLongFrameException
        || (cause instanceof CorruptedWebSocketFrameException corrupted
            && corrupted.closeStatus().code() == CloseCodes.MESSAGE_TOO_BIG)) {
      fail(
          HostError.of(
              ErrorCode.TOO_LARGE,
              "the WebSocket message exceeds the limit of " + maxMessageBytes + " bytes"));
    } else if (cause instanceof CorruptedFrameException) {
      failProtocol("malformed WebSocket frame: " + cause.getMessage());
    } else {
      connection.closeAfterException(cause);
    }
  }
}
