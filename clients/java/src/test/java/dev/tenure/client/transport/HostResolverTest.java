package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

  @Test
  void blocksNeitherTheCallerNorOtherHostsAndSharesALookup() {
    var slowAnswer = new CompletableFuture<InetAddress>();
    var resolver = new HostResolver(host -> host.equals("slow") ? slowAnswer.join() : ADDRESS);

    CompletableFuture<InetAddress> slow = resolver.resolveHost("slow");

    assertThat(resolver.resolveHost("fast").join()).isEqualTo(ADDRESS);
    assertThat(resolver.resolveHost("[::1]")).isCompleted();
    assertThat(resolver.resolveHost("slow")).isSameAs(slow).isNotDone();
    slowAnswer.complete(ADDRESS);
    assertThat(slow.join()).isEqualTo(ADDRESS);
  }

  @Test
  void repeatsALookupThatFailed() {
    var lookupCount = new AtomicInteger();
    var resolver =
        new HostResolver(
            host -> {
              if (lookupCount.incrementAndGet() == 1) {
                throw new UnknownHostException(host);
              }
              return ADDRESS;
            });

    assertThatThrownBy(resolver.resolveHost("node")::join)
        .hasCauseInstanceOf(UnknownHostException.class);
    assertThat(resolver.resolveHost("node").join()).isEqualTo(ADDRESS);
  }

  @Test
  void selectsEveryAddressOfThePreferredFamily() {
    InetAddress first = InetAddress.ofLiteral("127.0.0.1");
    InetAddress second = InetAddress.ofLiteral("127.0.0.2");
    InetAddress otherFamily = InetAddress.ofLiteral("::1");

    assertThat(
            Stream.generate(() -> HostResolver.selectAddress(first, otherFamily, second))
                .limit(200))
        .containsOnly(first, second);
  }
}
