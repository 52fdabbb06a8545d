package dev.tenure.node.transport;

import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.node.common.OpenFileBudget;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.SocketTransport;
import dev.tenure.node.transport.AcceptHandshake.Decision;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PeerNetwork} port on TCP and mutual TLS. Each connection carries frames one way.
 *
 * <p>Thread: {@link #listen} and {@link #close} are called off the loop, and the rest on it. The
 * loop serves the interactive lane's sockets itself, which saves two thread wake-ups per hop. Bulk
 * transfers and heartbeats have their own threads.
 */
public final class TlsPeerNetwork implements PeerNetwork, AutoCloseable {
  private static final int BULK_THREAD_COUNT = 2;

  private final CoreLoop loop;
  private final ProcessCertificate certificate;
  private final EventLoopGroup bulkThreads =
      SocketTransport.createEventLoopGroup("tenure-peer-bulk", BULK_THREAD_COUNT);
  private final EventLoopGroup heartbeatThread =
      SocketTransport.createEventLoopGroup("tenure-peer-heartbeat", 1);
  private final Map<OutboundConnection.Key, OutboundConnection> outboundLinks = new HashMap<>();
  private final Connections connections = new Connections();
  private volatile @Nullable Receiver receiver;
  private @Nullable PeerConnector connector;
  private long sentByteTotal;
  private long droppedFrameTotal;

  /** The counters of the peer network. Heartbeats are not included. */
  public record Status(
      int connectionCount,
      long queuedBytes,
      long sentByteTotal,
      long receivedByteTotal,
      long droppedFrameTotal) {}

  private record Receiver(Listener listener, InboundConnections links, PeerWatches watches) {}

  public TlsPeerNetwork(CoreLoop loop, ProcessCertificate certificate) {
    this.loop = loop;
    this.certificate = certificate;
  }

  /** Binds the peer port, and returns its number. No peer is admitted until there is a listener. */
  public int listen(InetSocketAddress address) {
    var handshakePermits = new Semaphore(OpenFileBudget.readFromProcess().getHandshakeLimit());
    return SocketTransport.bindServer(
        new ServerBootstrap()
            .group(heartbeatThread)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (handshakePermits.tryAcquire()) {
                      channel
                          .pipeline()
                          .addLast(new AcceptHandshake(certificate, connections, handshakePermits));
                    } else {
                      PeerChannels.abortChannel(channel);
                    }
                  }
                }),
        address);
  }

  /** Sets the identity of outgoing connections, which is complete only once the port is bound. */
  public void setLocalPeer(Peer localPeer) {
    connector = new PeerConnector(certificate, localPeer);
  }

  @Override
  public void setListener(Listener listener) {
    var inbound = new InboundConnections(loop, listener);
    receiver =
        new Receiver(
            listener, inbound, new PeerWatches(loop, heartbeatThread.next(), inbound, listener));
  }

  @Override
  public void send(Peer peer, Lane lane, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame is too large: length=%d, lane=%s, peer=%s".formatted(frame.length, lane, peer));
    }
    var key = new OutboundConnection.Key(peer, lane);
    OutboundConnection link = outboundLinks.get(key);
    if (link == null) {
      EventLoop eventLoop = connections.selectEventLoop(Purpose.fromLane(lane));
      link = new OutboundConnection(key, loop, eventLoop, getConnector(), connections);
      outboundLinks.put(key, link);
      link.connect();
    }
    if (link.enqueueFrame(frame)) {
      sentByteTotal += frame.length;
    } else {
      droppedFrameTotal++;
    }
  }

  @Override
  public Watch watch(Peer peer) {
    return getReceiver().watches().addWatch(peer, getConnector());
  }

  public Status getStatus() {
    Receiver current = receiver;
    return new Status(
        outboundLinks.size() + (current == null ? 0 : current.links().getLinkCount()),
        outboundLinks.values().stream().mapToLong(OutboundConnection::getQueuedBytes).sum(),
        sentByteTotal,
        current == null ? 0 : current.links().getReceivedByteTotal(),
        droppedFrameTotal);
  }

  private Receiver getReceiver() {
    return Objects.requireNonNull(receiver, "setListener was not called");
  }

  private PeerConnector getConnector() {
    return Objects.requireNonNull(connector, "setLocalPeer was not called");
  }

  /** Closes the port and the connections of other threads. Close the loop first. */
  @Override
  public void close() {
    heartbeatThread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    bulkThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Connects the handshakes and the links to the listener. */
  private final class Connections implements AcceptHandshake.Target, OutboundConnection.Owner {
    @Override
    public EventLoop selectEventLoop(Purpose purpose) {
      return switch (purpose) {
        case INTERACTIVE -> loop.getEventLoop();
        case BULK -> bulkThreads.next();
        case HEARTBEAT -> heartbeatThread.next();
      };
    }

    @Override
    public void authorizeSender(Hello hello, Consumer<Decision> onDecision) {
      Receiver current = receiver;
      if (current == null) {
        onDecision.accept(Decision.NOT_STARTED);
      } else {
        loop.execute(
            () ->
                current
                    .listener()
                    .authorizePeer(
                        hello.sender(),
                        isPublished ->
                            onDecision.accept(
                                isPublished ? Decision.AUTHORIZED : Decision.UNPUBLISHED)));
      }
    }

    @Override
    public void adoptChannel(Channel channel, Hello hello, Purpose purpose) {
      if (purpose == Purpose.HEARTBEAT) {
        PeerChannels.addFrameHandler(
            channel,
            (_, _) -> {
              var _ = channel.writeAndFlush(PeerChannels.EMPTY_FRAME);
            });
      } else {
        getReceiver().links().adoptChannel(channel, hello, purpose.toLane());
      }
    }

    @Override
    public void handleLoss(OutboundConnection.Key key) {
      getReceiver().listener().handleConnectionLost(key.peer(), key.lane());
    }

    @Override
    public void removeLink(OutboundConnection.Key key) {
      outboundLinks.remove(key);
    }
  }
}
