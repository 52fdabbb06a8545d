package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.node.gateway.WebSocketReader.Mode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the reader with Netty's decoder on random streams, some of them corrupted. */
class WebSocketReaderDifferentialTest {
  private static final int STREAM_COUNT = Integer.getInteger("tenure.websocket.streams", 3000);
  private static final int MAX_MESSAGE_BYTES = 70_000;
  private static final int[] BOUNDARY_LENGTHS = {125, 126, 2048, 2049, 65_535, 65_536};
  private static final String REJECTED = "rejected";

  /** It follows each stream, so that a corrupted length leaves neither decoder waiting. */
  private static final byte[] PADDING = new byte[MAX_MESSAGE_BYTES + 16];

  private final Random random = new Random(1);

  @Test
  void reportsTheSameMessagesAndRejectsTheSameStreams() {
    int closedCount = 0;
    for (int number = 0; number < STREAM_COUNT; number++) {
      byte[] stream = drawStream();
      List<String> expected = decodeWithNetty(stream);

      assertThat(decodeWithReader(stream)).as("stream %d", number).isEqualTo(expected);
      closedCount += expected.getLast().equals(REJECTED) ? 0 : 1;
    }
    assertThat(closedCount).isBetween(STREAM_COUNT / 5, STREAM_COUNT * 4 / 5);
  }

  private byte[] drawStream() {
    ByteBuf stream = Unpooled.buffer();
    for (int count = random.nextInt(4); count > 0; count--) {
      boolean isText = random.nextBoolean();
      byte[] payload = drawText(drawLength());
      int opcode = isText ? 1 : 2;
      int start = 0;
      for (; random.nextInt(3) == 0; opcode = 0) {
        int end = random.nextInt(start, payload.length + 1);
        writeFrame(stream, opcode, Arrays.copyOfRange(payload, start, end));
        start = end;
        if (random.nextBoolean()) {
          writeFrame(stream, random.nextBoolean() ? 0x89 : 0x8a, drawText(random.nextInt(130)));
        }
      }
      writeFrame(stream, 0x80 | opcode, Arrays.copyOfRange(payload, start, payload.length));
    }
    int statusCode = random.nextBoolean() ? random.nextInt(998, 1017) : random.nextInt(2900, 5100);
    ByteBuf reason = Unpooled.buffer().writeShort(statusCode).writeBytes(drawText(10));
    int reasonBytes = random.nextInt(4) == 0 ? random.nextInt(13) : 12;
    writeFrame(stream, 0x88, ByteBufUtil.getBytes(reason, 0, reasonBytes));
    return ByteBufUtil.getBytes(stream.writeBytes(PADDING));
  }

  private int drawLength() {
    return switch (random.nextInt(20)) {
      case 0 -> MAX_MESSAGE_BYTES + random.nextInt(2);
      case 1, 2 -> BOUNDARY_LENGTHS[random.nextInt(BOUNDARY_LENGTHS.length)];
      default -> random.nextInt(40);
    };
  }

  /** Returns UTF-8 of any width and then spaces, in which one byte is sometimes replaced. */
  private byte[] drawText(int length) {
    var text = new StringBuilder();
    for (int count = 0; count < Math.min(8, length / 4); count++) {
      text.appendCodePoint(random.nextInt(1 << random.nextInt(7, 21)));
    }
    byte[] encoded = text.toString().getBytes(StandardCharsets.UTF_8);
    byte[] bytes = Arrays.copyOf(encoded, length);
    Arrays.fill(bytes, encoded.length, length, (byte) ' ');
    if (encoded.length > 0 && random.nextInt(10) == 0) {
      bytes[random.nextInt(encoded.length)] = (byte) random.nextInt(0x80, 0x100);
    }
    return bytes;
  }

