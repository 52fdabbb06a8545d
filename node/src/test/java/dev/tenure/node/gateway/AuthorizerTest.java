package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.node.gateway.Authorizer.Purpose;
import dev.tenure.node.loop.SocketTransport;
import dev.tenure.wire.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.local.LocalChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** More checks arrive than the threads of a blocking rule can start. */
final class AuthorizerTest {
  private static final int THREAD_COUNT = 32;

  private final EventLoopGroup group = SocketTransport.createEventLoopGroup("authorizer-test", 1);
  private final Semaphore decisions = new Semaphore(0);
  private final AtomicInteger startCount = new AtomicInteger();
  private final AccessRule rule =
      _ -> {
        startCount.incrementAndGet();
        decisions.acquireUninterruptibly();
        return new AccessRule.Allowed(Principal.ANONYMOUS);
      };
  private final Authorizer authorizer =
      new Authorizer(
          Application.of(new ObjectDefinition("note", 1, _ -> new DurableObject() {}, rule, null)),
          false);

  @AfterEach
  void stopThreads() {
    decisions.release(1000);
    authorizer.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void refusesNewClientsThatHaveWaitedWithoutRunningTheirChecks() {
    var running = startChecks(THREAD_COUNT, Purpose.NEW_SOCKET, true);
    var waiting = startChecks(100, Purpose.NEW_SOCKET, true);
    var refreshes = startChecks(1, Purpose.REFRESH, true);

    assertThat(waiting)
        .allMatch(
            result ->
                result.join() instanceof Authorizer.Rejected rejected
                    && rejected.error().hasCode(ErrorCode.OVERLOADED));
    decisions.release(THREAD_COUNT + 1);

    assertThat(Stream.concat(running.stream(), refreshes.stream()))
        .allMatch(result -> result.join() instanceof Authorizer.Admitted);
    assertThat(startCount).hasValue(THREAD_COUNT + 1);
  }

  @Test
  void startsNoCheckForAClientThatHasLeft() {
    var abandoned = startChecks(100, Purpose.NEW_SOCKET, false);
    var waiting = startChecks(1, Purpose.HTTP_REQUEST, true);
    decisions.release();

    assertThat(waiting.getFirst().join()).isInstanceOf(Authorizer.Admitted.class);
    assertThat(abandoned).allMatch(result -> result.join() instanceof Authorizer.Rejected);
    assertThat(startCount).hasValue(1);
  }

  private List<CompletableFuture<Authorizer.Result>> startChecks(
      int count, Purpose purpose, boolean isConnected) {
    var request =
        new ObjectRequest(new ObjectId("note", "a"), null, 0, "GET", "", "", List.of(), null, null);
    Channel channel =
        new LocalChannel() {
          @Override
          public boolean isActive() {
            return isConnected;
          }

          @Override
          public EventLoop eventLoop() {
            return group.next();
          }
        };
    var results = Stream.generate(CompletableFuture<Authorizer.Result>::new).limit(count).toList();
    results.forEach(
        result -> authorizer.authorize(request, "", purpose, channel, result::complete));
    return results;
  }
}
