package dev.tenure.node.transport;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.node.common.OpenFileBudget;
import dev.tenure.node.loop.ClosingOrder;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.SocketTransport;
import dev.tenure.node.transport.AcceptHandshake.Decision;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PeerNetwork} port on TCP and mutual TLS. Each connection carries frames one way.
 *
 * <p>Thread: {@link #listen} and {@link #close} are called off the loop, and the rest on the log's.
 * Bulk transfers and heartbeats have their own threads.
 */
public final class TlsPeerNetwork implements PeerNetwork, AutoCloseable {
  private static final int BULK_THREAD_COUNT = 2;

  private final CoreLoop loop;
  private final ProcessCertificate certificate;
  private final EventLoopGroup bulkThreads =
      SocketTransport.createEventLoopGroup("tenure-peer-bulk", BULK_THREAD_COUNT);
  private final EventLoopGroup heartbeatThread =
      SocketTransport.createEventLoopGroup("tenure-peer-heartbeat", 1);
  private final List<LoopTransport> transports = new ArrayList<>();
  private final Connections connections = new Connections();
  private volatile @Nullable Receiver receiver;
  private volatile @Nullable PeerConnector connector;

  private record Receiver(Listener listener, PeerWatches watches) {}

  /** {@code loops} are in the order of {@link Address#loopIndex}. */
  public TlsPeerNetwork(List<CoreLoop> loops, ProcessCertificate certificate) {
    this.loop = loops.get(Address.LOG_LOOP_INDEX);
    for (CoreLoop each : loops) {
      transports.add(new LoopTransport(transports.size(), each, bulkThreads, this::getConnector));
    }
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
    InboundConnections inbound = getTransport(Address.LOG_LOOP_INDEX).getInbound();
    receiver =
        new Receiver(listener, new PeerWatches(loop, heartbeatThread.next(), inbound, listener));
  }

  public LoopTransport getTransport(int loopIndex) {
    return transports.get(loopIndex);
  }

  @Override
  public Watch watch(Peer peer) {
    return getReceiver().watches().addWatch(peer, getConnector());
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

  /** Connects the handshakes to the listener and the transports. */
  private final class Connections implements AcceptHandshake.Target {
    /** A sender that expects an earlier process here may name a loop that this one lacks. */
    @Override
    public EventLoop selectEventLoop(Purpose purpose, int loopIndex) {
      return purpose == Purpose.HEARTBEAT
          ? heartbeatThread.next()
          : getTransport(loopIndex % transports.size()).selectEventLoop(purpose.toLane());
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
    public void adoptChannel(Channel channel, Hello hello, Purpose purpose, int loopIndex) {
      if (purpose == Purpose.HEARTBEAT) {
        ClosingOrder.prioritizeChannel(channel);
        PeerChannels.addFrameHandler(
            channel,
            (_, _) -> {
              var _ = channel.writeAndFlush(PeerChannels.EMPTY_FRAME);
            });
      } else {
        getTransport(loopIndex).getInbound().adoptChannel(channel, hello, purpose.toLane());
      }
    }
  }
}
