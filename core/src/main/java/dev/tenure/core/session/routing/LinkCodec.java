package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Encodes the values in link messages. The peer protocol's version covers this format. */
final class LinkCodec {
  private static final int ANSWERED = 0;
  private static final int FAILED = 1;
  private static final int DIVERGED = 2;
  private static final int NOT_RUN = 3;
  private static final int INTERRUPTED = 4;

  private LinkCodec() {}

  static void writeTarget(ByteWriter writer, ObjectId objectId, Hints hints) {
    writer.writeString(objectId.type()).writeString(objectId.name());
    writer.writeVarint(hints.hopCount()).writeVarint(hints.unreachable().size());
    for (IncarnationId incarnation : hints.unreachable()) {
      writer.writeUuid(incarnation.value());
    }
    writer
        .writeBoolean(hints.mayCreate())
        .writeBoolean(hints.isNewSocket())
        .writeBoolean(hints.isUrgent());
  }

  static ObjectId readObjectId(ByteReader reader) {
    return ObjectIdCodec.readObjectId(reader);
  }

  static Hints readHints(ByteReader reader) {
    int hopCount = (int) reader.readVarint();
    var unreachable = new ArrayList<IncarnationId>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      unreachable.add(new IncarnationId(reader.readUuid()));
    }
    return new Hints(
        hopCount,
        unreachable,
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        false,
        null);
  }

  static void writePrincipal(ByteWriter writer, Principal principal) {
    writePairs(writer.writeString(principal.name()), principal.claims().entrySet());
    Instant expiresAt = principal.expiresAt();
    writer.writeBoolean(expiresAt != null);
    if (expiresAt != null) {
      writer.writeLong(expiresAt.getEpochSecond()).writeInt(expiresAt.getNano());
    }
  }

  static Principal readPrincipal(ByteReader reader) {
    String name = reader.readString();
    var claims = new TreeMap<String, String>();
    for (Map.Entry<String, String> claim : readPairs(reader)) {
      claims.put(claim.getKey(), claim.getValue());
    }
    try {
      return new Principal(
          name,
          claims,
          reader.readBoolean() ? Instant.ofEpochSecond(reader.readLong(), reader.readInt()) : null);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw new MalformedDataException("invalid principal: " + e.getMessage(), e);
    }
  }

  static void writeAttachment(ByteWriter writer, SessionAttachment attachment) {
    writePrincipal(writer.writeVarint(attachment.connectionId()), attachment.principal());
    writer.writeString(attachment.path()).writeString(attachment.query());
    writer.writeBoolean(attachment.hello() != null);
    if (attachment.hello() != null) {
      ClientFrameCodec.writeFrame(writer, attachment.hello());
    }
    writer.writeBoolean(attachment.savedState() != null);
    if (attachment.savedState() != null) {
      writer.writeBytes(attachment.savedState());
    }
  }

  static SessionAttachment readAttachment(ByteReader reader) {
    return new SessionAttachment(
        reader.readVarint(),
        readPrincipal(reader),
        reader.readString(),
        reader.readString(),
        reader.readBoolean() ? readHello(reader) : null,
        reader.readBoolean() ? reader.readBytes() : null);
  }

  private static ClientFrame.Hello readHello(ByteReader reader) {
    if (ClientFrameCodec.readFrame(reader) instanceof ClientFrame.Hello hello) {
      return hello;
    }
    throw new MalformedDataException("an attachment has a frame other than Hello");
  }

  static void writePlainMessage(ByteWriter writer, PlainMessage message) {
    writer.writeBytes(message.payload()).writeBoolean(message.isText());
  }

  static PlainMessage readPlainMessage(ByteReader reader) {
    return new PlainMessage(reader.readBytes(), reader.readBoolean());
  }

  static void writeInvocation(ByteWriter writer, Invocation invocation) {
    writer.writeBoolean(invocation instanceof Invocation.Call);
    switch (invocation) {
      case Invocation.Call(String operation, byte[] body, boolean isRepeatable) ->
          writer.writeString(operation).writeBytes(body).writeBoolean(isRepeatable);
      case Invocation.Http http -> {
        writePrincipal(writer, http.principal());
        writer.writeString(http.method()).writeString(http.path()).writeString(http.query());
        writePairs(writer, http.headers());
        writer.writeBytes(http.body()).writeBoolean(http.idempotencyKey() != null);
        if (http.idempotencyKey() != null) {
          writer.writeString(http.idempotencyKey());
        }
        writeOptionalPosition(writer, http.lastPosition());
      }
    }
  }

  static Invocation readInvocation(ByteReader reader) {
    if (reader.readBoolean()) {
      return new Invocation.Call(reader.readString(), reader.readBytes(), reader.readBoolean());
    }
    return new Invocation.Http(
        readPrincipal(reader),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        readPairs(reader),
        reader.readBytes(),
        reader.readBoolean() ? reader.readString() : null,
        readOptionalPosition(reader));
  }

  static void writeOutcome(ByteWriter writer, InvocationResult outcome) {
    switch (outcome) {
      case InvocationResult.Answered answered -> {
        writePairs(writer.writeByte(ANSWERED).writeInt(answered.status()), answered.headers());
        writer.writeBytes(answered.body()).writePosition(answered.position());
      }
      case InvocationResult.Failed failed -> {
        failed.error().writeTo(writer.writeByte(FAILED));
        writeOptionalPosition(writer, failed.position());
      }
      case InvocationResult.Diverged(Position position, _) ->
          writer.writeByte(DIVERGED).writePosition(position);
      case InvocationResult.NotRun _ -> writer.writeByte(NOT_RUN);
      case InvocationResult.Interrupted _ -> writer.writeByte(INTERRUPTED);
    }
  }

  static InvocationResult readOutcome(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case ANSWERED ->
          new InvocationResult.Answered(
              reader.readInt(), readPairs(reader), reader.readBytes(), reader.readPosition());
      case FAILED ->
          new InvocationResult.Failed(HostError.readFrom(reader), readOptionalPosition(reader));
      case DIVERGED -> new InvocationResult.Diverged(reader.readPosition());
      case NOT_RUN -> new InvocationResult.NotRun();
      case INTERRUPTED -> new InvocationResult.Interrupted();
      default -> throw new MalformedDataException("unknown outcome tag " + tag);
    };
  }

  static InvocationResult.Answered replaceBody(InvocationResult.Answered answered, byte[] body) {
    return new InvocationResult.Answered(
        answered.status(), answered.headers(), body, answered.position());
  }

  private static void writeOptionalPosition(ByteWriter writer, @Nullable Position position) {
    writer.writeBoolean(position != null);
    if (position != null) {
      writer.writePosition(position);
    }
  }

  private static @Nullable Position readOptionalPosition(ByteReader reader) {
    return reader.readBoolean() ? reader.readPosition() : null;
  }

  private static void writePairs(ByteWriter writer, Collection<Map.Entry<String, String>> pairs) {
    writer.writeVarint(pairs.size());
    for (Map.Entry<String, String> pair : pairs) {
      writer.writeString(pair.getKey()).writeString(pair.getValue());
    }
  }

  private static List<Map.Entry<String, String>> readPairs(ByteReader reader) {
    var pairs = new ArrayList<Map.Entry<String, String>>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      pairs.add(Map.entry(reader.readString(), reader.readString()));
    }
    return pairs;
  }
}
