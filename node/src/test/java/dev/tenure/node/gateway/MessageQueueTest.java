package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Netty's decoder reads back what the queue writes. */
class MessageQueueTest {
  private final Random random = new Random(1);
  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final MemoryAccount memory = new MemoryAccount(budget, null);
  private final MessageQueue queue = new MessageQueue(memory);

  @Test
  void countsASharedArrayOnceUntilItsLastSocketHasDroppedIt() {
    var other = new MessageQueue(memory);
    EncodedFrame message = EncodedFrame.wrapPlain(new PlainMessage(new byte[100_000], false));
    queue.add(message);
    other.add(message);
    assertThat(getChargedBytes()).isEqualTo(100_000);

    queue.clear();
    assertThat(getChargedBytes()).isEqualTo(100_000);
    other.clear();
    assertThat(getChargedBytes()).isZero();
  }

  private final EmbeddedChannel decoder =
      new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 1 << 20));
  private final List<byte[]> messages = new ArrayList<>();
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesFramesInOrderAndReportsOnlyTheirBoundaries(boolean splitsFrames) {
    queue.setSplitFrames(splitsFrames);
    var expected = new ByteArrayOutputStream();
    var frameEnds = new HashSet<Integer>();
    for (int step = 0; step < 2000 || !queue.isEmpty(); step++) {
      if (step < 2000 && (queue.isEmpty() || random.nextInt(4) > 0)) {
        byte[] bytes = drawBytes(2);
        queue.add(
            EncodedFrame.wrapRun(bytes, bytes.length - 1, ServerFrameCodec.CHANGE, Position.START));
        expected.write(bytes, 0, bytes.length - 1);
        frameEnds.add(expected.size());
      } else {
        decodeChunk();
        assertThat(!queue.isAtBoundary() || frameEnds.contains(received.size())).isTrue();
      }
    }

    assertThat(Arrays.mismatch(received.toByteArray(), expected.toByteArray())).isEqualTo(-1);
    int offset = 0;
    for (byte[] message : messages) {
      offset += message.length;
      assertThat(splitsFrames ? message.length <= 8 << 10 : frameEnds.contains(offset)).isTrue();
    }
  }

  @Test
  void writesEachPlainMessageAsOneEvenIfItIsEmpty() {
    List<byte[]> expected = Stream.generate(() -> drawBytes(0)).limit(500).toList();
    expected.forEach(
        payload -> queue.add(EncodedFrame.wrapPlain(new PlainMessage(payload, false))));
    while (!queue.isEmpty()) {
      decodeChunk();
    }

    assertThat(Arrays.deepEquals(messages.toArray(), expected.toArray())).isTrue();
  }

  private byte[] drawBytes(int minLength) {
    var bytes = new byte[minLength + random.nextInt(1 << random.nextInt(19))];
    random.nextBytes(bytes);
    return bytes;
  }

  private void decodeChunk() {
    ByteBuffer chunk = ByteBuffer.allocate(MessageQueue.MAX_CHUNK_BYTES);
    int maxBytes = random.nextBoolean() ? OutputSocket.CHUNK_BYTES : 4 << 10;
    assertThat(queue.writeChunk(chunk, maxBytes)).isLessThanOrEqualTo(maxBytes);
    decoder.writeInbound(Unpooled.wrappedBuffer(chunk.flip()));
    for (WebSocketFrame frame; (frame = decoder.readInbound()) != null; frame.release()) {
      messages.add(ByteBufUtil.getBytes(frame.content()));
      received.writeBytes(messages.getLast());
    }
  }

  private long getChargedBytes() {
    return budget.getUsedBytes(MemoryPurpose.SOCKET) - memory.getSpareBytes(MemoryPurpose.SOCKET);
  }
}
