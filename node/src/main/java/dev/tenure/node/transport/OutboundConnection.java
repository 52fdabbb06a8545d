package dev.tenure.node.transport;

import dev.tenure.core.model.Address;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.node.loop.CoreLoop;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The send queue and connection for one lane to one peer. Frames of one loop iteration leave in one
 * write.
 *
 * <p>Invariant: at most one connection or attempt exists, and every dropped frame is followed by a
 * call of {@code onLoss}.
 *
 * <p>Thread: the loop. Only {@code unwrittenBytes} is shared with the channel's thread.
 */
final class OutboundConnection {
  static final long MAX_QUEUED_BYTES = 2L * PeerNetwork.MAX_FRAME_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(OutboundConnection.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The heap that a queued frame takes beyond its content. */
  private static final int FRAME_OVERHEAD_BYTES = 24;

  private final Key key;
  private final CoreLoop loop;

  private final Owner owner;
  private final Runnable flushTask = this::flushFrames;
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private List<byte[]> pendingFrames = new ArrayList<>();
  private long pendingBytes;
  private @Nullable Channel channel;
  private boolean lossReportPending;

  record Key(Address address, Lane lane) {}

  interface Owner {
    void connect(Key key, Consumer<PeerConnector.Result> callback);

    void handleLoss(Key key);

    /** The link has no connection and no frames, and is not used again. */
    void removeLink(Key key);
  }

  OutboundConnection(Key key, CoreLoop loop, Owner owner) {
    this.key = key;
    this.loop = loop;

    this.owner = owner;
  }

  void connect() {
    owner.connect(
        key,
        result -> {
          switch (result) {
            case PeerConnector.Connected(Channel connected) -> {
              PeerChannels.addFrameHandler(
                  connected, (_, _) -> PeerChannels.abortChannel(connected));
              loop.execute(() -> handleConnected(connected));
            }
            case PeerConnector.Failed failure -> loop.execute(() -> handleFailure(failure));
          }
        });
  }

  /** Returns false if the frame was dropped because the queue is full. */
  boolean enqueueFrame(byte[] frame) {
    if (getQueuedBytes() + frame.length > MAX_QUEUED_BYTES) {
      reportOverflow();
      return false;
    }
    if (pendingFrames.isEmpty() && channel != null) {
      loop.deferFlush(flushTask);
    }
    pendingFrames.add(frame);
    pendingBytes += frame.length + FRAME_OVERHEAD_BYTES;
    return true;
  }

  long getQueuedBytes() {
    return pendingBytes + unwrittenBytes.get();
  }

  private void reportOverflow() {
    if (!lossReportPending) {
      lossReportPending = true;
      // A delay, so that a sender that resends on each report cannot keep the loop busy.
      loop.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            lossReportPending = false;
            owner.handleLoss(key);
          });
    }
  }

  private void flushFrames() {
    if (channel == null || pendingFrames.isEmpty()) {
      return;
    }
    var batch = new FrameCodec.Batch(pendingFrames);
    long batchBytes = pendingBytes;
    clearPendingFrames();
    unwrittenBytes.addAndGet(batchBytes);
    Channel target = channel;
    var _ =
        target
            .writeAndFlush(batch)
            .addListener(
                write -> {
                  unwrittenBytes.addAndGet(-batchBytes);
                  if (!write.isSuccess()) {
                    PeerChannels.abortChannel(target);
                  }
                });
  }

  private void clearPendingFrames() {
    pendingFrames = new ArrayList<>();
    pendingBytes = 0;
  }

  private void handleConnected(Channel connected) {
    channel = connected;
    var _ = connected.closeFuture().addListener(_ -> loop.execute(this::handleClosed));
    flushFrames();
  }

  private void handleClosed() {
    channel = null;
    clearPendingFrames();
    owner.removeLink(key);
    owner.handleLoss(key);
  }

  private void handleFailure(PeerConnector.Failed failure) {
    LOG.debug("Cannot connect to {} for {}: {}", key.address(), key.lane(), failure.reason());
    clearPendingFrames();
    loop.schedule(
        RETRY_DELAY_NANOS,
        () -> {
          if (pendingFrames.isEmpty()) {
            owner.removeLink(key);
          } else {
            connect();
          }
        });
    owner.handleLoss(key);
  }
}
