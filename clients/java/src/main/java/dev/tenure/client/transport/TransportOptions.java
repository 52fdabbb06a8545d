package dev.tenure.client.transport;

import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link SessionDriver} reaches the cluster.
 *
 * @param nodeUrls read before each connection attempt, so the list may change; never empty
 * @param tokenSupplier called on the event loop for each new socket; returns "" for no token
 * @param silenceTimeout how long a node may send nothing, not even a Pong, until its socket is
 *     closed
 * @param movesToOwner whether to reconnect to the URL that the object's owner announces
 */
public record TransportOptions(
    Supplier<List<URI>> nodeUrls,
    Supplier<String> tokenSupplier,
    Duration silenceTimeout,
    Link.Factory linkFactory,
    boolean movesToOwner,
    NodeOrder nodeOrder,
    HedgeBudget hedgeBudget,
    ClientEnvironment environment) {
  public static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofSeconds(10);

  public TransportOptions {
    if (silenceTimeout.toMillis() < 100) {
      throw new IllegalArgumentException("silenceTimeout must be >= 100 ms: " + silenceTimeout);
    }
  }

  /** Creates options with a budget that all their sessions share. */
  public TransportOptions(
      Supplier<List<URI>> nodeUrls,
      Supplier<String> tokenSupplier,
      Duration silenceTimeout,
      Link.Factory linkFactory,
      boolean movesToOwner,
      NodeOrder nodeOrder) {
    this(
        nodeUrls,
        tokenSupplier,
        silenceTimeout,
        linkFactory,
        movesToOwner,
        nodeOrder,
        new HedgeBudget(),
        ClientEnvironment.SYSTEM);
  }

  /** Creates options with {@link Link#createChannelFactory} and {@link NodeOrder#HASHED}. */
  public TransportOptions(
      Supplier<List<URI>> nodeUrls,
      Supplier<String> tokenSupplier,
      Duration silenceTimeout,
      @Nullable SslContext sslContext,
      boolean movesToOwner) {
    this(
        nodeUrls,
        tokenSupplier,
        silenceTimeout,
        Link.createChannelFactory(sslContext),
        movesToOwner,
        NodeOrder.HASHED);
  }
}
