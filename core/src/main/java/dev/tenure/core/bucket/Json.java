package dev.tenure.core.bucket;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Stores a record as {@code {"formatVersion": N, "checksum": CRC32C, "value": {...}}}, for small
 * documents that an operator may read. The checksum covers the compact form of the value.
 */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .build();

  /** Refuses a null, unless its record component allows one with {@link JsonSetter}. */
  private static final JsonMapper STRICT_MAPPER =
      MAPPER
          .rebuild()
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .withCoercionConfig(
              UUID.class,
              config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .build();

  private Json() {}

  public static byte[] encode(Object value) {
    return encode(value, FormatVersion.BASELINE);
  }

  public static byte[] encode(Object value, int formatVersion) {
    JsonNode valueNode = MAPPER.valueToTree(value);
    ObjectNode document = MAPPER.createObjectNode().put("formatVersion", formatVersion);
    document.put("checksum", computeChecksum(valueNode)).set("value", valueNode);
    return MAPPER.writeValueAsBytes(document);
  }

  /** Returns the value, or throws a {@link MalformedDataException} that names {@code key}. */
  public static <T> T decode(String key, byte[] stored, Class<T> type) {
    return decode(key, stored, type, Map.of());
  }

  /**
   * Decodes a value whose fields in {@code defaults} are optional, or absent in earlier versions.
   * An absent one of {@code nullableFields} is null.
   */
  public static <T> T decode(
      String key,
      byte[] stored,
      Class<T> type,
      Map<String, Long> defaults,
      String... nullableFields) {
    try {
      JsonNode document = MAPPER.readTree(stored);
      FormatVersion.requireReadable(document.required("formatVersion").asLong());
      JsonNode valueNode = document.required("value");
      if (!valueNode.isObject()
          || document.required("checksum").asLong() != computeChecksum(valueNode)) {
        throw new MalformedDataException("checksum mismatch");
      }
      defaults.forEach(
          (name, value) -> ((ObjectNode) valueNode).putIfAbsent(name, LongNode.valueOf(value)));
      for (String name : nullableFields) {
        ((ObjectNode) valueNode).putIfAbsent(name, MAPPER.nullNode());
      }
      return STRICT_MAPPER.treeToValue(valueNode, type);
    } catch (JacksonException | MalformedDataException e) {
      throw new MalformedDataException("cannot read %s: %s".formatted(key, e.getMessage()), e);
    }
  }

  /** Returns the format version that {@code stored} states, also one that this release lacks. */
  public static OptionalInt findFormatVersion(byte[] stored) {
    return findInteger(stored, "/formatVersion");
  }

  /** Returns the integer at a JSON pointer, without verifying the document. */
  public static OptionalInt findInteger(byte[] stored, String pointer) {
    try {
      return MAPPER.readTree(stored).at(pointer).intValueOpt();
    } catch (JacksonException e) {
      return OptionalInt.empty();
    }
  }

  /** Whether {@code stored} states a format version that this release no longer writes. */
  public static boolean hasOlderVersion(byte[] stored) {
    return findFormatVersion(stored).orElse(FormatVersion.BASELINE) < FormatVersion.BASELINE;
  }

  private static long computeChecksum(JsonNode valueNode) {
    byte[] bytes = MAPPER.writeValueAsBytes(valueNode);
    return Integer.toUnsignedLong(Envelope.computeChecksum(bytes, 0, bytes.length));
  }
}
