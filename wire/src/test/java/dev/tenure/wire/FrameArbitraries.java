package dev.tenure.wire;

import dev.tenure.api.Position;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

/** Generates frames of every type, with lengths on both sides of each varint boundary. */
final class FrameArbitraries {
  private final Random random;

  private FrameArbitraries(Random random) {
    this.random = random;
  }

  static Arbitrary<ClientFrame> createClientFrames() {
    return Arbitraries.randomValue(random -> new FrameArbitraries(random).drawClientFrame());
  }

  static Arbitrary<ServerFrame> createServerFrames() {
    return Arbitraries.randomValue(random -> new FrameArbitraries(random).drawServerFrame());
  }

  private ClientFrame drawClientFrame() {
    return switch (random.nextInt(7)) {
      case 0 ->
          new ClientFrame.Hello(
              drawText(),
              drawText(),
              drawPosition(),
              drawNumber(),
              drawNumber(),
              drawList(() -> new ClientFrame.Mirror(drawText(), drawPosition())),
              random.nextBoolean() ? "" : drawText(),
              random.nextBoolean(),
              random.nextBoolean(),
              random.nextBoolean() ? 0 : drawNumber(),
              random.nextBoolean(),
              random.nextBoolean() ? 0 : drawNumber(),
              random.nextBoolean(),
              random.nextBoolean(),
              random.nextBoolean() ? null : drawBytes());
      case 1 -> new ClientFrame.Send(drawNumber(), drawNumber(), drawBytes());
      case 2 -> new ClientFrame.Query(drawNumber(), drawBytes());
      case 3 -> new ClientFrame.Ephemeral(drawText(), drawBytes());
      case 4 -> new ClientFrame.Refresh(drawText(), random.nextBoolean() ? 0 : drawNumber());
      case 5 -> new ClientFrame.Activate(drawNumber());
      default -> new ClientFrame.Ping(drawNumber(), random.nextBoolean());
    };
  }

  private ServerFrame drawServerFrame() {
    return switch (random.nextInt(20)) {
      case 0 ->
          new ServerFrame.Welcome(
              drawNumber(),
              drawPosition(),
              drawText(),
              drawText(),
              drawText(),
              drawNumber(),
              random.nextBoolean());
      case 1 -> new ServerFrame.Confirm(drawNumber(), drawPosition(), drawBytes());
      case 2 -> new ServerFrame.Reject(drawNumber(), drawPosition(), drawText(), drawText());
      case 3 -> new ServerFrame.Retry(drawNumber(), drawNumber(), drawText());
      case 4 -> new ServerFrame.Answer(drawNumber(), drawPosition(), drawBytes());
      case 5 -> new ServerFrame.QueryError(drawNumber(), drawError());
      case 6 ->
          new ServerFrame.State(
              drawText(),
              drawPosition(),
              random.nextBoolean(),
              random.nextBoolean(),
              drawList(() -> new ServerFrame.Entry(drawText(), drawBytes())));
      case 7 -> new ServerFrame.Change(drawPosition(), drawList(this::drawOperation));
      case 8 -> new ServerFrame.Synced(drawText(), drawPosition());
      case 9 -> new ServerFrame.Message(drawBytes());
      case 10 -> new ServerFrame.EphemeralFrom(drawNumber(), drawText(), drawBytes());
      case 11 ->
          new ServerFrame.Presence(drawNumber(), random.nextBoolean(), drawText(), drawBytes());
      case 12 -> new ServerFrame.Diverged(drawPosition());
      case 13 -> new ServerFrame.Pong(drawNumber());
      case 14 -> new ServerFrame.Window(drawNumber(), drawNumber());
      case 16 -> new ServerFrame.Move(drawNumber(), random.nextBoolean(), random.nextBoolean());
      case 17 ->
          new ServerFrame.Route(
              drawText(), drawList(() -> new ServerFrame.RouteNode(drawText(), drawNumber())));
      case 18 -> new ServerFrame.SubscriptionTicket(drawBytes());
      case 15 -> new ServerFrame.Ready(random.nextBoolean());
      default -> new ServerFrame.Close(drawError());
    };
  }

  private ChangeOperation drawOperation() {
    return switch (random.nextInt(4)) {
      case 0 -> new ChangeOperation.Put(drawText(), drawBytes());
      case 1 -> new ChangeOperation.Append(drawText(), drawBytes());
      case 2 -> new ChangeOperation.Delete(drawText());
      default -> new ChangeOperation.DeleteRange(drawText(), drawText());
    };
  }

  private HostError drawError() {
    Outcome outcome = random.nextBoolean() ? Outcome.REFUSED : Outcome.UNKNOWN;
    return new HostError(drawText(), outcome, drawText(), drawNumber());
  }

  private <T> List<T> drawList(Supplier<T> elements) {
    return Stream.generate(elements).limit(random.nextInt(4)).toList();
  }

  private Position drawPosition() {
    return new Position(drawNumber(), drawNumber());
  }

  private long drawNumber() {
    return random.nextLong() >>> random.nextInt(1, 64);
  }

  private byte[] drawBytes() {
    int[] baseLengths = {0, 0, 0, 110, 110, 16_365};
    byte[] bytes = new byte[baseLengths[random.nextInt(baseLengths.length)] + random.nextInt(24)];
    random.nextBytes(bytes);
    return bytes;
  }

  private String drawText() {
    return String.join(
        "",
        drawList(() -> List.of("a", "/", "\0", "é", "板", "🖊", "\ufffd").get(random.nextInt(7))));
  }
}
