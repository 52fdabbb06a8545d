package dev.tenure.client.transport;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket to one node: it decodes frames, measures round trips and detects silence.
 *
 * <p>Invariant: the listener gets no event after {@link Listener#onLost} or {@link #close}.
 *
 * <p>Thread: the event loop.
 */
final class FrameSocket implements Link.Handler, SilenceDetector.Handler {
  private static final int LARGE_MESSAGE_BYTES = 8 * 1024;
  private static final ThreadLocal<byte[]> RECEIVE_BUFFER =
      ThreadLocal.withInitial(() -> new byte[256 * 1024]);

  interface Listener {
    boolean isAwaitingAnswer(FrameSocket socket);

    /** See {@link SilenceDetector.Handler#getStallShare}. */
    default double getStallShare(FrameSocket socket) {
      return Double.POSITIVE_INFINITY;
    }

    /** The socket needs its Hello before this method returns. */
    void onOpened(FrameSocket socket);

    void onFrame(FrameSocket socket, ServerFrame frame);

    void onMalformedFrame(String description);

    void onWritable();

    /** {@link FrameSocket#isSuspected} has changed. */
    void onSuspicionChanged(FrameSocket socket);

    /** {@code httpStatus} is that of a refused upgrade, or 0. */
    void onLost(FrameSocket socket, String reason, int httpStatus);
  }

  private final EventLoop eventLoop;
  private final TransportOptions options;
  private Destination destination;
  private final RoundTripEstimate roundTrip;
  private Listener listener;
  private final URI socketUri;
  private final SilenceDetector silenceDetector;
  private final long startNanos;
  private @Nullable Link link;
  private long socketId;
  private boolean isOpen;
  private boolean isActivated;
  private boolean hasSentHello;
  private boolean hasAnnouncedCalls;

  /** The id of the Ping behind the last upload, until its Pong; otherwise 0. */
  private long uploadPingId;

  FrameSocket(
      EventLoop eventLoop,
      TransportOptions options,
      Destination destination,
      String requestTarget,
      RoundTripEstimate roundTrip,
      Listener listener) {
    this.eventLoop = eventLoop;
    this.options = options;
    this.startNanos = options.environment().getMonotonicNanos();
    this.destination = destination;
    this.roundTrip = roundTrip;
    this.listener = listener;
    socketUri = ObjectUris.buildWebSocketUri(destination.url(), requestTarget);
    silenceDetector = new SilenceDetector(eventLoop, options, roundTrip, this);
  }

  void connect(boolean isMove) {
    silenceDetector.start();
    var offers = new StringJoiner(", ").add(ClientFrame.SUBPROTOCOL);
    if (isMove) {
      offers.add(ClientFrame.MOVE_OFFER);
    }
    destination.listOffers().forEach(offers::add);
    link = options.linkFactory().openLink(eventLoop, socketUri, offers.toString(), this);
  }

  void markNodeStarting() {
    silenceDetector.markNodeStarting();
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  URI getNodeUrl() {
    return destination.url();
  }

  Destination getDestination() {
    return destination;
  }

  /** Records which node a load balancer has chosen. */
  void setNodeName(String name) {
    destination = destination.withNodeName(name);
  }

  /** See {@link SilenceDetector#probeNow}. */
  void probeNow() {
    silenceDetector.probeNow();
  }

  /** Returns the id in this socket's Hello. */
  long getSocketId() {
    return socketId;
  }

  boolean isUploading() {
    return uploadPingId > 0;
  }

  boolean isOpen() {
    return isOpen;
  }

  boolean isWritable() {
    return link != null && link.isWritable();
  }

  boolean isSuspected() {
    return silenceDetector.isSuspected();
  }

  /** Whether the socket is suspected although its node answers Pings. */
  boolean isOnlyStalled() {
    return silenceDetector.isOnlyStalled();
  }

  void dismissStall() {
    silenceDetector.dismissStall();
    listener.onSuspicionChanged(this);
  }

  void writeMessage(ByteWriter frames) {
    boolean isLarge = frames.size() >= LARGE_MESSAGE_BYTES;
    if (isLarge && hasSentHello) {
      // The upload counts as a transfer only once the node has answered, at the latest this Ping.
      sendPing();
    }
    hasSentHello = true;
    Objects.requireNonNull(link).writeMessage(frames.getBuffer(), frames.size());
    if (isLarge) {
      beginUpload();
    }
  }

  /** Makes {@link #isUploading} true until the node has read all messages written so far. */
  void beginUpload() {
    // The Pong for an earlier upload of the same millisecond must not end this one.
    uploadPingId = Math.max(getTimestampMillis(), uploadPingId) + 1;
    sendWithPing(new ByteWriter(), uploadPingId);
  }

  /** Sends {@code hello} with a Ping, which measures the first round trip. */
  void sendHello(ClientFrame.Hello hello) {
    socketId = hello.socketId();
    var frames = new ByteWriter();
    ClientFrameCodec.writeFrame(frames, hello);
    sendWithPing(frames, getTimestampMillis());
  }

  /** Answers Ready, which is repeated if the owner changes before the Welcome. */
  void activateStandby(long connectionId) {
    if (!isActivated) {
      isActivated = true;
      var frames = new ByteWriter();
      ClientFrameCodec.writeFrame(frames, new ClientFrame.Activate(connectionId));
      writeMessage(frames);
    }
  }

  /**
   * Tells the node that calls wait for the Welcome, so that a failover serves this object early.
   */
  void announceWaitingCalls() {
    if (!hasAnnouncedCalls) {
      hasAnnouncedCalls = true;
      var frames = new ByteWriter();
      ClientFrameCodec.writeFrame(frames, new ClientFrame.Ping(getTimestampMillis(), true));
      writeMessage(frames);
    }
  }

  void recordCallSent() {
    silenceDetector.recordCallSent();
  }

  void close() {
    isOpen = false;
    silenceDetector.stop();
    Objects.requireNonNull(link).close();
  }

  @Override
  public boolean isAwaitingAnswer() {
    return listener.isAwaitingAnswer(this);
  }

  @Override
  public double getStallShare() {
    return listener.getStallShare(this);
  }

  @Override
  public void sendPing() {
    if (isOpen) {
      sendWithPing(new ByteWriter(), getTimestampMillis());
    }
  }

  @Override
  public void onSuspected() {
    listener.onSuspicionChanged(this);
  }

  @Override
  public void onTimeout() {
    roundTrip.backOff();
    onLost("the node sent nothing within the silence timeout", Link.NO_STATUS);
  }

  @Override
  public void onOpened() {
    isOpen = true;
    listener.onOpened(this);
  }

  @Override
  public void onBytesReceived() {
    boolean wasSuspected = isSuspected();
    silenceDetector.recordBytesReceived();
    // Until a frame follows, these bytes are part of a large message.
    silenceDetector.setTransferring(isOpen);
    if (wasSuspected && !isSuspected()) {
      listener.onSuspicionChanged(this);
    }
  }

  @Override
  public void onMessage(ByteBuf message) {
    int length = message.readableBytes();
    byte[] buffer = RECEIVE_BUFFER.get();
    int offset = 0;
    if (message.hasArray()) {
      buffer = message.array();
      offset = message.arrayOffset() + message.readerIndex();
    } else if (length <= buffer.length) {
      message.readBytes(buffer, 0, length);
    } else {
      buffer = ByteBufUtil.getBytes(message);
    }
    silenceDetector.setTransferring(uploadPingId > 0);
    for (var reader = new ByteReader(buffer, offset, length); reader.hasRemaining() && isOpen; ) {
      ServerFrame frame;
      try {
        frame = ServerFrameCodec.readKnownFrame(reader);
      } catch (MalformedDataException e) {
        listener.onMalformedFrame("malformed frame: " + e.getMessage());
        return;
      }
      if (frame instanceof ServerFrame.Window window) {
        silenceDetector.setNodeOverloaded(window.intervalMillis() > 0);
      }
      silenceDetector.setPingsDeferred(frame instanceof ServerFrame.Pong(long id) && id == 0);
      if (frame instanceof ServerFrame.Pong(long id)) {
        handlePong(id);
      } else if (frame != null) {
        recordProgress();
        listener.onFrame(this, frame);
      }
    }
  }

  private void recordProgress() {
    boolean wasSuspected = isSuspected();
    silenceDetector.recordProgress();
    if (wasSuspected) {
      listener.onSuspicionChanged(this);
    }
  }

  @Override
  public void onWritable() {
    listener.onWritable();
  }

  @Override
  public void onLost(String reason, int httpStatus) {
    close();
    listener.onLost(this, reason, httpStatus);
  }

  private void sendWithPing(ByteWriter frames, long pingId) {
    ClientFrameCodec.writeFrame(frames, new ClientFrame.Ping(pingId));
    writeMessage(frames);
  }

  /** The id 0 says that the node has not read all input yet. Any other is a Ping's timestamp. */
  private void handlePong(long id) {
    if (id > 0 && uploadPingId == 0) {
      roundTrip.addSample(getTimestampMillis() - id);
    } else if (id >= uploadPingId) {
      uploadPingId = 0;
    }
    silenceDetector.setTransferring(id == 0 || uploadPingId > 0);
  }

  /** Returns the id for a Ping, from whose Pong the round trip is measured. */
  long getTimestampMillis() {
    return 1
        + TimeUnit.NANOSECONDS.toMillis(options.environment().getMonotonicNanos() - startNanos);
  }
}
