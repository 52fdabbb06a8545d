package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AttributeKey;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Admits accepted sockets within the connection limit and the budget. A bounded number of further
 * ones is kept to be told the reason, or for one small request if only memory is short, and the
 * rest are closed. It runs on the listener, because sockets that wait for a busy I/O thread hold
 * descriptors too.
 *
 * <p>Thread: the listener's; permits return on any.
 */
final class SocketLimiter extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Refusal> REFUSAL = AttributeKey.valueOf("tenure.refusal");

  /** A body of this size is read without a wait for memory. */
  private static final int MAX_SMALL_BODY_BYTES = 2 << 10;

  /** The heap of an idle WebSocket and its session. */
  private static final int PLAIN_CONNECTION_BYTES = 6 << 10;

  /** Also BoringSSL's session and its buffers, and one incomplete record. */
  private static final int TLS_CONNECTION_BYTES = 40 << 10;

  private final MemoryBudget budget;
  private final ConnectionRefusals refusals;
  private final int maxConnections;
  private final int connectionBytes;
  private final Semaphore permits;
  private final Semaphore excessPermits;

  private record Refusal(String message, boolean allowsSmallRequest) {}

  SocketLimiter(GatewayConfig config, MemoryBudget budget, ConnectionRefusals refusals) {
    this.budget = budget;
    this.refusals = refusals;
    maxConnections = config.maxConnections();
    connectionBytes = config.tls() == null ? PLAIN_CONNECTION_BYTES : TLS_CONNECTION_BYTES;
    permits = new Semaphore(maxConnections);
    excessPermits = new Semaphore(config.getMaxExcessConnections());
  }

  /** Whether {@code socket} may stay open after its first request. */
  static boolean isAdmitted(Channel socket) {
    return !socket.hasAttr(REFUSAL);
  }

  /** Returns the answer to {@code head}, or null if {@code socket} may serve that request. */
  static @Nullable HostError findRefusal(Channel socket, HttpRequest head)
      throws RequestRejectedException {
    if (isAdmitted(socket)) {
      return null;
    }
    Refusal refusal = socket.attr(REFUSAL).get();
    return refusal.allowsSmallRequest() && isSmallRequest(head) && !isReadinessCheck(head)
        ? null
        : HostError.of(ErrorCode.OVERLOADED, refusal.message());
  }

  /** It must fail while WebSockets are refused, so that a load balancer sends them elsewhere. */
  private static boolean isReadinessCheck(HttpRequest head) throws RequestRejectedException {
    RequestTarget target = RequestTarget.parse(head.uri());
    return !target.isObjectPath() && target.decodePath().equals("/ready");
  }

  private static boolean isSmallRequest(HttpRequest head) {
    return !head.headers().contains(HttpHeaderNames.UPGRADE)
        && !HttpUtil.isTransferEncodingChunked(head)
        && HttpUtil.getContentLength(head, 0L) <= MAX_SMALL_BODY_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    Channel socket = (Channel) message;
    Refusal refusal = admitConnection();
    if (refusal == null) {
      var _ = socket.closeFuture().addListener(_ -> releaseConnection());
      handlerContext.fireChannelRead(socket);
      return;
    }
    refusals.recordRefusal(refusal.message());
    if (excessPermits.tryAcquire()) {
      socket.attr(REFUSAL).set(refusal);
      var _ = socket.closeFuture().addListener(_ -> excessPermits.release());
      handlerContext.fireChannelRead(socket);
    } else {
      // A socket that is not registered with a thread can be closed in no other way.
      socket.unsafe().closeForcibly();
    }
  }

  /** Returns null, or the reason for a refusal. */
  private @Nullable Refusal admitConnection() {
    if (!permits.tryAcquire()) {
      return new Refusal(
          "the node has reached its limit of %d connections".formatted(maxConnections), false);
    }
    if (budget.tryReserve(MemoryPurpose.CONNECTION, connectionBytes)) {
      return null;
    }
    permits.release();
    return new Refusal(
        "the node has no memory for more than %d connections"
            .formatted(maxConnections - permits.availablePermits()),
        true);
  }

  private void releaseConnection() {
    budget.addBytes(MemoryPurpose.CONNECTION, -connectionBytes);
    permits.release();
  }
}
