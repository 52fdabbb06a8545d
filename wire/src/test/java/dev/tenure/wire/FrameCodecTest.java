package dev.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.api.Position;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;

class FrameCodecTest {
  private static final HexFormat HEX = HexFormat.ofDelimiter(" ");

  @Provide
  Arbitrary<ClientFrame> clientFrames() {
    return FrameArbitraries.createClientFrames();
  }

  @Provide
  Arbitrary<ServerFrame> serverFrames() {
    return FrameArbitraries.createServerFrames();
  }

  @Property(tries = 300, seed = "1")
  void decodesEveryBatchOfClientFrames(
      @ForAll @Size(max = 4) List<@From("clientFrames") ClientFrame> frames) {
    var writer = new ByteWriter(0);
    frames.forEach(frame -> ClientFrameCodec.writeFrame(writer, frame));
    assertThat(ClientFrameCodec.decodeAll(writer.toByteArray()))
        .usingRecursiveComparison()
        .isEqualTo(frames);
  }

  @Property(seed = "1")
  void decodesEveryServerFrame(@ForAll("serverFrames") ServerFrame frame) {
    ServerFrame decoded =
        ServerFrameCodec.readFrame(new ByteReader(ServerFrameCodec.encode(frame)));
    assertThat(decoded).hasSameClassAs(frame).usingRecursiveComparison().isEqualTo(frame);
  }

  @Property(seed = "1")
  void refusesEveryTruncatedFrame(
      @ForAll("serverFrames") ServerFrame frame, @ForAll Random random) {
    byte[] encoded = ServerFrameCodec.encode(frame);
    byte[] truncated = Arrays.copyOf(encoded, random.nextInt(1, encoded.length));
    assertThatThrownBy(() -> ServerFrameCodec.decodeAll(truncated))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 5000, seed = "1")
  void throwsOnlyMalformedDataForDamagedFrames(
      @ForAll("clientFrames") ClientFrame clientFrame,
      @ForAll("serverFrames") ServerFrame serverFrame,
      @ForAll Random random) {
    decodeDamaged(ClientFrameCodec.encode(clientFrame), random, ClientFrameCodec::decodeAll);
    decodeDamaged(ServerFrameCodec.encode(serverFrame), random, ServerFrameCodec::decodeAll);
  }

  @Example
  void skipsUnknownServerFramesAndTrailingBodyBytes() {
    assertThat(ServerFrameCodec.decodeAll(HEX.parseHex("7f 02 aa bb 4e 03 07 aa bb")))
        .containsExactly(new ServerFrame.Pong(7));
  }

  @Example
  void refusesUnknownClientFrames() {
    assertThatThrownBy(() -> ClientFrameCodec.decodeAll(HEX.parseHex("3f 00")))
        .hasMessage("unknown client frame type 63");
  }

  @Example
  void encodesTheExampleOfTheProtocolPage() {
    var hello = new ClientFrame.Hello("c1", "", Position.START, 0, 0, List.of());
    assertThat(HEX.formatHex(ClientFrameCodec.encode(hello)))
        .isEqualTo("01 09 02 63 31 00 00 00 00 00 00");
    assertThat(
            HEX.formatHex(
                ClientFrameCodec.encode(new ClientFrame.Send(1, 0, HEX.parseHex("04 01 76")))))
        .isEqualTo("02 06 01 00 03 04 01 76");
    var confirm =
        new ServerFrame.Confirm(1, new Position(2, 300), "1".getBytes(StandardCharsets.UTF_8));
    assertThat(HEX.formatHex(ServerFrameCodec.encode(confirm)))
        .isEqualTo("42 06 01 02 ac 02 01 31");
  }

  @Example
  void checksLimitsInclusively() {
    int window = Limits.MAX_UNCONFIRMED_SENDS;
    assertThat(findCode(new ClientFrame.Send(window + 5, 5, new byte[Limits.MAX_MESSAGE_BYTES])))
        .isNull();
    assertThat(findCode(new ClientFrame.Send(1, 0, new byte[Limits.MAX_MESSAGE_BYTES + 1])))
        .isEqualTo("too_large");
    assertThat(findCode(new ClientFrame.Send(window + 6, 5, new byte[0])))
        .isEqualTo("protocol_error");
    assertThat(findCode(new ClientFrame.Send(5, 5, new byte[0]))).isEqualTo("protocol_error");
    assertThat(findCode(new ClientFrame.Ephemeral("板".repeat(21), new byte[0]))).isNull();
    assertThat(findCode(new ClientFrame.Ephemeral("板".repeat(22), new byte[0])))
        .isEqualTo("too_large");
  }

  private static String findCode(ClientFrame frame) {
    HostError error = ClientFrameValidator.findViolation(frame);
    return error == null ? null : error.code();
  }

  private static void decodeDamaged(byte[] encoded, Random random, Consumer<byte[]> decoder) {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      encoded[random.nextInt(Math.min(encoded.length, 40))] = (byte) random.nextInt();
    }
    Throwable failure = catchThrowable(() -> decoder.accept(encoded));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }
}
