package dev.tenure.wire;

import dev.tenure.api.Position;
import dev.tenure.wire.ServerFrame.Answer;
import dev.tenure.wire.ServerFrame.Change;
import dev.tenure.wire.ServerFrame.Close;
import dev.tenure.wire.ServerFrame.Confirm;
import dev.tenure.wire.ServerFrame.Diverged;
import dev.tenure.wire.ServerFrame.Entry;
import dev.tenure.wire.ServerFrame.EphemeralFrom;
import dev.tenure.wire.ServerFrame.Message;
import dev.tenure.wire.ServerFrame.Pong;
import dev.tenure.wire.ServerFrame.Presence;
import dev.tenure.wire.ServerFrame.QueryError;
import dev.tenure.wire.ServerFrame.Reject;
import dev.tenure.wire.ServerFrame.Retry;
import dev.tenure.wire.ServerFrame.State;
import dev.tenure.wire.ServerFrame.Synced;
import dev.tenure.wire.ServerFrame.Welcome;
import dev.tenure.wire.ServerFrame.Window;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes {@link ServerFrame}s. Decoded frames share no bytes with the input. The type
 * constants are public so that a gateway can inspect encoded frames without decoding them.
 */
public final class ServerFrameCodec {
  public static final int WELCOME = 65;
  public static final int CONFIRM = 66;
  public static final int REJECT = 67;
  public static final int RETRY = 68;
  public static final int ANSWER = 69;
  public static final int QUERY_ERROR = 70;
  public static final int STATE = 71;
  public static final int CHANGE = 72;
  public static final int SYNCED = 73;
  public static final int MESSAGE = 74;
  public static final int EPHEMERAL_FROM = 75;
  public static final int PRESENCE = 76;
  public static final int DIVERGED = 77;
  public static final int PONG = 78;
  public static final int CLOSE = 79;
  public static final int WINDOW = 80;
  public static final int READY = 81;
  public static final int MOVE = 82;
  public static final int ROUTE = 83;
  public static final int SUBSCRIPTION_TICKET = 84;

  private static final int PUT = 1;
  private static final int APPEND = 2;
  public static final int DELETE = 3;
  public static final int DELETE_RANGE = 4;

  private ServerFrameCodec() {}

  public static byte[] encode(ServerFrame frame) {
    var writer = new ByteWriter();
    writeFrame(writer, frame);
    return writer.toByteArray();
  }

  /** Appends {@code frame} with its header to {@code writer}. */
  public static void writeFrame(ByteWriter writer, ServerFrame frame) {
    writeFrame(writer, frame, frame instanceof Answer answer ? answer.reply().length : 0);
  }

  /** Saves moving the body if {@code minBodyLength}, a lower bound of its length, is close. */
  public static void writeFrame(ByteWriter writer, ServerFrame frame, int minBodyLength) {
    int frameIndex = writer.size();
    int bodyIndex = Framing.beginFrame(writer, minBodyLength);
    Framing.endFrame(writer, frameIndex, bodyIndex, writeBody(writer, frame));
  }

  /** Decodes all frames of one WebSocket message, and skips those of unknown types. */
  public static List<ServerFrame> decodeAll(byte[] message) {
    var reader = new ByteReader(message);
    var frames = new ArrayList<ServerFrame>();
    while (reader.hasRemaining()) {
      ServerFrame frame = readKnownFrame(reader);
      if (frame != null) {
        frames.add(frame);
      }
    }
    return frames;
  }

  /** Decodes the next frame, or throws {@link MalformedDataException}, also for an unknown type. */
  public static ServerFrame readFrame(ByteReader reader) {
    int frameIndex = reader.getIndex();
    ServerFrame frame = readKnownFrame(reader);
    if (frame == null) {
      throw new MalformedDataException(
          "unknown server frame type " + Byte.toUnsignedInt(reader.getBuffer()[frameIndex]));
    }
    return frame;
  }

