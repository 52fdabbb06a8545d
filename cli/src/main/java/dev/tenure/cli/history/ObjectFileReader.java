package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.history.ObjectImporter.Source;
import dev.tenure.core.state.Operation.Put;
import dev.tenure.node.config.OperatorException;
import dev.tenure.wire.Limits;
import dev.tenure.wire.MalformedDataException;
import java.io.Closeable;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the import format: a sequence, or one array, of JSON objects that each hold one object's
 * keys. It streams, so only one object is in memory. Every error names the file and the line.
 */
final class ObjectFileReader implements Closeable {
  static final int FORMAT_VERSION = 1;
  private static final Set<String> OBJECT_FIELDS =
      Set.of(
          "formatVersion",
          "type",
          "name",
          "schemaVersion",
          "position",
          "entries",
          Omissions.ALARMS_FIELD,
          Omissions.OUTBOX_FIELD);
  private static final Set<String> ENTRY_FIELDS = Set.of("key", "text", "base64");
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final String fileName;
  private final JsonParser parser;
  private int line = 1;
  private Omissions omissions = new Omissions(0, 0);

  ObjectFileReader(String fileName, InputStream input) {
    this.fileName = fileName;
    try {
      this.parser = MAPPER.createParser(input);
    } catch (JacksonException e) {
      throw new OperatorException(fileName + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the next object, or empty at the end of the file. */
  Optional<Source> readObject() {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.streamReadContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token == null) {
        return Optional.empty();
      }
      line = parser.currentTokenLocation().getLineNr();
      JsonNode node = MAPPER.readTree(parser);
      Source source = parseObject(node);
      omissions =
          new Omissions(
              getInteger(node, Omissions.ALARMS_FIELD, 0),
              getInteger(node, Omissions.OUTBOX_FIELD, 0));
      return Optional.of(source);
    } catch (JacksonException e) {
      line = parser.currentLocation().getLineNr();
      throw createError("invalid JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns what the export left out of the object that was read last. */
  Omissions getOmissions() {
    return omissions;
  }

  /** Returns an error about the object that was read last. */
  OperatorException createError(String reason) {
    return new OperatorException(
        Output.escape("%s, line %d: %s".formatted(fileName, line, reason)));
  }

  long getByteOffset() {
    return Math.max(0, parser.currentLocation().getByteOffset());
  }

  @Override
  public void close() {
    parser.close();
  }

  private static Source parseObject(JsonNode node) {
    Envelope.checkVersion(getInteger(node, "formatVersion", 1), FORMAT_VERSION);
    checkFields(node, OBJECT_FIELDS);
    var id = new ObjectId(getString(node, "type"), getString(node, "name"));
    if (!node.path("entries").isArray()) {
      throw new IllegalArgumentException("\"entries\" must be an array");
    }
    var entries = new TreeMap<String, Put>();
    for (JsonNode entry : node.path("entries")) {
      Put put = parseEntry(entry);
      if (entries.put(put.key(), put) != null) {
        throw new IllegalArgumentException("key \"" + put.key() + "\" occurs twice");
      }
    }
    var source =
        new Source(id, getInteger(node, "schemaVersion", 1), List.copyOf(entries.values()));
    checkSize("object " + id, source.getByteCount(), Limits.DEFAULT_MAX_OBJECT_STATE_BYTES);
    return source;
  }

  private static Put parseEntry(JsonNode entry) {
    checkFields(entry, ENTRY_FIELDS);
    String key = getString(entry, "key");
    checkSize("a key", key.getBytes(StandardCharsets.UTF_8).length, Limits.MAX_KEY_BYTES);
    if (entry.has("text") == entry.has("base64")) {
      throw new IllegalArgumentException(
          "key \"" + key + "\" needs exactly one of \"text\" and \"base64\"");
    }
    byte[] value =
        entry.has("text")
            ? getString(entry, "text").getBytes(StandardCharsets.UTF_8)
            : decodeBase64(key, getString(entry, "base64"));
    checkSize("the value of key \"" + key + "\"", value.length, Limits.MAX_VALUE_BYTES);
    return new Put(key, value);
  }

  private static byte[] decodeBase64(String key, String text) {
    try {
      return Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "key \"" + key + "\" has invalid base64: " + e.getMessage(), e);
    }
  }

  private static void checkFields(JsonNode node, Set<String> allowedFields) {
    if (!node.isObject()) {
      throw new IllegalArgumentException("expected a JSON object, got " + node.getNodeType());
    }
    for (String field : node.propertyNames()) {
      if (!allowedFields.contains(field)) {
        throw new IllegalArgumentException(
            "unknown field \"%s\"; allowed are %s".formatted(field, new TreeSet<>(allowedFields)));
      }
    }
  }

  private static String getString(JsonNode node, String field) {
    if (!node.path(field).isString()) {
      throw new IllegalArgumentException(
          "\"%s\" must be a string, got %s".formatted(field, node.path(field).getNodeType()));
    }
    String text = node.path(field).stringValue();
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("\"" + field + "\" contains an unpaired surrogate");
    }
    return text;
  }

  private static int getInteger(JsonNode node, String field, int defaultValue) {
    JsonNode value = node.path(field);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.isNumber() || !value.canConvertToInt() || value.intValue() < 0) {
      throw new IllegalArgumentException("\"" + field + "\" must be an integer >= 0");
    }
    return value.intValue();
  }

  private static void checkSize(String subject, long byteCount, long limit) {
    if (byteCount > limit) {
      throw new IllegalArgumentException(
          "%s has %d bytes, the limit is %d".formatted(subject, byteCount, limit));
    }
  }
}
