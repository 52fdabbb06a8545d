package dev.tenure.node.gateway;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.CloseCodes;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.node.gateway.WebSocketReader.Mode;
import dev.tenure.node.script.CloseFrames;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ClientFrameValidator;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one WebSocket: it validates the client's messages and passes them to its session.
 *
 * <p>Invariant: nothing reaches routing before the socket is authorized, and a message with one
 * invalid frame is dropped whole. At most one message waits for the session, and its frames are
 * decoded one at a time, because decoded frames can take many times their bytes.
 *
 * <p>Thread: the object's shard.
 */
final class WebSocketHandler implements ClientConnection.Protocol, WebSocketReader.Listener {
  private static final long PING_AFTER_MILLIS = 30_000;
  private static final long BLOCKED_PING_INTERVAL_MILLIS = 5_000;
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

  private final ClientConnection connection;
  private final GatewayShard shard;
  private final ObjectId objectId;
  private final boolean isFramed;
  private final WebSocketReader reader;
  private final WebSocketWriter writer;
  private final SessionBridge bridge;
  private final SocketAuthorization authorization;
  private final SocketAdmission.Decision decision;

  /** Null unless the client waits for a starting node. */
  private @Nullable SocketHold hold;

  /** The message that the session has not taken whole. */
  private MessageBuffer.@Nullable Message message;

  /** Null unless the Hello has a {@code socketId}. */
  private GatewayShard.@Nullable SocketKey socketKey;

  private boolean isStandby;
  private boolean isText;
  private @Nullable ClientFrame nextFrame;
  private @Nullable ByteReader laterFrames;
  private boolean isAuthorizing;
  private boolean hasSession;
  private boolean hasForwardedCall;
  private boolean hasFailed;
  private boolean hasPinged;
  private long blockedMillis;
  private boolean hasCloseFrame;
  private long helloWaitMillis;
  private long closingMillis;

  WebSocketHandler(
      ClientConnection connection,
      GatewayShard shard,
      ObjectRequest request,
      boolean isFramed,
      int maxMessageBytes,
      SocketAdmission.Decision decision) {
    this.decision = decision;
    objectId = request.objectId();
    this.connection = connection;
    this.shard = shard;
    this.isFramed = isFramed;
    isAuthorizing = !isFramed;
    reader = new WebSocketReader(connection.message, maxMessageBytes, this);
    bridge = new SessionBridge(connection, shard, connection::resumeInput);
    writer = bridge.getOutput();
    authorization = new SocketAuthorization(connection, request, this::fail, this::resumeFirstCall);
  }

  void handleHandshakeWritten(int attemptNumber) {
    writer.handleHandshakeWritten();
    // Neither waits for the Hello, because the libraries allow its answer only three round trips.
    if (decision == SocketAdmission.Decision.DELAY) {
      delayClient(attemptNumber);
    } else if (decision == SocketAdmission.Decision.HOLD) {
      writer.sendFrameWithoutSession(new ServerFrame.Pong(0));
    }
  }

  private void delayClient(int attemptNumber) {
    connection.context.events.recordEvent("socket_delayed_at_start");
    fail(connection.context.admission.createDelayError(attemptNumber));
  }

  void enableSplitFrames() {
    writer.enableSplitFrames();
  }

  @Override
  public void readInput(ByteBuf input) {
    do {
      forwardMessage();
    } while (message == null
        && readFrame(input, isEnding() ? Mode.DISCARD : Mode.READ_WITH_CREDIT));
  }

  private boolean readFrame(ByteBuf input, Mode mode) {
    if (mode == Mode.DISCARD) {
      connection.message.discardMessage();
    }
    try {
      return reader.readFrame(input, mode);
    } catch (RequestRejectedException e) {
      fail(e.getError());
      return true;
    }
  }

  @Override
  public boolean isBlocked() {
    return message != null;
  }

  @Override
  public boolean hasPartialInput() {
    return reader.isInsideMessage();
  }

  @Override
  public int getUnreservedBytes() {
    return message == null ? 0 : message.getUnreservedBytes();
  }