  /** Writes a masked frame, in whose header one bit is sometimes inverted. */
  private void writeFrame(ByteBuf stream, int firstByte, byte[] payload) {
    int start = stream.writerIndex();
    stream.writeByte(firstByte);
    if (payload.length <= 125) {
      stream.writeByte(0x80 | payload.length);
    } else if (payload.length <= 0xffff) {
      stream.writeByte(0x80 | 126).writeShort(payload.length);
    } else {
      stream.writeByte(0x80 | 127).writeLong(payload.length);
    }
    if (random.nextInt(12) == 0) {
      int index = random.nextInt(start, stream.writerIndex());
      stream.setByte(index, stream.getByte(index) ^ (1 << random.nextInt(8)));
    }
    var mask = new byte[4];
    random.nextBytes(mask);
    stream.writeBytes(mask);
    for (int index = 0; index < payload.length; index++) {
      stream.writeByte(payload[index] ^ mask[index % 4]);
    }
  }

  private List<String> decodeWithReader(byte[] stream) {
    var events = new ArrayList<String>();
    var budget = new MemoryBudget(100 << 20);
    var buffer = new MessageBuffer(budget, Runnable::run, () -> {});
    var reader = new WebSocketReader(buffer, MAX_MESSAGE_BYTES, new EventRecorder(events));
    ByteBuf input = Unpooled.wrappedBuffer(stream).writerIndex(0);
    try {
      while (input.isWritable()) {
        int byteCount = random.nextInt(1, 2 << random.nextInt(15));
        input.writerIndex(Math.min(stream.length, input.writerIndex() + byteCount));
        while (reader.readFrame(input, Mode.READ_WITH_CREDIT)) {}
      }
    } catch (RequestRejectedException _) {
      events.add(REJECTED);
    }
    buffer.discardMessage();
    assertThat(budget.getUsedBytes(MemoryPurpose.UPLOAD)).isZero();
    return events;
  }

  private static List<String> decodeWithNetty(byte[] stream) {
    var config =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false)
            .build();
    var events = new ArrayList<String>();
    var channel =
        new EmbeddedChannel(
            new WebSocket13FrameDecoder(config),
            new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
            new FrameRecorder(events));
    channel.writeInbound(Unpooled.copiedBuffer(stream));
    channel.finishAndReleaseAll();
    return events;
  }

  private static String describePayload(String kind, byte[] payload) {
    return "%s of %d bytes with hash %d".formatted(kind, payload.length, Arrays.hashCode(payload));
  }

  private record EventRecorder(List<String> events) implements WebSocketReader.Listener {
    @Override
    public void handleMessage(MessageBuffer.Message message, boolean isText) {
      events.add(describePayload(isText ? "text" : "binary", message.bytes()));
      message.release();
    }

    @Override
    public void handlePing(byte[] payload) {
      events.add(describePayload("ping", payload));
    }

    @Override
    public void handleClose(int statusCode, String reason) {
      events.add("close " + statusCode);
    }
  }

  /** Records Netty's frames up to the first error, and checks text with the JDK's decoder. */
  private static final class FrameRecorder extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final List<String> events;

    FrameRecorder(List<String> events) {
      this.events = events;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame)
        throws CharacterCodingException {
      byte[] payload = ByteBufUtil.getBytes(frame.content());
      switch (frame) {
        case PongWebSocketFrame _ -> {}
        case PingWebSocketFrame _ -> addEvent(describePayload("ping", payload));
        case CloseWebSocketFrame close -> {
          if (payload.length > 2) {
            checkUtf8(frame.content().slice(2, payload.length - 2));
          }
          addEvent("close " + close.statusCode());
        }
        case TextWebSocketFrame _ -> {
          checkUtf8(frame.content());
          addEvent(describePayload("text", payload));
        }
        default -> addEvent(describePayload("binary", payload));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      addEvent(REJECTED);
    }

    private static void checkUtf8(ByteBuf text) throws CharacterCodingException {
      StandardCharsets.UTF_8.newDecoder().decode(text.nioBuffer());
    }

    private void addEvent(String event) {
      if (events.isEmpty() || !events.getLast().matches(REJECTED + "|close .*")) {
        events.add(event);
      }
    }
  }
}
