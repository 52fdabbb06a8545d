package dev.tenure.e2e.objectapi.application;

import dev.tenure.api.Alarm;
import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Restore;
import dev.tenure.api.Storage;
import dev.tenure.api.StorageView;
import dev.tenure.api.TaskResult;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Exposes the object API as text commands: {@code VERB [KEY [VALUE]]}, in a POST body or a message.
 * Handlers that the host starts append to keys that tests read with {@code GET /KEY}.
 */
public abstract class Probe implements DurableObject {
  record Profile(String name, int age) {}

  private static final String MEMBERSHIP_QUERY = "get-member";

  final Storage storage;
  private final ObjectContext context;
  private int admittedCount;

  Probe(ObjectContext context) {
    this.context = context;
    this.storage = context.getStorage();
  }

  @Override
  public Response onRequest(Request request) {
    if (request.method().equals("GET")) {
      return Response.text(200, readText(storage, String.join("/", request.getPathSegments())));
    }
    String[] words = splitCommand(request.body());
    return switch (words[0]) {
      case "call" ->
          context
              .call(toProbeId(words[1]), encode(words[2]))
              .respondWith(reply -> Response.bytes(200, reply));
      case "copy" ->
          context
              .copyFrom(toProbeId(words[1]))
              .respondWith(position -> Response.text(200, position.toString()));
      case "read-at-position" ->
          context
              .getHistory()
              .readStateAt(Position.parse(words[2]))
              .respondWith(state -> Response.text(200, readText(state.storage(), words[1])));
      case "read-at-time" ->
          context
              .getHistory()
              .readStateAt(Instant.parse(words[2]))
              .respondWith(state -> Response.text(200, readText(state.storage(), words[1])));
      case "list-writes" ->
          context
              .getHistory()
              .readWrites(0, 1)
              .respondWith(
                  writes ->
                      Response.text(
                          200, writes.getFirst().position() + " " + writes.getFirst().principal()));
      default -> Response.text(200, runCommand(words[0], words[1], words[2]));
    };
  }

  @Override
  public void onOpen(Connection connection) {
    if (storage.containsKey("revoked")) {
      throw new RefusedException(403, "revoked", "the permission was removed");
    }
    String team = connection.getRequest().getQueryParameter("team").orElse("none");
    connection.addTag(team);
    connection.setAttachment(encode("opened in epoch " + context.getPosition().epoch()));
    connection.setPresence(encode(team));
    connection.subscribe("");
    connection.getRequest().getQueryParameter("directory").ifPresent(this::checkMembership);
  }

  private void checkMembership(String directoryName) {
    context
        .call(toProbeId(directoryName), encode(MEMBERSHIP_QUERY))
        .admitWith(
            member -> {
              if (!Codec.STRING.decode(member).equals(context.getPrincipal().name())) {
                throw new RefusedException(403, "not_a_member", "the directory lacks this user");
              }
            });
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    String[] words = splitCommand(message.payload());
    message.reply(encode(runCommand(words[0], words[1], words[2])));
  }

  @Override
  public byte[] onQuery(Connection connection, byte[] payload) {
    return connection.getAttachment();
  }

  @Override
  public void onResume(Connection connection) {
    appendText("resumed", connection.getPrincipal().name());
  }

  @Override
  public void onClose(Connection connection) {
    appendText("closed", connection.getPrincipal().name());
  }

  @Override
  public void onRestore(Restore restore) {
    context.send(toProbeId(context.getId().name() + "-index"), encode(readText(storage, "title")));
  }

  @Override
  public void onDeactivate() {
    System.out.println("deactivated " + context.getId());
  }

  @Override
  public void onDelete() {
    context.send(toProbeId("deletions"), encode(context.getId().name()));
  }

  @Override
  public void onAlarm(Alarm alarm) {
    if (alarm.attempt() == 1) {
      throw new IllegalStateException("the first attempt fails on purpose");
    }
    appendText("alarms", alarm.name());
    context.send(toProbeId(alarm.name()), encode("alarm"));
  }

  @Override
  public byte[] onCall(ObjectId caller, byte[] payload) {
    if (Codec.STRING.decode(payload).equals(MEMBERSHIP_QUERY)) {
      return encode(readText(storage, "member"));
    }
    return encode(caller + " sent " + Codec.STRING.decode(payload));
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    appendText("inbox", Codec.STRING.decode(payload));
  }

  @Override
  public void onTaskResult(TaskResult result) {
    appendText(
        "tasks",
        switch (result) {
          case TaskResult.Succeeded succeeded -> Codec.STRING.decode(succeeded.value());
          case TaskResult.Failed failed -> failed.message();
        });
  }

  private String runCommand(String verb, String key, String value) {
    Codec<Profile> profileCodec = context.getEnvironment().getJsonCodec(Profile.class);
    switch (verb) {
      case "put" -> storage.put(key, value, Codec.STRING);
      case "put-profile" -> storage.put(key, new Profile(value, 7), profileCodec);
      case "put-oversized" -> storage.put(key, new byte[9 << 20]);
      case "set-alarm" ->
          context.setAlarm(key, context.getTime().plusMillis(Long.parseLong(value)));
      case "delete-alarm" -> context.deleteAlarm(key);
      case "send" -> context.send(toProbeId(key), encode(value));
      case "start-task" -> context.startTask(key, encode(value));
      case "broadcast" -> context.broadcastToTag(key, encode(value));
      case "revoke" -> {
        storage.put("revoked", key, Codec.STRING);
        context.getConnections(key).forEach(connection -> connection.close(4003, "revoked"));
      }
      case "admit" -> {
        if (admittedCount == 10) {
          throw new RefusedException(429, "limit_exceeded", "10 are admitted");
        }
        admittedCount++;
      }
      case "erase" -> {
        storage.delete(key);
        context.getHistory().purge();
      }
      case "pin" -> context.getHistory().pin(key, context.getPosition());
      case "delete-object" -> context.deleteObject();
      case "throw" -> {
        storage.put(key, value, Codec.STRING);
        context.send(toProbeId(key), encode(value));
        throw new IllegalStateException("thrown on purpose");
      }
      case "block" -> {
        while (true) {
          LockSupport.park();
        }
      }
      case "spin" -> {
        while (true) {
          Thread.onSpinWait();
        }
      }
      case "halt" -> Runtime.getRuntime().halt(1);
      default -> {
        return runReadCommand(verb, key, profileCodec);
      }
    }
    return context.getTime().toString();
  }

  private String runReadCommand(String verb, String key, Codec<Profile> profileCodec) {
    return switch (verb) {
      case "get-profile" -> storage.get(key, profileCodec).orElseThrow().name();
      case "get-position" -> storage.getPosition(key).orElseThrow().toString();
      case "get-setting" -> context.getEnvironment().getSetting(key).orElseThrow();
      case "get-secret" -> context.getEnvironment().getSecret(key).orElseThrow();
      default -> throw new RefusedException("unknown_verb", verb);
    };
  }

  final void appendText(String key, String text) {
    storage.append(key, encode(text + ";"));
  }

  private static String readText(StorageView view, String key) {
    return key.isEmpty() ? "" : view.get(key, Codec.STRING).orElse("");
  }

  private static String[] splitCommand(byte[] command) {
    return (Codec.STRING.decode(command) + "  ").split(" ", -1);
  }

  private static ObjectId toProbeId(String name) {
    return new ObjectId("probe", name);
  }

  private static byte[] encode(String text) {
    return Codec.STRING.encode(text);
  }
}
