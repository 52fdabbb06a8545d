package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.node.gateway.WebSocketReader.Mode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads what Netty's encoder writes, split at random, and only with credit. */
class WebSocketReaderTest implements WebSocketReader.Listener {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(100 << 20);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final MessageBuffer buffer = new MessageBuffer(budget, tasks::add, () -> {});
  private final WebSocketReader reader = new WebSocketReader(buffer, MAX_MESSAGE_BYTES, this);
  private final List<String> events = new ArrayList<>();

  @Test
  void readsFragmentsAndControlFramesAtEveryBoundary() throws RequestRejectedException {
    var random = new Random(1);
    var expected = new ArrayList<String>();
    ByteBuf stream = Unpooled.buffer();
    for (int length : new int[] {0, 1, 7, 125, 126, 2048, 2049, 65_535, 65_536, 1 << 20}) {
      var payload = new byte[length];
      random.nextBytes(payload);
      int split = random.nextInt(length + 1);
      stream.writeBytes(
          encodeFrames(
              new BinaryWebSocketFrame(Unpooled.wrappedBuffer(payload)),
              new BinaryWebSocketFrame(false, 0, Unpooled.wrappedBuffer(payload, 0, split)),
              new PingWebSocketFrame(Unpooled.wrappedBuffer(new byte[] {1, 2, 3})),
              new ContinuationWebSocketFrame(
                  true, 0, Unpooled.wrappedBuffer(payload, split, length - split))));
      expected.addAll(List.of(describeBinary(payload), "ping [1, 2, 3]", describeBinary(payload)));
    }
    stream.writeBytes(
        encodeFrames(
            new TextWebSocketFrame("h\u00e9 \ud83d\ude00"),
            new CloseWebSocketFrame(4000, "done"),
            new TextWebSocketFrame("after the end")));
    expected.addAll(List.of("h\u00e9 \ud83d\ude00", "close 4000"));

    ByteBuf received = Unpooled.buffer();
    while (stream.isReadable()) {
      readFrames(received.writeBytes(stream, Math.min(stream.readableBytes(), random.nextInt(20))));
    }

    assertThat(events).isEqualTo(expected);
    assertThat(budget.getUsedBytes(MemoryPurpose.UPLOAD)).isZero();
  }

  @Test
  void consumesNoByteOfALargeMessageUntilItHasCredit() throws RequestRejectedException {
    var other = new Reservation(budget, MemoryPurpose.UPLOAD);
    other.resizeTo(budget.getCapacityBytes(MemoryPurpose.UPLOAD));
    var payload = new byte[500_000];
    ByteBuf large = encodeFrames(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(payload)));

    readFrames(encodeFrames(new TextWebSocketFrame("small")));
    readFrames(large);
    assertThat(large.readerIndex()).isZero();
    assertThat(buffer.isWaiting()).isTrue();
    other.release();
    assertThat(budget.getUsedBytes(MemoryPurpose.UPLOAD)).isEqualTo(payload.length);
    tasks.remove().run();
    readFrames(large);

    assertThat(events).containsExactly("small", describeBinary(payload));
  }

  @Test
  void returnsCreditThatArrivesAfterTheMessageWasDiscarded() {
    var other = new Reservation(budget, MemoryPurpose.UPLOAD);
    other.resizeTo(budget.getCapacityBytes(MemoryPurpose.UPLOAD));
    assertThat(buffer.tryEnsureCapacity(500_000, 500_000)).isFalse();
    other.release();

    buffer.discardMessage();
    tasks.remove().run();

    assertThat(budget.getUsedBytes(MemoryPurpose.UPLOAD)).isZero();
  }

  @Test
  void allocatesWithoutCreditOnlyForAFrameThatHasArrivedWhole() throws RequestRejectedException {
    var payload = new byte[500_000];
    ByteBuf frame = encodeFrames(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(payload)));

    assertThat(reader.readFrame(frame.slice(0, 100), Mode.READ_WITHOUT_CREDIT)).isFalse();
    assertThat(buffer.getUnreservedBytes()).isZero();
    assertThat(reader.readFrame(frame, Mode.READ_WITHOUT_CREDIT)).isTrue();

    assertThat(events).containsExactly(describeBinary(payload));
  }

  /** The mask is 0, so payloads stand as they are. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "8200", // not masked
        "c28000000000", // a reserved bit
        "838000000000", // a reserved opcode
        "8b8000000000",
        "808000000000", // a continuation of nothing
        "028000000000828000000000", // a message inside a message
        "098000000000", // a fragmented Ping
        "89fe007e", // a long Ping
        "82fe007d", // lengths that have a shorter encoding, or are negative
        "82ff000000000000ffff",
        "82ff8000000000000000",
        "88810000000003", // Close frames
        "88820000000003ed",
        "88830000000003e8ff",
        "818300000000eda080", // a surrogate, and a truncated character
        "818100000000c3"
      })
  void rejectsAMalformedFrame(String hex) {
    assertThatThrownBy(() -> readFrames(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex))))
        .hasMessageStartingWith("malformed WebSocket frame");
    assertThat(events).isEmpty();
  }

  private void readFrames(ByteBuf input) throws RequestRejectedException {
    while (reader.readFrame(input, Mode.READ_WITH_CREDIT)) {}
  }

  private static ByteBuf encodeFrames(WebSocketFrame... frames) {
    var channel = new EmbeddedChannel(new WebSocket13FrameEncoder(true));
    channel.writeOutbound((Object[]) frames);
    ByteBuf encoded = Unpooled.buffer();
    for (Object part : channel.outboundMessages()) {
      encoded.writeBytes((ByteBuf) part);
    }
    channel.finishAndReleaseAll();
    return encoded;
  }

  private static String describeBinary(byte[] payload) {
    return payload.length + " bytes with hash " + Arrays.hashCode(payload);
  }

  @Override
  public void handleMessage(MessageBuffer.Message message, boolean isText) {
    events.add(
        isText
            ? new String(message.bytes(), StandardCharsets.UTF_8)
            : describeBinary(message.bytes()));
    message.release();
  }

  @Override
  public void handlePing(byte[] payload) {
    events.add("ping " + Arrays.toString(payload));
  }

  @Override
  public void handleClose(int statusCode, String reason) {
    events.add("close " + statusCode);
  }
}
