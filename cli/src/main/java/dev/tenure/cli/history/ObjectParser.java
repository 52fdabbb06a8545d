package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.HostStateValidator;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Operation.AddOutboxEntry;
import dev.tenure.core.storage.state.Operation.Put;
import dev.tenure.core.storage.state.Operation.SetAlarm;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.node.script.IdScheme;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.Limits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Checks one JSON object of the import format, and converts it into operations. */
final class ObjectParser {
  /** The type of a tombstone's line, whose name is an {@link ObjectKey}. No object can have it. */
  static final String DELETED_TYPE = "tenure:deleted";

  static final Envelope HOST_STATE_ENVELOPE =
      new Envelope("field", "TNHS", Limits.MAX_TRANSACTION_BYTES);

  static final Envelope APPLIED_WORK_ENVELOPE =
      new Envelope("field", "TNAW", AppliedWorkBuilder.MAX_BYTES + Long.BYTES);

  /** Leaves room for every later epoch and id within the 18 digits of a position. */
  private static final long MAX_COUNTER = 1L << 53;

  /** The bytes ff 00 4a 53 and a format byte, in Base64. */
  private static final String SCRIPT_VALUE_HEADER = "/wBKUw";

  private static final Set<String> OBJECT_FIELDS =
      Set.of(
          "formatVersion",
          "type",
          "name",
          "schemaVersion",
          "position",
          "distinctIds",
          "entries",
          "alarms",
          "outbox",
          "hostState",
          "appliedWork");
  private static final Set<String> ENTRY_FIELDS = Set.of("key", "text", "base64");
  private static final Set<String> ALARM_FIELDS =
      Set.of("name", "time", "originalTime", "failureCount");
  private static final Set<String> TASK_FIELDS = Set.of("id", "task", "taskId", "text", "base64");
  private static final Set<String> MESSAGE_FIELDS =
      Set.of("id", "target", "cluster", "order", "salvaged", "text", "base64");

  private ObjectParser() {}

  /** Throws {@link IllegalArgumentException} or {@code MalformedDataException} for bad input. */
  static ObjectImporter.Line parseObject(JsonNode node) {
    // A newer version may have other fields, so it is reported first.
    JsonNode version = node.path("formatVersion");
    if (version.isInt()) {
      FormatVersion.requireReadable(version.intValue());
    }
    var fields = new JsonFields(node, OBJECT_FIELDS);
    FormatVersion.requireReadable(fields.getInteger("formatVersion", 1));
    if (fields.getString("type").equals(DELETED_TYPE)) {
      return parseDeletedName(fields, node);
    }
    var id = new ObjectId(fields.getString("type"), fields.getString("name"));
    if (!fields.has("entries")) {
      throw new IllegalArgumentException("\"entries\" must be an array");
    }
    var operations =
        new ArrayList<Operation>(
            parseUnique(fields.getArray("entries"), "key", ObjectParser::parseEntry, Put::key));
    operations.addAll(
        parseUnique(fields.getArray("alarms"), "alarm", ObjectParser::parseAlarm, SetAlarm::name));
    operations.addAll(
        parseUnique(
            fields.getArray("outbox"),
            "outbox id",
            ObjectParser::parseOutboxEntry,
            AddOutboxEntry::id));
    var batches = new ArrayList<OperationBatch>();
    for (JsonNode part : fields.getArray("hostState")) {
      byte[] stored = JsonFields.decodeBase64("\"hostState\"", part);
      batches.add(OperationBatch.decode(HOST_STATE_ENVELOPE.unwrap("\"hostState\"", stored)));
    }
    HostStateValidator.checkBatches(batches);
    Position position = parsePosition(fields);
    var epochs = ExportedEpochs.find(batches, position);
    batches.removeIf(
        batch ->
            batch.operations().size() == 1
                && ExportedEpochs.isTable(batch.operations().getFirst()));
    batches.addAll(OperationBatch.split(ObjectImporter.PRINCIPAL, operations));
    return new Source(
        id,
        fields.getInteger("schemaVersion", 1),
        position,
        batches,
        parseAppliedWork(node),
        epochs,
        PurgeMarks.getLimit(batches));
  }

  /**
   * Returns the scheme of the id strings that an object's data may hold. An export from before
   * format 6 states none, so there it is {@code SHARED} if a script has written the object.
   */
  static Optional<IdScheme> parseIdScheme(JsonNode node) {
    var fields = new JsonFields(node, OBJECT_FIELDS);
    if (fields.has("distinctIds")) {
      return Optional.of(fields.getFlag("distinctIds") ? IdScheme.DISTINCT : IdScheme.SHARED);
    }
    boolean isScriptExport =
        fields.has("position")
            && node.path("entries").valueStream().anyMatch(ObjectParser::isScriptEntry);
    return isScriptExport ? Optional.of(IdScheme.SHARED) : Optional.empty();
  }

