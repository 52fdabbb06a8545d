package dev.tenure.client;

import dev.tenure.api.ObjectId;
import dev.tenure.client.transport.Link;
import dev.tenure.client.transport.NodeOrder;
import dev.tenure.client.transport.ObjectUris;
import dev.tenure.client.transport.TransportOptions;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the library: it opens connections to objects, and owns their I/O threads.
 *
 * <p>Thread: any. One client serves a whole application.
 */
public final class TenureClient implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final TransportOptions options;
  private final long maxPendingBytes;
  private final Set<ObjectConnection> connections = ConcurrentHashMap.newKeySet();
  private boolean closed;

  private TenureClient(Builder builder) {
    this.options =
        new TransportOptions(
            builder.nodeUrls,
            builder.tokenSupplier,
            builder.silenceTimeout,
            Link.createChannelFactory(builder.sslContext),
            builder.movesToOwner,
            builder.nodeOrder);
    this.maxPendingBytes = builder.maxPendingBytes;
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            builder.threadCount,
            new DefaultThreadFactory("tenure-client", true),
            NioIoHandler.newFactory());
  }

  /** Starts configuring a client that connects to any of {@code nodeUrls}. */
  public static Builder builder(List<URI> nodeUrls) {
    if (nodeUrls.isEmpty()) {
      throw new IllegalArgumentException("nodeUrls must not be empty");
    }
    List<URI> checkedUrls = nodeUrls.stream().map(ObjectUris::checkNodeUrl).toList();
    return new Builder(() -> checkedUrls);
  }

  /** Like {@link #builder(List)}, with a non-empty list that is read before each attempt. */
  public static Builder builder(Supplier<List<URI>> nodeUrls) {
    return new Builder(nodeUrls);
  }

  public ObjectConnection connect(ObjectId objectId) {
    return connect(objectId, "", new ObjectListener() {});
  }

  public ObjectConnection connect(ObjectId objectId, ObjectListener listener) {
    return connect(objectId, "", listener);
  }

  /**
   * Returns at once, and connects in the background.
   *
   * @param pathAndQuery empty, or an encoded suffix of the object's URL that starts with / or ?
   */
  public synchronized ObjectConnection connect(
      ObjectId objectId, String pathAndQuery, ObjectListener listener) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    if (!pathAndQuery.matches("([/?].*)?")) {
      throw new IllegalArgumentException("pathAndQuery must start with / or ?: " + pathAndQuery);
    }
    String requestTarget = URI.create(ObjectUris.buildPath(objectId) + pathAndQuery).toString();
    var connection =
        new ObjectConnection(
            eventLoops.next(),
            options,
            requestTarget,
            listener,
            maxPendingBytes,
            connections::remove);
    connections.add(connection);
    connection.start();
    return connection;
  }

  /** Closes all connections, and stops the I/O threads in the background. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Waiting would deadlock inside a listener.
  public synchronized void close() {
    closed = true;
    connections.forEach(ObjectConnection::close);
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS);
  }

  /** The settings of a {@link TenureClient}. */
  public static final class Builder {
    private final Supplier<List<URI>> nodeUrls;
    private Supplier<String> tokenSupplier = () -> "";
    private Duration silenceTimeout = TransportOptions.DEFAULT_SILENCE_TIMEOUT;
    private @Nullable SslContext sslContext;
    private long maxPendingBytes = 64L << 20;
    private int threadCount = 1;
    private boolean movesToOwner;
    private NodeOrder nodeOrder = NodeOrder.HASHED;

    private Builder(Supplier<List<URI>> nodeUrls) {
      this.nodeUrls = nodeUrls;
    }

    /** {@code supplier} is called for each new socket, on an I/O thread, and must not block. */
    public Builder setTokenSupplier(Supplier<String> supplier) {
      tokenSupplier = supplier;
      return this;
    }

    /**
     * Sets how long a node may be silent until its socket is closed. Other nodes are tried sooner.
     */
    public Builder setSilenceTimeout(Duration timeout) {
      silenceTimeout = timeout;
      return this;
    }

    public Builder setSslContext(SslContext context) {
      sslContext = context;
      return this;
    }

    /** Bounds each connection's unanswered calls, offline edits included. Default: 64 MiB. */
    public Builder setMaxPendingBytes(long byteCount) {
      maxPendingBytes = requirePositive("maxPendingBytes", byteCount);
      return this;
    }

    /**
     * Makes each connection move to its object's owner, if that node has a {@code --public-url}.
     * This saves the forwarding hop. It is off by default because it costs a second handshake and
     * bypasses load balancers. Enable it for long, busy connections that can reach every node; see
     * journal/decisions/moving-to-the-owner.md.
     */
    public Builder setMoveToOwner(boolean enabled) {
      movesToOwner = enabled;
      return this;
    }

    /** Default: {@link NodeOrder#HASHED}. */
    public Builder setNodeOrder(NodeOrder order) {
      nodeOrder = order;
      return this;
    }

    public Builder setThreadCount(int count) {
      threadCount = (int) requirePositive("threadCount", count);
      return this;
    }

    public TenureClient build() {
      return new TenureClient(this);
    }

    private static long requirePositive(String name, long value) {
      if (value < 1) {
        throw new IllegalArgumentException(name + " must be >= 1, got " + value);
      }
      return value;
    }
  }
}
