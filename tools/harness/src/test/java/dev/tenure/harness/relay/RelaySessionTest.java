package dev.tenure.harness.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelaySessionTest {
  private static final byte[] PUT = {BoardMessages.PUT_SHAPE, 1, 'a', 7};

  private final MockTicker ticker = Ticker.newMockTicker();
  private final Map<String, RelaySession.Board> boards = new HashMap<>();
  private final EmbeddedChannel writer = openSocket();
  private final EmbeddedChannel viewer = openSocket();

  @Test
  void confirmsAtOnceAndSendsOthersTheChangesOfAFrameTogether() {
    for (int number = 1; number <= 2; number++) {
      sendFrame(writer, new ClientFrame.Send(number, 0, PUT));
      assertThat(readMessage(writer))
          .hasExactlyElementsOfTypes(ServerFrame.Change.class, ServerFrame.Confirm.class);
    }

    ticker.advanceMillis(16);
    assertThat(readMessage(viewer)).isEmpty();
    ticker.advanceMillis(1);
    assertThat(readMessage(viewer)).hasSize(2);

    ticker.advanceMillis(17);
    sendFrame(writer, new ClientFrame.Send(3, 0, PUT));
    assertThat(readMessage(viewer)).hasSize(1);
  }

  @Test
  void sendsOthersTheLatestCursorAfterItsDelayOrWithAChange() {
    sendFrame(writer, new ClientFrame.Ephemeral("cursor", new byte[] {1}));
    sendFrame(writer, new ClientFrame.Ephemeral("cursor", new byte[] {2}));

    ticker.advanceMillis(39);
    assertThat(readMessage(viewer)).isEmpty();
    ticker.advanceMillis(1);
    assertThat(readMessage(viewer))
        .extracting(frame -> ((ServerFrame.EphemeralFrom) frame).payload())
        .containsExactly(new byte[] {2});

    sendFrame(writer, new ClientFrame.Ephemeral("cursor", new byte[] {3}));
    sendFrame(writer, new ClientFrame.Send(1, 0, PUT));
    ticker.advanceMillis(17);
    assertThat(readMessage(viewer))
        .hasExactlyElementsOfTypes(ServerFrame.Change.class, ServerFrame.EphemeralFrom.class);
    assertThat(readMessage(writer)).noneMatch(ServerFrame.EphemeralFrom.class::isInstance);
    ticker.advanceMillis(100);
    assertThat(readMessage(viewer)).isEmpty();
  }

  private EmbeddedChannel openSocket() {
    EmbeddedChannel channel = EmbeddedChannel.builder().ticker(ticker).build();
    channel.pipeline().addLast(new RelaySession(channel, boards));
    channel
        .pipeline()
        .fireUserEventTriggered(
            new WebSocketServerProtocolHandler.HandshakeComplete(
                "/objects/board/a", EmptyHttpHeaders.INSTANCE, ClientFrame.SUBPROTOCOL));
    sendFrame(channel, new ClientFrame.Hello("c", "", Position.START, 0, 0, List.of()));
    assertThat(readMessage(channel)).last().isInstanceOf(ServerFrame.Synced.class);
    return channel;
  }

  private static void sendFrame(EmbeddedChannel channel, ClientFrame frame) {
    channel.writeInbound(
        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(ClientFrameCodec.encode(frame))));
  }

  private static List<ServerFrame> readMessage(EmbeddedChannel channel) {
    channel.runPendingTasks();
    BinaryWebSocketFrame message = channel.readOutbound();
    if (message == null) {
      return List.of();
    }
    byte[] content = ByteBufUtil.getBytes(message.content());
    message.release();
    return ServerFrameCodec.decodeAll(content);
  }
}
