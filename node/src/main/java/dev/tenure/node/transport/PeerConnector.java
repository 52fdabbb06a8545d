package dev.tenure.node.transport;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.node.common.BlockingTasks;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.loop.SocketTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections to peers: TCP, preambles, TLS, the fingerprint check, then {@link Hello}.
 *
 * <p>Invariant: nothing is sent inside TLS to a process without the expected fingerprint.
 *
 * <p>Thread: any. An attempt runs on the given event loop, and reports there exactly once.
 */
final class PeerConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  private final ProcessCertificate certificate;
  private final Peer localPeer;
  private final AtomicLong connectionCount = new AtomicLong();

  enum Stage {
    CONNECTING,
    /** TCP has connected. */
    AWAITING_PREAMBLE,
    AUTHENTICATING,
    /** The peer has proved its fingerprint. */
    AUTHORIZING
  }

  sealed interface Result {}

  record Connected(Channel channel) implements Result {}

  /** If {@code refused}, the peer's process is no longer at its address. */
  record Failed(boolean refused, String reason) implements Result {}

  PeerConnector(ProcessCertificate certificate, Peer localPeer) {
    this.certificate = certificate;
    this.localPeer = localPeer;
  }

  void connect(
      int sourceLoopIndex,
      Address target,
      Purpose purpose,
      EventLoop eventLoop,
      Consumer<Result> callback) {
    connect(sourceLoopIndex, target, purpose, eventLoop, _ -> {}, callback);
  }

  /** {@code onStage} gets each stage after the first. */
  void connect(
      int sourceLoopIndex,
      Address target,
      Purpose purpose,
      EventLoop eventLoop,
      Consumer<Stage> onStage,
      Consumer<Result> callback) {
    var hello =
        new Hello(new Address(localPeer, sourceLoopIndex), connectionCount.incrementAndGet());
    eventLoop.execute(
        () -> new Attempt(target, purpose, hello, eventLoop, onStage, callback).start());
  }

  private final class Attempt extends ChannelInboundHandlerAdapter {
    private final Peer peer;
    private final int loopIndex;
    private final Purpose purpose;
    private final Hello hello;
    private final EventLoop eventLoop;
    private final Consumer<Stage> onStage;
    private final Consumer<Result> callback;
    private @Nullable Future<?> timeout;
    private @Nullable Channel channel;
    private boolean helloSent;
    private boolean completed;

    Attempt(
        Address target,
        Purpose purpose,
        Hello hello,
        EventLoop eventLoop,
        Consumer<Stage> onStage,
        Consumer<Result> callback) {
      this.onStage = onStage;
      this.peer = target.peer();
      this.loopIndex = target.loopIndex();
      this.purpose = purpose;
      this.hello = hello;
      this.eventLoop = eventLoop;
      this.callback = callback;
    }

    void start() {
      timeout =
          eventLoop.schedule(
              () -> complete(new Failed(false, "handshake timed out")),
              PeerChannels.HANDSHAKE_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      HostPort address;
      try {
        address = HostPort.parse(peer.address());
      } catch (IllegalArgumentException e) {
        complete(new Failed(false, e.toString()));
        return;
      }
      if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
        openSocket(address.resolve());
      } else {
        BlockingTasks.EXECUTOR.execute(
            () -> {
              InetSocketAddress resolved = address.resolve();
              eventLoop.execute(() -> openSocket(resolved));
            });
      }
    }

    private void openSocket(InetSocketAddress address) {
      if (completed || address.isUnresolved()) {
        complete(new Failed(false, "cannot resolve " + address));
        return;
      }
      ChannelFuture connection =
          new Bootstrap()
              .group(eventLoop)
              .channel(SocketTransport.getChannelClass())
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
              .handler(this)
              .connect(address);
      channel = connection.channel();
      var _ =
          connection.addListener(
              result -> {
                if (!result.isSuccess()) {
                  complete(new Failed(isRefusal(result.cause()), result.cause().toString()));
                }
              });
    }

    /** A timeout is also a {@link ConnectException}, so only the text tells ECONNREFUSED. */
    private static boolean isRefusal(Throwable cause) {
      String message = String.valueOf(cause.getMessage());
      return cause instanceof ConnectException
          && (message.contains("refused") || message.contains("(-111)"));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      onStage.accept(Stage.AWAITING_PREAMBLE);
      PeerChannels.configureSocket(context.channel());
      context.pipeline().addFirst(new Preamble.Decoder());
      var _ =
          context.writeAndFlush(Preamble.createOffer(purpose.encodeWithLoop(loopIndex)).encode());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
      if (message instanceof Preamble reply) {
        onStage.accept(Stage.AUTHENTICATING);
        reply.checkVersion();
        context
            .pipeline()
            .addFirst(certificate.createClientHandler(context.alloc()), new FrameCodec());
      } else if (helloSent && !completed) {
        context.pipeline().remove(this);
        complete(new Connected(context.channel()));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws GeneralSecurityException, IOException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        if (ProcessCertificate.getPeerFingerprint(tls).equals(peer.fingerprint())) {
          helloSent = true;
          onStage.accept(Stage.AUTHORIZING);
          var _ = context.writeAndFlush(FrameCodec.Batch.of(hello.encode()));
        } else {
          complete(new Failed(true, "another process answers at this address"));
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      complete(new Failed(false, "closed during the handshake"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof Preamble.VersionMismatchException) {
        PeerChannels.logRefusal(peer, String.valueOf(cause.getMessage()));
      }
      complete(new Failed(false, cause.toString()));
    }

    private void complete(Result result) {
      if (completed) {
        return;
      }
      completed = true;
      if (timeout != null) {
        timeout.cancel(false);
      }
      if (result instanceof Failed && channel != null && channel.isRegistered()) {
        PeerChannels.abortChannel(channel);
      }
      callback.accept(result);
    }
  }
}
