package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketLimiterTest {
  private final MemoryBudget budget = new MemoryBudget(4000 << 10);

  @ParameterizedTest
  @CsvSource({"false, 161", "true, 24"})
  void keepsOnlyABoundedNumberOfConnectionsWithoutMemory(boolean hasTls, int admittedCount)
      throws RequestRejectedException {
    var config =
        new GatewayConfig(
            new InetSocketAddress(0),
            1,
            List.of(),
            TrustedProxies.NONE,
            false,
            hasTls ? new GatewayConfig.Tls(Path.of("certificate"), Path.of("key")) : null,
            100_000,
            Duration.ZERO,
            Duration.ZERO);
    var nanoClock = new AtomicLong();
    var refusals = new ConnectionRefusals(nanoClock::get);
    var listener = new EmbeddedChannel(new SocketLimiter(config, budget, refusals));

    Stream.generate(EmbeddedChannel::new).limit(1000).forEach(listener::writeInbound);

    List<Channel> kept = listener.inboundMessages().stream().map(Channel.class::cast).toList();
    assertThat(kept).hasSize(admittedCount + 256);
    assertThat(refusals.getRefusalTotal()).isEqualTo(1000 - admittedCount);
    assertThat(refusals.findRecentReason()).startsWith("the node has no memory");
    nanoClock.set(Duration.ofSeconds(30).toNanos());
    assertThat(refusals.findRecentReason()).isNull();
    Channel admitted = kept.get(admittedCount - 1);
    Channel excess = kept.get(admittedCount);
    for (HttpRequest head :
        List.of(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/ready"),
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/ready?probe"),
            createHead("Upgrade", "websocket"),
            createHead("Content-Length", "2049"),
            createHead("Transfer-Encoding", "chunked"))) {
      assertThat(SocketLimiter.findRefusal(admitted, head)).isNull();
      assertThat(SocketLimiter.findRefusal(excess, head).message())
          .isEqualTo("the node has no memory for more than %d connections", admittedCount);
    }
    assertThat(SocketLimiter.findRefusal(excess, createHead("Content-Length", "2048"))).isNull();
    var livenessCheck = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/live");
    assertThat(SocketLimiter.findRefusal(excess, livenessCheck)).isNull();
    assertThat(SocketLimiter.isAdmitted(excess)).isFalse();
    kept.forEach(socket -> socket.close().syncUninterruptibly());
    assertThat(budget.getUsedBytes(MemoryPurpose.CONNECTION)).isZero();
  }

  private static HttpRequest createHead(String headerName, String value) {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    head.headers().set(headerName, value);
    return head;
  }
}
