package dev.tenure.cli.model;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The objects of an export, or of one generation of a backup, as lines of the import format. */
record Cut(String source, Interval interval, Map<ObjectId, Line> lines) {
  /** {@code pendingWorkIds} are the object's alarms, undelivered messages and unfinished tasks. */
  record Line(String text, State state, Position position, Set<String> pendingWorkIds) {}

  private static final Line ABSENT = new Line("", State.EMPTY, null, Set.of());

  static Cut parse(String source, Interval interval, String export, ReferenceModel model) {
    var lines = new LinkedHashMap<ObjectId, Line>();
    for (String text : export.lines().toList()) {
      JsonNode object = JsonMapper.shared().readTree(text);
      if (object.get("type").asString().equals("tenure:deleted")) {
        continue;
      }
      var pendingWorkIds = new HashSet<>(object.path("alarms").findValuesAsString("name"));
      pendingWorkIds.addAll(findPayloads(object.path("outbox")));
      lines.put(
          new ObjectId(object.get("type").asString(), object.get("name").asString()),
          new Line(
              text,
              model.parseState(String.join("", findPayloads(object.path("entries")))),
              Position.parse(object.get("position").asString()),
              pendingWorkIds));
    }
    return new Cut(source, interval, lines);
  }

  /** Returns the values and payloads at any depth of a command's JSON output. */
  static List<String> findPayloads(JsonNode json) {
    return json.findValuesAsString("base64").stream()
        .map(Base64.getDecoder()::decode)
        .map(Codec.STRING::decode)
        .toList();
  }

  Line getLine(ObjectId objectId) {
    return lines.getOrDefault(objectId, ABSENT);
  }
}