  @Override
  public void handlePing(byte[] payload) {
    if (!isEnding()) {
      writer.sendPong(payload);
    }
  }

  @Override
  public void handleClose(int statusCode, String reason) {
    forwardCloseFrame(statusCode < 0 ? CloseFrames.NO_STATUS : statusCode, reason);
    writer.answerClose(statusCode < 0 ? CloseCodes.NORMAL : statusCode);
  }

  @Override
  public void handleMessage(MessageBuffer.Message received, boolean isTextMessage) {
    connection.markInputComplete();
    message = received;
    isText = isTextMessage;
    if (isFramed && isText) {
      failProtocol("tenure.v1 messages must be binary");
    } else if (isFramed) {
      validateFrames(received.bytes());
    }
  }

  /** Tells a script how its client has ended the socket. */
  private void forwardCloseFrame(int statusCode, String reason) {
    if (connection.context.script != null && !isFramed && !hasFailed && !hasCloseFrame) {
      hasCloseFrame = true;
      bridge.forwardPlainMessage(CloseFrames.encode(statusCode, reason));
    }
  }

  /** Keeps the first frame, which is usually the only one. */
  private void validateFrames(byte[] payload) {
    var frames = new ByteReader(payload);
    try {
      while (frames.hasRemaining() && !hasFailed) {
        ClientFrame frame = ClientFrameCodec.readFrame(frames);
        HostError violation = ClientFrameValidator.findViolation(frame);
        if (violation != null) {
          fail(violation);
        } else if (nextFrame == null) {
          nextFrame = frame;
          laterFrames =
              frames.hasRemaining()
                  ? new ByteReader(payload, frames.getIndex(), frames.getRemaining())
                  : null;
        }
      }
    } catch (MalformedDataException e) {
      failProtocol("malformed frame: " + e.getMessage());
    }
  }

  /** Forwards the waiting message as far as the session takes it. */
  private void forwardMessage() {
    while (message != null && !isEnding() && !isAwaitingAccessRule() && bridge.hasCapacity()) {
      if (!isFramed) {
        bridge.forwardPlainMessage(new PlainMessage(message.bytes(), isText));
      } else if (nextFrame != null) {
        handleFrame(nextFrame);
      }
      if (laterFrames != null && laterFrames.hasRemaining()) {
        nextFrame = ClientFrameCodec.readFrame(laterFrames);
      } else {
        releaseMessage();
      }
    }
    if (isEnding()) {
      releaseMessage();
    }
  }

  /**
   * The first call waits for earlier Refreshes, because a standby's Hello may have an older token
   * than the socket that it replaces.
   */
  private boolean isAwaitingAccessRule() {
    if (isHelloHeld()) {
      return !(absorbsPings() && nextFrame instanceof ClientFrame.Ping);
    }
    return isAuthorizing || (!hasForwardedCall && authorization.isChecking() && isCall(nextFrame));
  }

  private static boolean isCall(@Nullable ClientFrame frame) {
    return frame instanceof ClientFrame.Send || frame instanceof ClientFrame.Query;
  }

  private void resumeFirstCall() {
    if (!hasForwardedCall && isCall(nextFrame)) {
      connection.resumeInput();
    }
  }

  private void releaseMessage() {
    if (message != null) {
      message.release();
    }
    message = null;
    nextFrame = null;
    laterFrames = null;
  }

  private boolean isEnding() {
    return hasFailed || writer.isClosing();
  }

  private void handleFrame(ClientFrame frame) {
    if (hold != null && hold.absorbsPings() && frame instanceof ClientFrame.Ping ping) {
      hold.recordPing(ping);
      bridge.countMessage();
      if (ping.hasWaitingCalls()) {
        announceWaitingCalls();
      }
    } else if (hasSession) {
      if (frame instanceof ClientFrame.Refresh refresh) {
        handleRefresh(refresh);
      } else {
        if (isStandby && frame instanceof ClientFrame.Activate) {
          markActive();
        }
        hasForwardedCall |= isCall(frame);
        bridge.forwardFrame(frame);
      }
    } else if (frame instanceof ClientFrame.Hello hello) {
      handleHello(hello);
    } else {
      failProtocol("the first frame must be Hello, got " + frame.getClass().getSimpleName());
    }
  }

