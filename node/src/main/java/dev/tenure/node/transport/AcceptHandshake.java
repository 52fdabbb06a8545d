package dev.tenure.node.transport;

import dev.tenure.core.port.PeerNetwork;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The accepting side of one handshake. The preamble names the connection's purpose, and the channel
 * then moves to the thread for that purpose.
 *
 * <p>Invariant: no frame is delivered, and nothing is sent inside TLS, until the sender has proved
 * its fingerprint and has been authorized.
 *
 * <p>Thread: the channel's current event loop.
 */
final class AcceptHandshake extends ChannelInboundHandlerAdapter {
  private final ProcessCertificate certificate;
  private final Target target;
  private final Semaphore handshakePermits;
  private final FrameCodec codec = new FrameCodec();
  private @Nullable Purpose purpose;
  private @Nullable Future<?> timeout;
  private int loopIndex;
  private boolean helloReceived;

  enum Decision {
    AUTHORIZED,
    UNPUBLISHED,
    /** This node is still reading its journal. */
    NOT_STARTED
  }

  /** The owner of accepted connections. Its methods are called on any thread. */
  interface Target {
    EventLoop selectEventLoop(Purpose purpose, int loopIndex);

    void authorizeSender(Hello hello, Consumer<Decision> onDecision);

    /** Adds the channel's frame handler. It is called on the channel's event loop. */
    void adoptChannel(Channel channel, Hello hello, Purpose purpose, int loopIndex);
  }

  /** The caller holds one of {@code handshakePermits}, which is released when this ends. */
  AcceptHandshake(ProcessCertificate certificate, Target target, Semaphore handshakePermits) {
    this.certificate = certificate;
    this.target = target;
    this.handshakePermits = handshakePermits;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    PeerChannels.configureSocket(channel);
    context.pipeline().addFirst(new Preamble.Decoder());
    timeout =
        channel
            .eventLoop()
            .schedule(
                () -> PeerChannels.abortChannel(channel),
                PeerChannels.HANDSHAKE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  /** Runs after a success, and after the channel has closed. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(timeout).cancel(false);
    handshakePermits.release();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws IOException, GeneralSecurityException {
    switch (message) {
      case Preamble preamble -> handlePreamble(context, preamble);
      case byte[] frame when !helloReceived -> handleHello(context, Hello.decode(frame));
      default -> {
        ReferenceCountUtil.release(message);
        throw new ProtocolException("unexpected data during the handshake");
      }
    }
  }

  private void handlePreamble(ChannelHandlerContext context, Preamble preamble) throws IOException {
    Preamble reply = preamble.createReply();
    if (reply.version() > preamble.version()) {
      var _ = context.writeAndFlush(reply.encode());
      throw new Preamble.VersionMismatchException(preamble.version());
    }
    purpose = Purpose.fromCode(preamble.purposeCode());
    loopIndex = Purpose.getLoopIndex(preamble.purposeCode());
    EventLoop eventLoop = target.selectEventLoop(purpose, loopIndex);
    Channel channel = context.channel();
    // The other side sends nothing until it has the reply, so no data is in flight in the move.
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  var _ = eventLoop.register(channel).addListener(_ -> startTls(channel, reply));
                });
  }

  private void startTls(Channel channel, Preamble reply) {
    if (channel.isActive()) {
      var _ = channel.writeAndFlush(reply.encode());
      channel.pipeline().addFirst(certificate.createServerHandler(channel.alloc()), codec);
    }
  }

  private void handleHello(ChannelHandlerContext context, Hello hello)
      throws IOException, GeneralSecurityException {
    helloReceived = true;
    String fingerprint =
        ProcessCertificate.getPeerFingerprint(context.pipeline().get(SslHandler.class));
    if (!fingerprint.equals(hello.sender().fingerprint())) {
      throw new ProtocolException("the certificate is not that of " + hello.sender());
    }
    EventLoop eventLoop = context.channel().eventLoop();
    target.authorizeSender(
        hello, decision -> eventLoop.execute(() -> handleDecision(context, hello, decision)));
  }

  private void handleDecision(ChannelHandlerContext context, Hello hello, Decision decision) {
    Channel channel = context.channel();
    if (decision == Decision.UNPUBLISHED) {
      PeerChannels.logRefusal(hello.sender(), "its certificate is not published in members/");
    }
    if (decision != Decision.AUTHORIZED) {
      PeerChannels.abortChannel(channel);
    } else if (channel.isActive()) {
      context.pipeline().remove(this);
      codec.setMaxFrameBytes(PeerNetwork.MAX_FRAME_BYTES);
      target.adoptChannel(channel, hello, Objects.requireNonNull(purpose), loopIndex);
      var _ = channel.writeAndFlush(PeerChannels.EMPTY_FRAME);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof ProtocolException || cause.getCause() instanceof ProtocolException) {
      PeerChannels.logRefusal(
          context.channel().remoteAddress(), String.valueOf(cause.getMessage()));
    }
    PeerChannels.abortChannel(context.channel());
  }
}
