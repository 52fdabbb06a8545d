package dev.tenure.client.transport;

import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.protocol.SessionTransport;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ClientSession} over WebSockets. It batches the frames of one event loop iteration
 * into one message, and reconnects to the next node with jittered exponential backoff.
 *
 * <p>Invariant: at most one socket delivers frames to the session.
 *
 * <p>Thread: the event loop, which must use Netty's NIO transport.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks check whether they still apply.
public final class SessionDriver {
  /** What {@link SessionListener#onDisconnected} gets after {@link #reconnect}. */
  public static final String RECONNECT_REASON = "a reconnect was requested";

  /** Below the margin of a message over the largest payload, so that any frame may follow. */
  private static final int BATCH_BYTES = 60 * 1024;

  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final ThreadLocal<ByteWriter> BATCH_WRITER =
      ThreadLocal.withInitial(ByteWriter::new);
  private static final ThreadLocal<byte[]> RECEIVE_BUFFER =
      ThreadLocal.withInitial(() -> new byte[256 * 1024]);
  private static final Map<Integer, ErrorCode> PERMANENT_UPGRADE_ERRORS =
      Map.of(
          400, ErrorCode.BAD_REQUEST,
          401, ErrorCode.UNAUTHORIZED,
          403, ErrorCode.FORBIDDEN,
          404, ErrorCode.NOT_FOUND,
          413, ErrorCode.TOO_LARGE,
          414, ErrorCode.TOO_LARGE);

  private final EventLoop eventLoop;
  private final TransportOptions options;
  private final String requestTarget;
  private final NodeSelector nodeSelector;
  private final ClientSession session;
  private final SilenceDetector silenceDetector;
  private final Runnable flushTask = this::flush;
  private @Nullable WebSocketLink link;
  private int failedAttemptCount;
  private boolean flushRequested;
  private boolean stopped;

  /**
   * Creates a driver that connects when {@link #start} is called.
   *
   * @param requestTarget the encoded path and query, starting with {@link ObjectUris#buildPath}
   * @param retainsValues whether mirrors hold their entries
   */
  public SessionDriver(
      EventLoop eventLoop,
      TransportOptions options,
      String requestTarget,
      SessionListener listener,
      boolean retainsValues) {
    this.eventLoop = eventLoop;
    this.options = options;
    this.nodeSelector = new NodeSelector(options);
    this.requestTarget = requestTarget;
    ClientSession newSession = new ClientSession(new Transport(), listener, retainsValues);
    this.session = newSession;
    this.silenceDetector =
        new SilenceDetector(
            eventLoop,
            options.silenceTimeout().toMillis(),
            () -> newSession.getPendingCallCount() > 0 || !newSession.isAttached(),
            () -> newSession.sendControlFrame(new ClientFrame.Ping(0)),
            () -> handleLoss("the node sent nothing within the silence timeout"));
  }

  public ClientSession getSession() {
    return session;
  }

  public void start() {
    if (stopped) {
      return;
    }
    URI nodeUrl = nodeSelector.selectNextUrl();
    var newLink =
        new WebSocketLink(ObjectUris.buildWebSocketUri(nodeUrl, requestTarget), new LinkHandler());
    link = newLink;
    silenceDetector.start();
    newLink.connect(eventLoop, options.sslContext());
  }

  /** Closes the socket, and opens another after the delay. Pending calls are resent. */
  public void reconnect(long delayMillis) {
    if (link != null) {
      scheduleReconnect(delayMillis);
      session.handleDisconnected(RECONNECT_REASON);
    }
  }

  /** Closes the socket and fails the pending calls. */
  public void close() {
    session.close(
        HostError.of(ErrorCode.SHUTTING_DOWN, "the connection was closed by its user")
            .withRetryAfterMillis(0));
  }