  /** Whether it is a page of a SQL database, or a value of TypeScript other than plain bytes. */
  private static boolean isScriptEntry(JsonNode entry) {
    return entry.path("key").asString("").startsWith("\0")
        || entry.path("base64").asString("").startsWith(SCRIPT_VALUE_HEADER);
  }

  private static ObjectImporter.DeletedName parseDeletedName(JsonFields fields, JsonNode node) {
    String name = fields.getString("name");
    if (!name.matches("[0-9a-f]{32}")) {
      throw new IllegalArgumentException(
          "the \"name\" of type " + DELETED_TYPE + " must be 32 hexadecimal digits");
    }
    for (String field : List.of("entries", "alarms", "outbox", "hostState")) {
      if (fields.getArray(field).iterator().hasNext()) {
        throw new IllegalArgumentException(
            "\"%s\" must be empty for type %s".formatted(field, DELETED_TYPE));
      }
    }
    return new ObjectImporter.DeletedName(
        ObjectKey.parse(name), parsePosition(fields).epoch(), parseAppliedWork(node));
  }

  private static AppliedWork parseAppliedWork(JsonNode object) {
    if (!object.has("appliedWork")) {
      return AppliedWork.NONE;
    }
    byte[] stored = JsonFields.decodeBase64("\"appliedWork\"", object.path("appliedWork"));
    return AppliedWork.read(APPLIED_WORK_ENVELOPE.unwrap("\"appliedWork\"", stored));
  }

  private static Position parsePosition(JsonFields fields) {
    Position position = fields.has("position") ? fields.getPosition("position") : Position.START;
    if (Math.max(position.epoch(), position.sequence()) > MAX_COUNTER) {
      throw new IllegalArgumentException(
          "the epoch or the sequence of \"position\" exceeds " + MAX_COUNTER);
    }
    return position;
  }

  /** Returns the parsed elements in key order, so that their order in the file has no effect. */
  private static <K extends Comparable<K>, V> Collection<V> parseUnique(
      Iterable<JsonNode> nodes, String label, Function<JsonNode, V> parser, Function<V, K> getKey) {
    var values = new TreeMap<K, V>();
    for (JsonNode node : nodes) {
      V value = parser.apply(node);
      K key = getKey.apply(value);
      if (values.put(key, value) != null) {
        throw new IllegalArgumentException("%s \"%s\" occurs twice".formatted(label, key));
      }
    }
    return values.values();
  }

  private static Put parseEntry(JsonNode node) {
    var fields = new JsonFields(node, ENTRY_FIELDS);
    String key = fields.getString("key", Limits.MAX_KEY_BYTES);
    return new Put(key, fields.getPayload("key \"" + key + "\"", Limits.MAX_VALUE_BYTES));
  }

  private static SetAlarm parseAlarm(JsonNode node) {
    var fields = new JsonFields(node, ALARM_FIELDS);
    long timeMillis = parseAlarmTime(fields, "time");
    var retry =
        new AlarmRetry(
            fields.has("originalTime") ? parseAlarmTime(fields, "originalTime") : timeMillis,
            fields.has("failureCount") ? (int) fields.getNumber("failureCount", 0, 1 << 30) : 0);
    return new SetAlarm(fields.getString("name", Limits.MAX_KEY_BYTES), timeMillis, retry.encode());
  }

  private static long parseAlarmTime(JsonFields fields, String field) {
    Instant time = fields.getTime(field);
    Instant maxTime = Instant.ofEpochMilli(WakeUpEntry.MAX_TIME_MILLIS);
    if (time.isBefore(Instant.EPOCH) || time.isAfter(maxTime)) {
      throw new IllegalArgumentException(
          "\"%s\" must be from %s to %s, got %s".formatted(field, Instant.EPOCH, maxTime, time));
    }
    return time.toEpochMilli();
  }

  private static AddOutboxEntry parseOutboxEntry(JsonNode node) {
    var fields = new JsonFields(node, node.has("task") ? TASK_FIELDS : MESSAGE_FIELDS);
    long id = fields.getNumber("id", 1, MAX_COUNTER);
    byte[] payload = fields.getPayload("outbox entry " + id, Limits.MAX_MESSAGE_BYTES);
    OutboxEntry entry =
        fields.has("task")
            ? new OutboxEntry.OutsideTask(
                id,
                UUID.fromString(fields.getString("taskId")),
                fields.getString("task", Limits.MAX_KEY_BYTES),
                payload)
            : new OutboxEntry.Delivery(
                id,
                ObjectId.parse(fields.getString("target")),
                UUID.fromString(fields.getString("cluster")),
                fields.getPosition("order"),
                payload,
                fields.getFlag("salvaged"));
    return new AddOutboxEntry(id, entry.encode());
  }
}