  /** Consumes the next frame, and returns null if a newer protocol revision defines its type. */
  public static @Nullable ServerFrame readKnownFrame(ByteReader reader) {
    int type = reader.readByte();
    ByteReader body = reader.readSlice(reader.readLength());
    return switch (type) {
      case CONFIRM ->
          new Confirm(
              body.readVarint(),
              body.readPosition(),
              body.readBytes(),
              body.hasRemaining() && body.readBoolean());
      case CHANGE -> readChangeBody(body);
      case EPHEMERAL_FROM ->
          new EphemeralFrom(body.readVarint(), body.readString(), body.readBytes());
      case WELCOME ->
          new Welcome(
              body.readVarint(),
              body.readPosition(),
              body.readString(),
              body.readString(),
              body.hasRemaining() ? body.readString() : "",
              body.hasRemaining() ? body.readVarint() : Welcome.UNSTATED_EPOCH,
              body.hasRemaining() && body.readBoolean());
      case REJECT ->
          new Reject(body.readVarint(), body.readPosition(), body.readString(), body.readString());
      case RETRY -> new Retry(body.readVarint(), body.readVarint(), body.readString());
      case ANSWER -> new Answer(body.readVarint(), body.readPosition(), body.readBytes());
      case QUERY_ERROR -> new QueryError(body.readVarint(), HostError.readFrom(body));
      case STATE -> readStateBody(body);
      case SYNCED -> new Synced(body.readString(), body.readPosition());
      case MESSAGE -> new Message(body.readBytes());
      case PRESENCE ->
          new Presence(body.readVarint(), body.readBoolean(), body.readString(), body.readBytes());
      case DIVERGED -> new Diverged(body.readPosition());
      case PONG -> new Pong(body.readVarint());
      case WINDOW -> new Window(body.readVarint(), body.hasRemaining() ? body.readVarint() : 0);
      case READY -> new ServerFrame.Ready(body.hasRemaining() && body.readBoolean());
      case MOVE ->
          new ServerFrame.Move(
              body.readVarint(), body.readBoolean(), body.hasRemaining() && body.readBoolean());
      case ROUTE -> readRouteBody(body);
      case SUBSCRIPTION_TICKET -> new ServerFrame.SubscriptionTicket(body.readBytes());
      case CLOSE -> new Close(HostError.readFrom(body));
      default -> null;
    };
  }

  /** Writes the body of {@code frame} and returns its type. Frequent types are tested first. */
  private static int writeBody(ByteWriter writer, ServerFrame frame) {
    return switch (frame) {
      case Confirm(long number, Position position, byte[] reply, boolean isReplyErased) -> {
        writer.writeVarint(number).writePosition(position).writeBytes(reply);
        if (isReplyErased) {
          writer.writeBoolean(true);
        }
        yield CONFIRM;
      }
      case Change(Position position, List<ChangeOperation> operations) -> {
        writer.writePosition(position).writeVarint(operations.size());
        for (ChangeOperation operation : operations) {
          writeOperation(writer, operation);
        }
        yield CHANGE;
      }
      case EphemeralFrom(long connectionId, String channel, byte[] payload) -> {
        writer.writeVarint(connectionId).writeString(channel).writeBytes(payload);
        yield EPHEMERAL_FROM;
      }
      case Answer(long id, Position position, byte[] reply) -> {
        writer.writeVarint(id).writePosition(position).writeBytes(reply);
        yield ANSWER;
      }
      case Message(byte[] payload) -> {
        writer.writeBytes(payload);
        yield MESSAGE;
      }
      case Welcome(
              long connectionId,
              Position position,
              String ownerName,
              String ownerUrl,
              String principal,
              long deletedEpoch,
              boolean isPresenceRetained) -> {
        writer.writeVarint(connectionId).writePosition(position);
        writer.writeString(ownerName).writeString(ownerUrl).writeString(principal);
        if (deletedEpoch != Welcome.UNSTATED_EPOCH) {
          writer.writeVarint(deletedEpoch);
          if (isPresenceRetained) {
            writer.writeBoolean(true);
          }
        }
        yield WELCOME;
      }
      case Reject(long number, Position position, String code, String message) -> {
        writer.writeVarint(number).writePosition(position).writeString(code).writeString(message);
        yield REJECT;
      }
      case Retry(long fromNumber, long retryAfterMillis, String code) -> {
        writer.writeVarint(fromNumber).writeVarint(retryAfterMillis).writeString(code);
        yield RETRY;
      }
      case QueryError(long id, HostError error) -> {
        error.writeTo(writer.writeVarint(id));
        yield QUERY_ERROR;
      }
      case State state -> {
        writeStateBody(writer, state);
        yield STATE;
      }
      case Synced(String prefix, Position position) -> {
        writer.writeString(prefix).writePosition(position);
        yield SYNCED;
      }
      case Presence(long connectionId, boolean joined, String principal, byte[] info) -> {
        writer.writeVarint(connectionId).writeBoolean(joined);
        writer.writeString(principal).writeBytes(info);
        yield PRESENCE;
      }
      case Diverged(Position survivingPosition) -> {
        writer.writePosition(survivingPosition);
        yield DIVERGED;
      }
      case Pong(long id) -> {
        writer.writeVarint(id);
        yield PONG;
      }
      case Window(long size, long intervalMillis) -> {
        writer.writeVarint(size).writeVarint(intervalMillis);
        yield WINDOW;
      }
      case ServerFrame.Ready(boolean isDiverged) -> {
        if (isDiverged) {
          writer.writeBoolean(true);
        }
        yield READY;
      }
      case ServerFrame.Move(long ticket, boolean isLeaving, boolean isToOwner) -> {
        writer.writeVarint(ticket).writeBoolean(isLeaving);
        if (isToOwner) {
          writer.writeBoolean(true);
        }
        yield MOVE;
      }
      case ServerFrame.Route(String gatewayName, List<ServerFrame.RouteNode> nodes) -> {
        writer.writeString(gatewayName).writeVarint(nodes.size());
        nodes.forEach(node -> writer.writeString(node.name()).writeVarint(node.addressHash()));
        yield ROUTE;
      }
      case ServerFrame.SubscriptionTicket(byte[] ticket) -> {
        writer.writeBytes(ticket);
        yield SUBSCRIPTION_TICKET;
      }
      case Close(HostError error) -> {
        error.writeTo(writer);
        yield CLOSE;
      }
    };
  }

