package dev.tenure.client.transport;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.protocol.SessionTransport;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ClientSession} over WebSockets. It batches the frames of one event loop iteration
 * into one message.
 *
 * <p>Thread: the event loop, whose transport must suit the options' link factory.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks check whether they still apply.
public final class SessionDriver {
  /** What {@link SessionListener#onDisconnected} gets after {@link #reconnect}. */
  public static final String RECONNECT_REASON = "a reconnect was requested";

  /** Below the margin of a message over the largest payload, so that any frame may follow. */
  private static final int BATCH_BYTES = 60 * 1024;

  private static final ThreadLocal<ByteWriter> BATCH_WRITER =
      ThreadLocal.withInitial(ByteWriter::new);

  private final EventLoop eventLoop;
  private final TransportOptions options;
  private final ClientEnvironment environment;
  private final ClientSession session;
  private final Connector connector;
  private final Runnable flushTask = this::flush;
  private @Nullable PositionChecker positionChecker;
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
    this.environment = options.environment();
    this.session = new ClientSession(new Transport(), listener, retainsValues);
    this.connector = new Connector(eventLoop, options, requestTarget, session, this::requestFlush);
  }

  public ClientSession getSession() {
    return session;
  }

  /** Returns the node of the current socket, or null if there is none. */
  public @Nullable URI findNodeUrl() {
    FrameSocket socket = connector.getPrimary();
    return socket == null ? null : socket.getNodeUrl();
  }

  public void start() {
    if (!stopped) {
      connector.openSocket();
    }
  }

  /** Closes the socket, and opens another after the delay. Pending calls are resent. */
  public void reconnect(long delayMillis) {
    if (connector.getPrimary() != null) {
      connector.reconnect(delayMillis);
      session.handleDisconnected(RECONNECT_REASON);
    }
  }

  /** Does nothing while disconnected. */
  public void sendRefresh(String token) {
    connector.sendRefresh(token);
  }

  /**
   * Asks the object whether {@code position} is in its history, and passes null or the reason why
   * not to {@code onChecked}. Does nothing during another check, or once the session has ended.
   */
  public void checkPositionIfIdle(Position position, Consumer<@Nullable HostError> onChecked) {
    if (positionChecker == null && !stopped) {
      positionChecker =
          new PositionChecker(
              eventLoop,
              options,
              connector,
              position,
              error -> {
                positionChecker = null;
                onChecked.accept(error);
              });
      positionChecker.startAttempt();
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
    FrameSocket socket = connector.getPrimary();
    if (socket == null) {
      return;
    }
    ByteWriter writer = BATCH_WRITER.get();
    boolean drained = false;
    while (!drained && socket.isWritable()) {
      writer.truncate(0);
      while (!drained && writer.size() < BATCH_BYTES) {
        ClientFrame frame = session.pollFrame();
        if (frame == null) {
          drained = true;
        } else if (frame instanceof ClientFrame.Ping(_, boolean hasWaitingCalls)) {
          ClientFrameCodec.writeFrame(
              writer, new ClientFrame.Ping(socket.getTimestampMillis(), hasWaitingCalls));
        } else {
          ClientFrameCodec.writeFrame(writer, frame);
        }
      }
      if (writer.size() > 0) {
        socket.writeMessage(writer);
      }
    }
    if (session.getPendingCallCount() > 0) {
      socket.recordCallSent();
      connector.announceCallsOnHedge();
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
      return environment.getWallMillis();
    }

    @Override
    public String createClientId() {
      return environment.createClientId();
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
      connector.reconnect(minimumDelayMillis);
    }

    @Override
    public void disconnect() {
      stopped = true;
      connector.closeSockets();
      if (positionChecker != null) {
        positionChecker.cancel();
      }
    }
  }
}
