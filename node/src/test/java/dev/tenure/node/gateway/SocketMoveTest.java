package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Principal;
import dev.tenure.core.actor.HostEnvironment;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.app.TestJars;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moves a real socket between the core loop and an I/O thread while other things happen to it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SocketMoveTest {
  private static final String LONG_LIVED_TOKEN = "3600000";
  private static final int MOVE_COUNT = 200;
  private static final int MESSAGES_PER_MOVE = 20;
  private static ApplicationJar jar;

  @ObjectType(value = "echo", access = LifetimeRule.class)
  public static final class Echo implements DurableObject {}

  /** The token is the principal's lifetime in milliseconds. */
  public static final class LifetimeRule implements AccessRule {
    @Override
    public Decision authorize(AccessRequest request) {
      long lifetimeMillis = Long.parseLong(request.token());
      return AccessRule.allow(
          Principal.named("user").withExpiry(Instant.now().plusMillis(lifetimeMillis)));
    }
  }

  @BeforeAll
  static void loadJar(@TempDir Path directory) throws IOException {
    jar =
        ApplicationJar.load(
            TestJars.writeJar(directory, Echo.class, LifetimeRule.class), HostEnvironment.EMPTY);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void deliversEveryMessageInOrderAcrossMoves(boolean isFramed, boolean usesTls) throws Exception {
    try (var socket = new MovingSocket(jar, isFramed, usesTls, LONG_LIVED_TOKEN)) {
      int sentCount = 0;
      for (int move = 0; move < MOVE_COUNT; move++) {
        CompletableFuture<Void> moved = CompletableFuture.runAsync(socket::moveSocket);
        for (int index = 0; index < MESSAGES_PER_MOVE; index++) {
          socket.sendPayload(createPayload(sentCount++));
        }
        moved.join();
      }

      for (int number = 0; number < sentCount; number++) {
        assertThat(socket.echoes.take()).isEqualTo(createPayload(number));
      }
      assertThat(socket.router.closed).isNotDone();
      assertThat(socket.fatalError).isNotDone();
    }
  }

  @RepeatedTest(10)
  void endsTheSessionOfASocketThatIsClosedWhileItMoves() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, LONG_LIVED_TOKEN)) {
      socket.moveSocket();
      CompletableFuture<Void> moving = socket.startMoving();

      socket.client.abort();

      moving.join();
      assertThat(socket.router.closed.get()).isTrue();
      assertThat(socket.fatalError).isNotDone();
    }
  }

  @Test
  void endsTheSessionOfASocketThatIsClosedBetweenTwoThreads() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, LONG_LIVED_TOKEN)) {
      socket
          .connection
          .channel
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelUnregistered(ChannelHandlerContext handlerContext) {
                  socket.connection.close();
                }
              });

      socket.moveSocket();

      assertThat(socket.router.closed.get()).isTrue();
    }
  }

  @Test
  void expiresTheTokenOfAMovingSocket() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, "1000")) {
      socket.startMoving().join();

      assertThat(socket.closeReason.get()).startsWith("token_expired");
    }
  }

  @RepeatedTest(10)
  void tellsAMovingSocketAboutTheShutdown() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, LONG_LIVED_TOKEN)) {
      socket.moveSocket();
      CompletableFuture<Void> moving = socket.startMoving();

      socket.workers.stream().map(IoWorker::shutDown).toList().forEach(CompletableFuture::join);

      moving.join();
      assertThat(socket.closeReason.get()).startsWith("shutting_down");
    }
  }

  @Test
  void closesOnlyTheSocketAfterAnExceptionOnTheCoreLoop() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, LONG_LIVED_TOKEN)) {
      socket
          .connection
          .channel
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext handlerContext, Object message) {
                  ReferenceCountUtil.release(message);
                  throw new IllegalStateException("injected");
                }
              });
      socket.moveSocket();

      socket.sendPayload(createPayload(0));

      assertThat(socket.router.closed.get()).isTrue();
      assertThat(socket.fatalError).isNotDone();
    }
  }

  @Test
  void continuesBroadcastsAfterASocketLeavesInTheMiddleOfARound() throws Exception {
    try (var socket = new MovingSocket(jar, false, false, LONG_LIVED_TOKEN)) {
      var channel = new EmbeddedChannel();
      channel.freezeTime();
      var connection =
          new ClientConnection(
              socket.context, new IoWorker(socket.context, channel.eventLoop()), channel);
      List<WebSocketWriter> writers =
          Stream.generate(() -> new WebSocketWriter(connection, _ -> {})).limit(20).toList();
      var message = new PlainMessage(createPayload(1), false);
      writers.forEach(writer -> writer.sendPlainMessage(message));
      channel.runPendingTasks();
      assertThat(channel.outboundMessages()).hasSizeBetween(1, writers.size() - 1);

      writers.getLast().flush();
      writers.getLast().detachFromThread();
      advanceTime(channel);
      writers.getFirst().sendPlainMessage(message);
      advanceTime(channel);

      assertThat(channel.outboundMessages()).hasSize(writers.size() + 1);
      channel.finishAndReleaseAll();
    }
  }

  private static void advanceTime(EmbeddedChannel channel) {
    for (int step = 0; step < 10; step++) {
      channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  /** Every tenth payload spans several reads and TLS records. */
  private static byte[] createPayload(int number) {
    return ByteBuffer.allocate(number % 10 == 0 ? 16_000 : 16).putInt(number).array();
  }
}
