package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.KeyRange;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import dev.tenure.api.StorageView;
import java.util.ArrayList;

/**
 * An object that runs the commands in its input, separated by semicolons, and answers with the
 * result of the last. A subclass adds the handlers that a scenario is about.
 */
class ScriptedObject implements DurableObject {
  final ObjectContext context;
  final Storage storage;
  private int fieldValue;

  ScriptedObject(ObjectContext context) {
    this.context = context;
    this.storage = context.getStorage();
  }

  static String describe(StorageView view) {
    var entries = new ArrayList<String>();
    view.list("").forEach(entry -> entries.add(entry.key() + "=" + toText(entry.value())));
    return String.join(" ", entries);
  }

  @Override
  public Response onRequest(Request request) {
    return Response.text(200, runScript(request.body(), null));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    message.reply(toBytes(runScript(message.payload(), connection)));
  }

  @Override
  public byte[] onQuery(Connection connection, byte[] payload) {
    return toBytes(runScript(payload, connection));
  }

  @Override
  public byte[] onCall(ObjectId caller, byte[] payload) {
    return toBytes(runScript(payload, null));
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    runScript(payload, null);
  }

  String runScript(byte[] script, Connection connection) {
    String result = "";
    for (String command : toText(script).split(";", -1)) {
      result = runCommand(command.split(" ", 3), connection);
    }
    return result;
  }

  private String runCommand(String[] words, Connection connection) {
    switch (words[0]) {
      case "get" -> {
        return describe(storage);
      }
      case "count-in-field" -> {
        return String.valueOf(++fieldValue);
      }
      case "describe-connection" -> {
        return connection.getTags() + toText(connection.getAttachment());
      }
      case "count-connections" -> {
        return String.valueOf(context.getConnections().size());
      }
      case "get-connection-count" -> {
        return String.valueOf(context.getConnectionCount());
      }
      case "put" -> storage.put(words[1], toBytes(words[2]));
      case "fill" -> storage.put(words[1], new byte[Integer.parseInt(words[2])]);
      case "append" -> storage.append(words[1], toBytes(words[2]));
      case "remove" -> storage.delete(words[1]);
      case "clear" -> storage.deleteRange(KeyRange.ALL);
      case "throw" -> throw new IllegalStateException("a secret");
      case "error" -> throw new AssertionError();
      case "refuse" -> throw new RefusedException(418, "teapot", "no coffee");
      case "refuse-with" -> throw new RefusedException(words[1], "refused");
      case "subscribe" -> connection.subscribe(words[1]);
      case "unsubscribe" -> connection.unsubscribe(words[1]);
      case "broadcast-except" -> context.broadcastExcept(connection, toBytes(words[1]));
      case "purge" -> context.getHistory().purge();
      case "purge-before-now" -> context.getHistory().purgeBefore(context.getPosition());
      case "require" -> {
        if (storage.get(words[1]).isEmpty()) {
          throw new RefusedException("missing_key", words[1]);
        }
      }
      case "tag" -> connection.addTag(words[1]);
      case "attach" -> connection.setAttachment(toBytes(words[1]));
      case "present" -> connection.setPresence(toBytes(words[1]));
      case "mute" -> connection.setEphemeralAllowed(false);
      case "close" ->
          connection.close(words.length > 1 ? Integer.parseInt(words[1]) : 4000, "done");
      case "broadcast" -> context.broadcast(toBytes(words[1]));
      case "broadcast-to" -> context.broadcastToTag(words[1], toBytes(words[2]));
      case "alarm" ->
          context.setAlarm(words[1], context.getTime().plusSeconds(Long.parseLong(words[2])));
      case "cancel" -> context.deleteAlarm(words[1]);
      case "send" -> context.send(new ObjectId("test", words[1]), toBytes(words[2]));
      case "task" -> context.startTask(words[1], new byte[0]);
      case "delete-object" -> context.deleteObject();
      default -> throw new IllegalArgumentException(words[0]);
    }
    return "";
  }
}