  private void flush() {
    flushRequested = false;
    ByteWriter writer = BATCH_WRITER.get();
    boolean drained = false;
    while (!drained && link != null && link.isWritable()) {
      writer.truncate(0);
      while (!drained && writer.size() < BATCH_BYTES) {
        ClientFrame frame = session.pollFrame();
        if (frame == null) {
          drained = true;
        } else {
          ClientFrameCodec.writeFrame(writer, frame);
        }
      }
      if (writer.size() > 0) {
        link.writeMessage(writer.getBuffer(), writer.size());
      }
    }
    if (session.getPendingCallCount() > 0) {
      silenceDetector.recordCallSent();
    }
  }

  private void deliverFrames(ByteReader reader) {
    WebSocketLink sourceLink = link;
    while (reader.hasRemaining() && sourceLink != null && sourceLink.equals(link)) {
      ServerFrame frame;
      try {
        frame = ServerFrameCodec.readKnownFrame(reader);
      } catch (MalformedDataException e) {
        session.handleProtocolViolation("malformed frame: " + e.getMessage());
        return;
      }
      if (frame instanceof ServerFrame.Welcome welcome
          && nodeSelector.planMove(welcome.ownerUrl())) {
        closeLink();
        session.handleDisconnected("moving to the owner " + welcome.ownerName());
        start();
        return;
      }
      if (frame instanceof ServerFrame.Confirm
          || frame instanceof ServerFrame.Answer
          || (frame instanceof ServerFrame.Synced && session.getPendingCallCount() == 0)) {
        silenceDetector.recordCallCompleted();
        failedAttemptCount = 0;
      }
      if (frame != null) {
        session.handleFrame(frame);
      }
    }
  }

  private void handleLoss(String reason) {
    scheduleReconnect(0);
    session.handleDisconnected(reason);
  }

  private void scheduleReconnect(long minimumDelayMillis) {
    closeLink();
    // The backoff grows once per round over all nodes, so a few dead ones add little delay.
    int roundCount = failedAttemptCount++ / options.nodeUrls().get().size();
    long backoffMillis =
        Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(roundCount, 16));
    long delayMillis = minimumDelayMillis + ThreadLocalRandom.current().nextLong(backoffMillis);
    eventLoop.schedule(this::start, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void closeLink() {
    silenceDetector.stop();
    if (link != null) {
      link.close();
      link = null;
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      eventLoop.execute(flushTask);
    }
  }

  private final class Transport implements SessionTransport {
    @Override
    public long getTimeMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public String createClientId() {
      // Every write's record contains the id: 22 characters instead of a UUID's 36.
      byte[] bytes = new ByteWriter(16).writeUuid(UUID.randomUUID()).toByteArray();
      return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    @Override
    public void requestFlush() {
      SessionDriver.this.requestFlush();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void reconnect(long minimumDelayMillis) {
      scheduleReconnect(minimumDelayMillis);
    }

    @Override
    public void disconnect() {
      stopped = true;
      closeLink();
    }
  }

  private final class LinkHandler implements WebSocketLink.Handler {
    @Override
    public void onOpened() {
      session.handleConnected(options.tokenSupplier().get());
    }

    @Override
    public void onBytesReceived() {
      silenceDetector.recordBytesReceived();
    }

    @Override
    public void onMessage(ByteBuf message) {
      int length = message.readableBytes();
      byte[] buffer = RECEIVE_BUFFER.get();
      if (length <= buffer.length) {
        message.readBytes(buffer, 0, length);
      } else {
        buffer = ByteBufUtil.getBytes(message);
      }
      deliverFrames(new ByteReader(buffer, 0, length));
    }

    @Override
    public void onWritable() {
      requestFlush();
    }

    @Override
    public void onLost(String reason, int httpStatus) {
      ErrorCode permanentError = PERMANENT_UPGRADE_ERRORS.get(httpStatus);
      if (permanentError == null || nodeSelector.isMoving()) {
        handleLoss(reason);
      } else {
        session.handleRefusal(HostError.of(permanentError, reason));
      }
    }
  }
}
