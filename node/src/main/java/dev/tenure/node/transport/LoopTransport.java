package dev.tenure.node.transport;

import dev.tenure.core.model.Address;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.node.loop.CoreLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The peer connections of one loop. The loop serves the interactive lane's sockets itself, which
 * saves two thread wake-ups per hop.
 *
 * <p>Thread: that loop, except where a method says otherwise.
 */
public final class LoopTransport implements FrameTransport {
  /** The counters of one transport, or their sum. Heartbeats are not included. */
  public record Status(
      int connectionCount,
      long queuedBytes,
      long sentByteTotal,
      long receivedByteTotal,
      long droppedFrameTotal) {
    public Status add(Status other) {
      return new Status(
          connectionCount + other.connectionCount,
          queuedBytes + other.queuedBytes,
          sentByteTotal + other.sentByteTotal,
          receivedByteTotal + other.receivedByteTotal,
          droppedFrameTotal + other.droppedFrameTotal);
    }
  }

  private final int loopIndex;
  private final CoreLoop loop;
  private final EventLoopGroup bulkThreads;
  private final Supplier<PeerConnector> connector;
  private final Map<OutboundConnection.Key, OutboundConnection> outboundLinks = new HashMap<>();
  private volatile @Nullable InboundConnections inbound;
  private @Nullable Receiver receiver;
  private long sentByteTotal;
  private long droppedFrameTotal;

  private final OutboundConnection.Owner linkOwner =
      new OutboundConnection.Owner() {
        @Override
        public void connect(OutboundConnection.Key key, Consumer<PeerConnector.Result> callback) {
          connector
              .get()
              .connect(
                  loopIndex,
                  key.address(),
                  Purpose.fromLane(key.lane()),
                  selectEventLoop(key.lane()),
                  callback);
        }

        @Override
        public void handleLoss(OutboundConnection.Key key) {
          Objects.requireNonNull(receiver).handleConnectionLost(key.address().peer(), key.lane());
        }

        @Override
        public void removeLink(OutboundConnection.Key key) {
          outboundLinks.remove(key);
        }
      };

  LoopTransport(
      int loopIndex, CoreLoop loop, EventLoopGroup bulkThreads, Supplier<PeerConnector> connector) {
    this.loopIndex = loopIndex;
    this.loop = loop;
    this.bulkThreads = bulkThreads;
    this.connector = connector;
  }

  @Override
  public void setReceiver(Receiver newReceiver) {
    receiver = newReceiver;
    inbound = new InboundConnections(loop, newReceiver);
  }

  @Override
  public void send(Address target, Lane lane, byte[] frame) {
    if (frame.length > PeerNetwork.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame is too large: length=%d, lane=%s, target=%s"
              .formatted(frame.length, lane, target));
    }
    var key = new OutboundConnection.Key(target, lane);
    OutboundConnection link = outboundLinks.get(key);
    if (link == null) {
      link = new OutboundConnection(key, loop, linkOwner);
      outboundLinks.put(key, link);
      link.connect();
    }
    if (link.enqueueFrame(frame)) {
      sentByteTotal += frame.length;
    } else {
      droppedFrameTotal++;
    }
  }

  public Status getStatus() {
    InboundConnections current = inbound;
    return new Status(
        outboundLinks.size() + (current == null ? 0 : current.getLinkCount()),
        outboundLinks.values().stream().mapToLong(OutboundConnection::getQueuedBytes).sum(),
        sentByteTotal,
        current == null ? 0 : current.getReceivedByteTotal(),
        droppedFrameTotal);
  }

  /** Any thread may call it. */
  EventLoop selectEventLoop(Lane lane) {
    return lane == Lane.INTERACTIVE ? loop.getEventLoop() : bulkThreads.next();
  }

  /** Any thread may call it. */
  InboundConnections getInbound() {
    return Objects.requireNonNull(inbound, "setReceiver was not called");
  }
}