  private static void writeStateBody(ByteWriter writer, State state) {
    writer.writeString(state.prefix()).writePosition(state.position());
    writer.writeBoolean(state.first()).writeBoolean(state.last());
    writer.writeVarint(state.entries().size());
    for (Entry entry : state.entries()) {
      writer.writeString(entry.key()).writeBytes(entry.value());
    }
  }

  private static ServerFrame.Route readRouteBody(ByteReader body) {
    String gatewayName = body.readString();
    var nodes = new ArrayList<ServerFrame.RouteNode>();
    for (int remaining = body.readLength(); remaining > 0; remaining--) {
      nodes.add(new ServerFrame.RouteNode(body.readString(), body.readVarint()));
    }
    return new ServerFrame.Route(gatewayName, nodes);
  }

  private static State readStateBody(ByteReader body) {
    String prefix = body.readString();
    Position position = body.readPosition();
    boolean first = body.readBoolean();
    boolean last = body.readBoolean();
    var entries = new ArrayList<Entry>();
    for (int remaining = body.readLength(); remaining > 0; remaining--) {
      entries.add(new Entry(body.readString(), body.readBytes()));
    }
    return new State(prefix, position, first, last, entries);
  }

  public static void writeOperation(ByteWriter writer, ChangeOperation operation) {
    switch (operation) {
      case ChangeOperation.Put(String key, byte[] value) ->
          writer.writeByte(PUT).writeString(key).writeBytes(value);
      case ChangeOperation.Append(String key, byte[] suffix) ->
          writer.writeByte(APPEND).writeString(key).writeBytes(suffix);
      case ChangeOperation.Delete(String key) -> writer.writeByte(DELETE).writeString(key);
      case ChangeOperation.DeleteRange(String fromKey, String toKey) ->
          writer.writeByte(DELETE_RANGE).writeString(fromKey).writeString(toKey);
    }
  }

  private static Change readChangeBody(ByteReader body) {
    Position position = body.readPosition();
    int operationCount = body.readLength();
    if (operationCount == 1) {
      return new Change(position, List.of(readOperation(body)));
    }
    var operations = new ArrayList<ChangeOperation>();
    for (int index = 0; index < operationCount; index++) {
      operations.add(readOperation(body));
    }
    return new Change(position, operations);
  }

  private static ChangeOperation readOperation(ByteReader body) {
    int tag = body.readByte();
    return switch (tag) {
      case PUT -> new ChangeOperation.Put(body.readString(), body.readBytes());
      case APPEND -> new ChangeOperation.Append(body.readString(), body.readBytes());
      case DELETE -> new ChangeOperation.Delete(body.readString());
      case DELETE_RANGE -> new ChangeOperation.DeleteRange(body.readString(), body.readString());
      default -> throw new MalformedDataException("unknown change operation tag " + tag);
    };
  }
}
