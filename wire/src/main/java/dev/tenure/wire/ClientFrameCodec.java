package dev.tenure.wire;

import dev.tenure.api.Position;
import dev.tenure.wire.ClientFrame.Activate;
import dev.tenure.wire.ClientFrame.Ephemeral;
import dev.tenure.wire.ClientFrame.Hello;
import dev.tenure.wire.ClientFrame.Mirror;
import dev.tenure.wire.ClientFrame.Ping;
import dev.tenure.wire.ClientFrame.Query;
import dev.tenure.wire.ClientFrame.Refresh;
import dev.tenure.wire.ClientFrame.Send;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes and decodes {@link ClientFrame}s. Decoding checks the syntax only; {@link
 * ClientFrameValidator} checks the limits. Decoded frames share no bytes with the input.
 */
public final class ClientFrameCodec {
  private static final int HELLO = 1;
  private static final int SEND = 2;
  private static final int QUERY = 3;
  private static final int EPHEMERAL = 4;
  private static final int REFRESH = 5;
  private static final int PING = 6;
  private static final int ACTIVATE = 7;

  private ClientFrameCodec() {}

  public static byte[] encode(ClientFrame frame) {
    var writer = new ByteWriter();
    writeFrame(writer, frame);
    return writer.toByteArray();
  }

  /** Appends {@code frame} with its header to {@code writer}. */
  public static void writeFrame(ByteWriter writer, ClientFrame frame) {
    int frameIndex = writer.size();
    int bodyIndex =
        Framing.beginFrame(writer, frame instanceof Send send ? send.payload().length : 0);
    Framing.endFrame(writer, frameIndex, bodyIndex, writeBody(writer, frame));
  }

  /** Decodes all frames of one WebSocket message, or throws {@link MalformedDataException}. */
  public static List<ClientFrame> decodeAll(byte[] message) {
    var reader = new ByteReader(message);
    var frames = new ArrayList<ClientFrame>();
    while (reader.hasRemaining()) {
      frames.add(readFrame(reader));
    }
    return frames;
  }

  /** Decodes the next frame, or throws {@link MalformedDataException}, also for an unknown type. */
  public static ClientFrame readFrame(ByteReader reader) {
    int type = reader.readByte();
    ByteReader body = reader.readSlice(reader.readLength());
    return switch (type) {
      case SEND ->
          new Send(
              body.readVarint(),
              body.readVarint(),
              body.readBytes(),
              body.hasRemaining() && body.readBoolean());
      case EPHEMERAL -> new Ephemeral(body.readString(), body.readBytes());
      case QUERY -> new Query(body.readVarint(), body.readBytes());
      case HELLO -> readHelloBody(body);
      case REFRESH -> new Refresh(body.readString(), body.hasRemaining() ? body.readVarint() : 0);
      case PING -> new Ping(body.readVarint(), body.hasRemaining() && body.readBoolean());
      case ACTIVATE -> new Activate(body.readVarint());
      default -> throw new MalformedDataException("unknown client frame type " + type);
    };
  }

  /** Writes the body of {@code frame} and returns its type. Frequent types are tested first. */
  private static int writeBody(ByteWriter writer, ClientFrame frame) {
    return switch (frame) {
      case Send(long number, long confirmedThrough, byte[] payload, boolean isShared) -> {
        writer.writeVarint(number).writeVarint(confirmedThrough).writeBytes(payload);
        if (isShared) {
          writer.writeBoolean(true);
        }
        yield SEND;
      }
      case Ephemeral(String channel, byte[] payload) -> {
        writer.writeString(channel).writeBytes(payload);
        yield EPHEMERAL;
      }
      case Query(long id, byte[] payload) -> {
        writer.writeVarint(id).writeBytes(payload);
        yield QUERY;
      }
      case Hello hello -> {
        writeHelloBody(writer, hello);
        yield HELLO;
      }
      case Refresh(String token, long number) -> {
        writer.writeString(token);
        if (number != 0) {
          writer.writeVarint(number);
        }
        yield REFRESH;
      }
      case Ping(long id, boolean hasWaitingCalls) -> {
        writer.writeVarint(id).writeBoolean(hasWaitingCalls);
        yield PING;
      }
      case Activate(long connectionId) -> {
        writer.writeVarint(connectionId);
        yield ACTIVATE;
      }
    };
  }

  private static void writeHelloBody(ByteWriter writer, Hello hello) {
    writer
        .writeString(hello.clientId())
        .writeString(hello.token())
        .writePosition(hello.lastPosition())
        .writeVarint(hello.confirmedThrough())
        .writeVarint(hello.resendAgeMillis())
        .writeVarint(hello.mirrors().size());
    for (Mirror mirror : hello.mirrors()) {
      writer.writeString(mirror.prefix()).writePosition(mirror.position());
    }
    boolean hasRouteField = hello.acceptsRoutes() || hello.subscriptionTicket() != null;
    boolean hasPresenceField = hello.acceptsPresenceDeltas() || hasRouteField;
    boolean hasSocketId = hello.socketId() != 0 || hasPresenceField;
    boolean hasErasureField = hello.acceptsErasedReplies() || hasSocketId;
    boolean hasMoveFields = hello.isMovable() || hello.moveTicket() != 0 || hasErasureField;
    if (hello.isStandby() || !hello.previousClientId().isEmpty() || hasMoveFields) {
      writer.writeString(hello.previousClientId()).writeBoolean(hello.isStandby());
    }
    if (hasMoveFields) {
      writer.writeBoolean(hello.isMovable()).writeVarint(hello.moveTicket());
    }
    if (hasErasureField) {
      writer.writeBoolean(hello.acceptsErasedReplies());
    }
    if (hasSocketId) {
      writer.writeVarint(hello.socketId());
    }
    if (hasPresenceField) {
      writer.writeBoolean(hello.acceptsPresenceDeltas());
    }
    if (hasRouteField) {
      writer.writeBoolean(hello.acceptsRoutes());
    }
    if (hello.subscriptionTicket() != null) {
      writer.writeBytes(hello.subscriptionTicket());
    }
  }

  private static Hello readHelloBody(ByteReader body) {
    String clientId = body.readString();
    String token = body.readString();
    Position lastPosition = body.readPosition();
    long confirmedThrough = body.readVarint();
    long resendAgeMillis = body.readVarint();
    int mirrorCount = body.readLength();
    if (mirrorCount > Limits.MAX_SUBSCRIPTIONS) {
      throw new MalformedDataException(
          "Hello has %d mirrors; the limit is %d".formatted(mirrorCount, Limits.MAX_SUBSCRIPTIONS));
    }
    var mirrors = new ArrayList<Mirror>(mirrorCount);
    for (int index = 0; index < mirrorCount; index++) {
      mirrors.add(new Mirror(body.readString(), body.readPosition()));
    }
    String previousClientId = body.hasRemaining() ? body.readString() : "";
    boolean isStandby = body.hasRemaining() && body.readBoolean();
    boolean isMovable = body.hasRemaining() && body.readBoolean();
    long moveTicket = body.hasRemaining() ? body.readVarint() : 0;
    return new Hello(
        clientId,
        token,
        lastPosition,
        confirmedThrough,
        resendAgeMillis,
        mirrors,
        previousClientId,
        isStandby,
        isMovable,
        moveTicket,
        body.hasRemaining() && body.readBoolean(),
        body.hasRemaining() ? body.readVarint() : 0,
        body.hasRemaining() && body.readBoolean(),
        body.hasRemaining() && body.readBoolean(),
        body.hasRemaining() ? body.readBytes() : null);
  }
}
