package dev.tenure.node.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Encodes the messages to an instance. Thread: a worker's writer. */
final class EventEncoder {
  private static final int NORMAL_CLOSURE = 1000;

  private EventEncoder() {}

  /** Returns the state in as many frames as it needs, and then the activation. */
  static WorkerProcess.Output encodeActivation(
      long generation,
      ObjectId objectId,
      StateSnapshot state,
      List<ScriptEvent.Socket> sockets,
      ScriptHost.InstanceLimits limits) {
    Iterator<Entry> entries = state.scan("", null, false);
    return frame -> {
      if (entries.hasNext()) {
        JsonGenerator json = frame.startMessage("load").writeNumberProperty("g", generation);
        json.writeArrayPropertyStart("entries");
        do {
          Entry entry = entries.next();
          json.writeStartArray().writeString(entry.key());
          frame.writeBytes(entry.value());
          json.writeEndArray();
        } while (entries.hasNext() && frame.getByteCount() < WorkerProcess.TARGET_FRAME_BYTES);
        json.writeEndArray().writeEndObject();
        return false;
      }
      JsonGenerator json = frame.startMessage("activate").writeNumberProperty("g", generation);
      writeObjectId(json, objectId);
      json.writeNumberProperty("maxStateBytes", limits.maxStateBytes());
      json.writeNumberProperty("windowBytes", limits.windowBytes());
      Operation.SetAlarm alarm = state.getAlarm(ScriptHost.ALARM_NAME);
      if (alarm != null) {
        json.writeNumberProperty("alarm", AlarmRetry.decode(alarm).originalMillis());
      }
      json.writeArrayPropertyStart("sockets");
      sockets.forEach(socket -> writeSocket(frame, socket));
      json.writeEndArray().writeEndObject();
      return true;
    };
  }

  /** Writes the properties that describe {@code event}. */
  static void writeEvent(FrameWriter frame, ScriptEvent event) {
    JsonGenerator json = frame.getJson().writeName("kind");
    switch (event) {
      case ScriptEvent.Http(var request) -> {
        json.writeString("request");
        ScriptRequest.fromInvocation(request).writeTo(frame);
        writePrincipal(json, request.principal());
      }
      case ScriptEvent.Alarm(long timeMillis, int retryCount) ->
          json.writeString("alarm")
              .writeNumberProperty("time", timeMillis)
              .writeNumberProperty("retryCount", retryCount);
      case ScriptEvent.Open(var socket, boolean isResume) -> {
        if (socket.isPlain()) {
          String token = socket.request().path().replaceFirst(ScriptResponse.ATTACH_PREFIX, "");
          json.writeString("attach").writeStringProperty("token", token);
        } else {
          json.writeString("open").writeBooleanProperty("isResume", isResume);
        }
        json.writeName("socket");
        writeSocket(frame, socket);
      }
      case ScriptEvent.Close(var socket, SessionEnd cause) -> {
        boolean wasClean = cause == SessionEnd.CLOSED;
        json.writeString("close")
            .writeNumberProperty("code", wasClean ? NORMAL_CLOSURE : CloseFrames.ABNORMAL)
            .writeStringProperty("reason", "")
            .writeBooleanProperty("wasClean", wasClean)
            .writeBooleanProperty("isSilent", cause == SessionEnd.DETACHED)
            .writeName("socket");
        writeSocket(frame, socket);
      }
      case ScriptEvent.Plain(long socketId, PlainMessage message)
          when CloseFrames.isCloseFrame(message) ->
          CloseFrames.writeProperties(
              json.writeString("closeFrame").writeNumberProperty("socket", socketId), message);
      case ScriptEvent.Plain(long socketId, PlainMessage message) -> {
        json.writeString("message").writeNumberProperty("socket", socketId);
        if (message.isText()) {
          json.writeStringProperty("data", new String(message.payload(), StandardCharsets.UTF_8));
        } else {
          frame.writeBytesProperty("data", message.payload());
        }
      }
      case ScriptEvent.Send(long socketId, Principal principal, byte[] payload) ->
          writeCall(frame, "send", socketId, principal, payload);
      case ScriptEvent.Query(long socketId, Principal principal, byte[] payload) ->
          writeCall(frame, "query", socketId, principal, payload);
      case ScriptEvent.Restored(var restore) ->
          json.writeString("restore")
              .writeStringProperty("source", restore.source().toString())
              .writeStringProperty("previous", restore.previous().toString());
      case ScriptEvent.ConnectionLost(long socketId) ->
          json.writeString("lost").writeNumberProperty("socket", socketId);
      case ScriptEvent.Delivery(ObjectId sender, byte[] payload) -> {
        writeObjectId(json.writeString("delivery").writeObjectPropertyStart("sender"), sender);
        json.writeEndObject();
        frame.writeBytesProperty("data", payload);
      }
    }
  }

  static void writeObjectId(JsonGenerator json, ObjectId objectId) {
    json.writeStringProperty("type", objectId.type()).writeStringProperty("name", objectId.name());
  }

  private static void writeCall(
      FrameWriter frame, String kind, long socketId, Principal principal, byte[] payload) {
    JsonGenerator json = frame.getJson().writeString(kind).writeNumberProperty("socket", socketId);
    if (!principal.equals(Principal.ANONYMOUS)) {
      writePrincipal(json, principal);
    }
    frame.writeBytesProperty("data", payload);
  }

  private static void writeSocket(FrameWriter frame, ScriptEvent.Socket socket) {
    JsonGenerator json = frame.getJson().writeStartObject();
    json.writeNumberProperty("id", socket.id()).writeBooleanProperty("isPlain", socket.isPlain());
    json.writeArrayPropertyStart("openOrder");
    json.writeNumber(socket.openOrder().epoch()).writeNumber(socket.openOrder().number());
    json.writeEndArray();
    json.writeStringProperty("path", socket.isPlain() ? "" : socket.request().path());
    json.writeStringProperty("query", socket.request().query());
    writePrincipal(json, socket.principal());
    json.writeArrayPropertyStart("tags");
    socket.state().tags().forEach(json::writeString);
    json.writeEndArray();
    json.writeArrayPropertyStart("prefixes");
    socket.state().prefixes().forEach(json::writeString);
    json.writeEndArray();
    if (socket.autoResponseMillis() != 0) {
      json.writeNumberProperty("autoResponseMillis", socket.autoResponseMillis());
    }
    frame.writeBytesProperty("attachment", socket.state().attachment());
    json.writeEndObject();
  }

  static void writePrincipal(JsonGenerator json, Principal principal) {
    json.writeObjectPropertyStart("principal").writeStringProperty("name", principal.name());
    json.writeObjectPropertyStart("claims");
    principal.claims().forEach(json::writeStringProperty);
    json.writeEndObject();
    if (principal.expiresAt() != null) {
      json.writeNumberProperty("expiresAt", principal.expiresAt().toEpochMilli());
    }
    json.writeEndObject();
  }
}
