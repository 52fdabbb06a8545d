package dev.tenure.node.script;

import dev.tenure.api.Connection;
import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Storage;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptCommit.Target;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.session.LargeMessage;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.state.Operation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Decodes one {@code commit} message. Its operations call the object API, which checks the limits.
 *
 * <p>Thread: a worker's reader.
 */
final class CommitDecoder {
  private static final int OPERATION_OVERHEAD_BYTES = 96;
  private static final int DEFAULT_REFUSAL_STATUS = 400;

  private final Frame frame;
  private final LongFunction<LargeMessage.Source> sourcesBySocket;
  private long byteCount = OPERATION_OVERHEAD_BYTES;

  private CommitDecoder(Frame frame, LongFunction<LargeMessage.Source> sourcesBySocket) {
    this.sourcesBySocket = sourcesBySocket;
    this.frame = frame;
  }

  /** Returns the transaction, and then one commit for each result of an earlier event. */
  static List<ScriptCommit> decode(
      JsonNode message, Frame frame, LongFunction<LargeMessage.Source> sourcesBySocket) {
    var decoder = new CommitDecoder(frame, sourcesBySocket);
    var operations = new ArrayList<Consumer<Target>>();
    message.path("ops").forEach(operation -> operations.add(decoder.readOperation(operation)));
    long eventId = message.path("event").longValue(ScriptCommit.NO_EVENT);
    boolean isBusy = message.path("isBusy").booleanValue(false);
    var commits = new ArrayList<ScriptCommit>(1);
    ScriptCommit.Result ownResult = null;
    for (JsonNode result : message.path("results")) {
      long finishedId = result.required("event").longValue();
      if (finishedId == eventId) {
        ownResult = decoder.readResult(result);
      } else {
        var other = new CommitDecoder(frame, sourcesBySocket);
        commits.add(
            new ScriptCommit(
                finishedId,
                Principal.SYSTEM,
                List.of(),
                other.readResult(result),
                0,
                isBusy,
                0,
                0,
                other.byteCount));
      }
    }
    long releaseSequence =
        message.has("wantsRelease") ? message.required("sequence").longValue() : 0;
    JsonNode name = message.path("principal");
    Principal principal = name.isString() ? Principal.named(name.stringValue()) : Principal.SYSTEM;
    commits.addFirst(
        new ScriptCommit(
            eventId,
            principal,
            operations,
            ownResult,
            releaseSequence,
            isBusy,
            message.path("autoResponseMillis").longValue(0),
            message.path("failureCount").intValue(0),
            decoder.byteCount));
    return commits;
  }

  private ScriptCommit.Result readResult(JsonNode result) {
    if (result.has("response") || result.has("failure")) {
      ScriptResponse response = ScriptResponse.read(result, frame);
      byteCount += response.body().length;
      JsonNode failure = result.get("failure");
      return new ScriptCommit.Result(
          response.toResponse(),
          response.bodyStream(),
          new byte[0],
          failure == null ? null : readRefusal(failure));
    }
    byte[] reply = result.has("reply") ? readBytes(result.get("reply")) : new byte[0];
    return new ScriptCommit.Result(null, reply, null);
  }

  private static RefusedException readRefusal(JsonNode failure) {
    return new RefusedException(
        Math.clamp(failure.path("status").intValue(DEFAULT_REFUSAL_STATUS), 400, 599),
        failure.required("code").stringValue(),
        failure.path("message").asString(""));
  }

  private Consumer<Target> readOperation(JsonNode operation) {
    byteCount += OPERATION_OVERHEAD_BYTES;
    String name = operation.required(0).stringValue();
    JsonNode first = operation.path(1);
    JsonNode second = operation.path(2);
    return switch (name) {
      case "put" -> {
        String key = readText(first);
        byte[] value = readBytes(second);
        yield onStorage(storage -> storage.put(key, value));
      }
      case "append" -> {
        String key = readText(first);
        byte[] suffix = readBytes(second);
        yield onStorage(storage -> storage.append(key, suffix));
      }
      case "patch" -> createPatch(first.intValue(), ByteBuffer.wrap(readBytes(second)));
      // Bundles of protocol 1 send this in place of a patch.
      case "overwrite" -> {
        String key = readText(first);
        byte[] bytes = readBytes(operation.required(3));
        yield target -> target.overwriteValue(key, second.longValue(), bytes);
      }
      case "delete" -> {
        String key = readText(first);
        yield onStorage(storage -> storage.delete(key));
      }
      case "deleteRange" -> {
        var range = new KeyRange(readText(first), second.stringValue(null));
        yield onStorage(storage -> storage.deleteRange(range));
      }
      case "setAlarm" ->
          onContext(
              context ->
                  context.setAlarm(ScriptHost.ALARM_NAME, Instant.ofEpochMilli(first.longValue())));
      case "deleteAlarm" -> onContext(context -> context.deleteAlarm(ScriptHost.ALARM_NAME));
      case "deleteObject" -> onContext(ObjectContext::deleteObject);
      case "deliver" -> {
        byte[] payload = readBytes(operation.required(3));
        yield onContext(
            context ->
                context.send(new ObjectId(first.stringValue(), second.stringValue()), payload));
      }
      case "listSockets" ->
          onContext(
              context -> {
                var _ =
                    first.isString()
                        ? context.getConnections(first.stringValue())
                        : context.getConnections();
              });
      case "broadcast" -> createBroadcast(readBytes(first), second, operation.path(3));
      case "send" -> createSend(first, second);
      case "publish" -> {
        PlainMessage message = readMessage(second);
        long excludedId = first.longValue(SessionTable.NO_CONNECTION);
        yield target -> target.publishPlainMessage(message, excludedId);
      }
      case "ephemeralPrefix" -> {
        String prefix = readText(second);
        yield target -> target.setEphemeralPrefix(first.longValue(), prefix);
      }
      case "sendLarge" -> {
        long id = first.longValue();
        boolean isText = operation.required(3).booleanValue();
        var large = new LargeMessage(isText, second.longValue(), sourcesBySocket.apply(id));
        yield target -> target.sendLargeMessage(id, large);
      }
      default -> onSocket(first, readSocketOperation(name, second, operation.path(3)));
    };
  }

