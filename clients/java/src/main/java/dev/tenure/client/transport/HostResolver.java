package dev.tenure.client.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Resolves host names off the event loop, because the JDK's lookup blocks.
 *
 * <p>Invariant: a name has at most one lookup, and so one thread, at a time. Thread: any.
 */
final class HostResolver {
  static final HostResolver SYSTEM =
      new HostResolver(host -> selectAddress(InetAddress.getAllByName(host)));

  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> pending = new ConcurrentHashMap<>();

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Picks at random among the addresses of the preferred family, so that a name with one record for
   * each node survives the failure of its first.
   */
  static InetAddress selectAddress(InetAddress... addresses) {
    List<InetAddress> candidates =
        Arrays.stream(addresses).filter(addresses[0].getClass()::isInstance).toList();
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  CompletableFuture<InetAddress> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    var result = new CompletableFuture<InetAddress>();
    CompletableFuture<InetAddress> running = pending.putIfAbsent(host, result);
    if (running != null) {
      return running;
    }
    Thread.ofPlatform()
        .name("tenure-client-resolver")
        .daemon()
        .start(() -> runLookup(host, result));
    return result;
  }

  private void runLookup(String host, CompletableFuture<InetAddress> result) {
    try {
      InetAddress address = lookup.findAddress(host);
      pending.remove(host);
      result.complete(address);
    } catch (UnknownHostException | RuntimeException e) {
      pending.remove(host);
      result.completeExceptionally(e);
    }
  }
}
