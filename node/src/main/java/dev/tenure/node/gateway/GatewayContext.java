package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.Readiness;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.app.StaticPage;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.NodeLoops;
import dev.tenure.node.script.ScriptApplication;
import dev.tenure.node.tracing.NodeTracer;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of the client port share.
 *
 * <p>Thread: any, except that the readiness check runs on the log's loop.
 */
final class GatewayContext {
  private static final int SMALL_WRITE_BYTES = 4 << 10;

  final GatewayConfig config;
  private final Supplier<ApplicationJar> archive;
  final @Nullable ScriptApplication script;
  final CoreLoop loop;
  final List<GatewayShard> shards;
  final Authorizer authorizer;
  final OriginPolicy origins;

  final MemoryBudget memory;
  final @Nullable NodeTracer tracer;
  final EventRecorder events;

  final AtomicLong unwrittenOutputBytes = new AtomicLong();
  final SlowStart slowStart = new SlowStart();
  final SocketAdmission admission;
  final SocketPlacement placement;
  final ShutdownDelay shutdownDelay = new ShutdownDelay();
  final AtomicInteger connectionCount = new AtomicInteger();
  final LongAdder requestTotal = new LongAdder();
  final LongAdder errorTotal = new LongAdder();
  final LongAdder slowReaderTotal = new LongAdder();
  final LongAdder socketWriteTotal = new LongAdder();

  private final AtomicLong channelBytes = new AtomicLong();
  private final long maxChannelBytes;
  private volatile Supplier<Readiness> readiness = () -> Readiness.WAITING_FOR_BUCKET;

  GatewayContext(
      GatewayConfig config,
      Supplier<ApplicationJar> archive,
      @Nullable ScriptApplication script,
      NodeLoops loops,
      MemoryBudget memory,
      @Nullable NodeTracer tracer,
      EventRecorder events,
      @Nullable SocketHints hints) {
    admission = new SocketAdmission(slowStart, hints, System::nanoTime);
    this.tracer = tracer;
    this.events = events;
    this.memory = memory;
    maxChannelBytes = memory.getCapacityBytes(MemoryPurpose.SOCKET) / 2;
    this.config = config;
    this.archive = archive;
    this.script = script;
    this.loop = loops.log();
    shards = loops.shards().stream().map(shard -> new GatewayShard(this, shard)).toList();
    placement = new SocketPlacement(shards.size());
    origins = new OriginPolicy(config.allowedOrigins(), config.isLoopback());
    authorizer = new Authorizer(archive.get().getApplication(), config.allowsAnonymous());
  }

  /** The worker answers for an asset if these headers change the response. */
  Optional<StaticPage> findPage(HttpRequest request, String encodedPath, String path) {
    boolean isPlain =
        !request.headers().contains(HttpHeaderNames.AUTHORIZATION)
            && !request.headers().contains(HttpHeaderNames.RANGE);
    return (script != null && isPlain
            ? script.findAsset(encodedPath)
            : Optional.<StaticPage>empty())
        .or(() -> archive.get().findPage(path));
  }

  TrustedProxies.Client identifyClient(Channel channel, HttpRequest request) {
    return channel.remoteAddress() instanceof InetSocketAddress peer
        ? config
            .trustedProxies()
            .identifyClient(peer.getAddress(), config.tls() != null, request.headers())
        : new TrustedProxies.Client("", config.tls() != null);
  }

  /** Returns the shard for the WebSocket on {@code channel}. */
  GatewayShard placeSocket(ObjectRequest request, Channel channel) {
    ObjectId objectId = request.objectId();
    int shardIndex = placement.addSocket(objectId, request.shardIndex());
    var _ = channel.closeFuture().addListener(_ -> placement.removeSocket(objectId, shardIndex));
    return shards.get(shardIndex);
  }

  /**
   * Counts a response that routing has admitted with a {@code sign} of 1, and releases it with -1.
   * A connection's own reservation covers a small one.
   */
  void countResponse(byte[] body, int sign) {
    if (body.length > MessageBuffer.UNRESERVED_BYTES) {
      memory.addBytes(MemoryPurpose.RESPONSE, sign * MemoryBudget.getArrayBytes(body.length));
    }
  }

  /**
   * Returns how much of {@code pendingBytes} one write takes. What the kernel refuses stays in
   * direct memory, so writes are small once blocked connections hold half of their share.
   */
  int selectWriteBytes(int pendingBytes) {
    boolean isSmall = pendingBytes <= SMALL_WRITE_BYTES || channelBytes.get() > maxChannelBytes;
    return Math.min(pendingBytes, isSmall ? SMALL_WRITE_BYTES : OutputSocket.CHUNK_BYTES);
  }

  /** Counts a write that is in a channel with a {@code sign} of 1, and ends that with -1. */
  void countChannelBytes(int byteCount, int sign) {
    if (byteCount > SMALL_WRITE_BYTES) {
      channelBytes.addAndGet((long) sign * byteCount);
    }
  }

  /** The shards get their routers in order. */
  boolean hasRouters() {
    return shards.getLast().hasRouter();
  }

  void setReadiness(Supplier<Readiness> readiness) {

    this.readiness = readiness;
  }

  Readiness getReadiness() {
    return readiness.get();
  }
}