  /** A standby carries the Refresh of a socket whose own copy waits behind an upload. */
  private void handleRefresh(ClientFrame.Refresh refresh) {
    authorization.handleRefresh(refresh, bridge::forwardPrincipal);
    WebSocketHandler active =
        isStandby && refresh.number() > 0 ? shard.activeSockets.get(socketKey) : null;
    if (active != null && !active.isEnding()) {
      active.handleRefresh(refresh);
    }
  }

  private void markActive() {
    isStandby = false;
    if (socketKey != null) {
      shard.activeSockets.put(socketKey, this);
    }
  }

  private void handleHello(ClientFrame.Hello hello) {
    SocketAdmission admission = connection.context.admission;
    if (decision == SocketAdmission.Decision.HOLD && admission.isMisplacedHedge(objectId, hello)) {
      delayClient(SocketAdmission.MAX_DELAY_FACTOR);
      return;
    }
    try {
      HeadMemory.reserveMirrors(connection.context.memory, connection.channel, hello.mirrors());
    } catch (RequestRejectedException e) {
      fail(e.getError());
      return;
    }
    if (decision == SocketAdmission.Decision.HOLD) {
      connection.context.events.recordEvent("socket_held_at_start");
      admission.recordHeldSocket(objectId, hello);
      hold = new SocketHold(writer, hello, admission.isServing());
      schedulePong(hold);
    }
    if (isHelloHeld()) {
      shard.heldSockets.add(this);
    } else {
      authorizeHello(hello, this::fail);
    }
  }

  private boolean isHelloHeld() {
    return hold != null && hold.hasWaitingHello();
  }

  private boolean absorbsPings() {
    return hold != null && hold.absorbsPings();
  }

  boolean hasWaitingCalls() {
    return hold != null && hold.hasWaitingCalls();
  }

  private void announceWaitingCalls() {
    if (hasSession && hasWaitingCalls()) {
      bridge.forwardFrame(new ClientFrame.Ping(0, true));
    }
  }

  void releaseHello() {
    ClientFrame.Hello hello = hold == null ? null : hold.takeHello();
    if (hello != null && !isEnding() && connection.channel.isActive()) {
      authorizeHello(hello, this::rejectHeldHello);
    }
  }

  /**
   * The token may have expired during the hold, while its Refresh waited behind the Hello. After
   * {@code unauthorized} a client would erase its stored mirrors, or close.
   */
  private void rejectHeldHello(HostError error) {
    fail(
        error.hasCode(ErrorCode.UNAUTHORIZED)
            ? HostError.of(
                ErrorCode.TOKEN_EXPIRED,
                "the token may have expired while the node was starting: " + error.message())
            : error);
  }