  private Consumer<Connection> readSocketOperation(String name, JsonNode first, JsonNode second) {
    return switch (name) {
      case "close" -> connection -> connection.close(first.intValue(), second.stringValue(""));
      case "tags" -> {
        List<String> tags = first.valueStream().map(this::readText).toList();
        yield connection -> {
          connection.getTags().stream()
              .filter(tag -> !tags.contains(tag))
              .forEach(connection::removeTag);
          tags.forEach(connection::addTag);
        };
      }
      case "attachment" -> {
        byte[] attachment = readBytes(first);
        yield connection -> connection.setAttachment(attachment);
      }
      case "presence" -> {
        byte[] info = readBytes(first);
        yield connection -> connection.setPresence(info);
      }
      case "subscribe" -> connection -> connection.subscribe(first.stringValue());
      case "unsubscribe" -> connection -> connection.unsubscribe(first.stringValue());
      case "ephemeral" -> connection -> connection.setEphemeralAllowed(first.booleanValue());
      default -> throw new IllegalArgumentException("unknown operation: " + name);
    };
  }

  private static Consumer<Target> createPatch(int pageIndex, ByteBuffer ranges) {
    String key = Operation.DATABASE_PREFIX + HexFormat.of().toHexDigits(pageIndex);
    var overwrites = new ArrayList<Operation.Overwrite>();
    while (ranges.hasRemaining()) {
      int offset = ranges.getInt();
      var bytes = new byte[Objects.checkIndex(ranges.getInt(), ranges.remaining() + 1)];
      ranges.get(bytes);
      overwrites.add(new Operation.Overwrite(key, offset, bytes));
    }
    return target ->
        overwrites.forEach(each -> target.overwriteValue(each.key(), each.offset(), each.bytes()));
  }

  private static Consumer<Target> createBroadcast(byte[] payload, JsonNode tag, JsonNode exceptId) {
    return target ->
        target.broadcast(
            payload,
            tag.stringValue(null),
            exceptId.isNumber() ? target.findConnection(exceptId.longValue()) : null);
  }

  private static Consumer<Target> onContext(Consumer<ObjectContext> operation) {
    return target -> operation.accept(target.getContext());
  }

  private static Consumer<Target> onStorage(Consumer<Storage> operation) {
    return target -> operation.accept(target.getContext().getStorage());
  }

  /** {@code ids} is one socket or a list. A socket that has closed is skipped. */
  private static Consumer<Target> onSocket(JsonNode id, Consumer<Connection> operation) {
    return target -> {
      Connection connection = target.findConnection(id.longValue());
      if (connection != null) {
        operation.accept(connection);
      }
    };
  }

  private Consumer<Target> createSend(JsonNode ids, JsonNode data) {
    long[] connectionIds =
        (ids.isArray() ? ids.valueStream() : Stream.of(ids))
            .mapToLong(JsonNode::longValue)
            .toArray();
    PlainMessage message = readMessage(data);
    return target -> target.sendMessage(connectionIds, message);
  }

  private PlainMessage readMessage(JsonNode data) {
    byte[] payload =
        data.isString() ? readText(data).getBytes(StandardCharsets.UTF_8) : readBytes(data);
    return new PlainMessage(payload, data.isString());
  }

  private String readText(JsonNode text) {
    byteCount += text.stringValue().length();
    return text.stringValue();
  }

  private byte[] readBytes(JsonNode reference) {
    byte[] bytes = frame.copyBytes(reference);
    byteCount += bytes.length;
    return bytes;
  }
}