  /** A sweep would be too late, because it takes several iterations of a busy shard. */
  private void schedulePong(SocketHold current) {
    shard.loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(SocketHold.PONG_INTERVAL_MILLIS),
        () -> continueHold(current));
  }

  private void continueHold(SocketHold current) {
    SocketAdmission admission = connection.context.admission;
    if (current.isEnded() || isEnding()) {
      hold = null;
    } else if (admission.isHolding() || (isHelloHeld() && admission.isServing())) {
      admission.recordWaitingSocket();
      current.sendPong();
      schedulePong(current);
    } else if (isHelloHeld()) {
      fail(admission.createRefusal());
    } else {
      // It draws the next Ping, which gets its own Pong.
      current.sendPong();
      hold = null;
    }
  }

  private void authorizeHello(ClientFrame.Hello hello, Consumer<HostError> onRejected) {
    isAuthorizing = true;
    authorization.authorize(
        hello.token(),
        Authorizer.Purpose.NEW_SOCKET,
        principal -> openSession(principal, hello),
        onRejected);
  }

  void openSession(Principal principal, ClientFrame.@Nullable Hello hello) {
    if (isEnding() || !connection.channel.isActive()) {
      return;
    }
    hasSession = true;
    isAuthorizing = false;
    SessionRequest request = authorization.createSessionRequest(principal, hello);
    if (hello != null) {
      if (hello.socketId() != 0) {
        socketKey =
            new GatewayShard.SocketKey(
                request.objectId(), principal.name(), hello.clientId(), hello.socketId());
      }
      isStandby = hello.isStandby();
      if (!isStandby) {
        markActive();
      }
    }
    bridge.openSession(request);
    announceWaitingCalls();
    authorization.setPrincipal(principal);
    connection.resumeInput();
  }

  /** Ends a plain socket that has no session. */
  void sendAndClose(List<String> texts, int statusCode, String reason) {
    for (String text : texts) {
      writer.queueFrame(EncodedFrame.wrapPlain(new PlainMessage(Codec.STRING.encode(text), true)));
    }
    writer.close(statusCode, reason);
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
    } else {
      if (isFramed) {
        writer.queueFrame(EncodedFrame.encode(new ServerFrame.Close(error)));
      }
      writer.close(CloseCodes.getStatusCode(error), CloseCodes.getReason(error));
    }
    // Releases the input, and reads on until the client's Close frame.
    connection.resumeInput();
  }

  @Override
  public void checkTimeouts(long elapsedMillis, long idleMillis) {
    if (writer.isClosing()) {
      // The client has time to answer once the Close frame has left.
      closingMillis += connection.getUnwrittenBytes() == 0 ? elapsedMillis : 0;
    } else if (!hasSession && !isAuthorizing && !isHelloHeld()) {
      // The Hello may share its message with a large Send.
      helloWaitMillis += connection.hasIncompleteInput() ? 0 : elapsedMillis;
      long timeoutMillis = connection.context.config.requestReadTimeout().toMillis();
      if (helloWaitMillis > timeoutMillis) {
        fail(ClientConnection.createTimeoutError("a Hello", timeoutMillis));
      }
    } else if (!isHelloHeld() && (isAwaitingAccessRule() || bridge.isSessionWindowFull())) {
      reportLiveness();
    }
    // The idle time stands still while the input is not read, but that of a proxy does not.
    blockedMillis = isBlocked() ? blockedMillis + elapsedMillis : 0;
    boolean isPingDue =
        blockedMillis > BLOCKED_PING_INTERVAL_MILLIS
            || (idleMillis > PING_AFTER_MILLIS && !hasPinged);
    if (isPingDue && !writer.isClosing()) {
      blockedMillis = 0;
      writer.sendPing();
    }
    hasPinged = idleMillis > PING_AFTER_MILLIS;
    if (closingMillis > CLOSE_TIMEOUT_MILLIS || idleMillis > IDLE_TIMEOUT_MILLIS) {
      connection.close();
    }
  }

  @Override
  public void reportLiveness() {
    if (!isFramed || isEnding()) {
      return;
    }
    if (hasSession) {
      bridge.forwardFrame(new ClientFrame.Ping(0));
    } else {
      writer.sendFrameWithoutSession(new ServerFrame.Pong(0));
    }
  }

  @Override
  public void shutDown() {
    fail(HostError.of(ErrorCode.SHUTTING_DOWN, "the node is shutting down; reconnect to another"));
  }

  @Override
  public void handleClosed(ByteBuf input) {
    authorization.cancel();
    // A plain client cannot know that its last messages had not been forwarded when it closed.
    do {
      if (message != null && !isFramed) {
        bridge.forwardPlainMessage(new PlainMessage(message.bytes(), isText));
      }
      releaseMessage();
    } while (!isFramed && !hasFailed && readFrame(input, Mode.READ_WITHOUT_CREDIT));
    forwardCloseFrame(CloseFrames.ABNORMAL, "");
    shard.activeSockets.remove(socketKey, this);
    shard.heldSockets.remove(this);
    bridge.reportClosed();
  }
}
