package dev.tenure.emulator.fault;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Reads typed fields from one JSON object. An absent or null field has its default; any other
 * mismatch throws an {@link IllegalArgumentException} that names the field.
 */
final class FaultFields {
  private final JsonNode object;
  private final Set<String> knownNames = new TreeSet<>();

  FaultFields(JsonNode object) {
    if (!object.isObject()) {
      throw new IllegalArgumentException("expected a JSON object, got '" + object + "'");
    }
    this.object = object;
  }

  double readRate(String name) {
    return read(
        name,
        0.0,
        "a number from 0 to 1",
        value -> value.isNumber() && value.doubleValue() >= 0 && value.doubleValue() <= 1,
        JsonNode::doubleValue);
  }

  int readInt(String name, int defaultValue, int minimum) {
    return read(
        name,
        defaultValue,
        "an integer >= " + minimum,
        value -> value.isInt() && value.intValue() >= minimum,
        JsonNode::intValue);
  }

  int readIntOf(String name, int defaultValue, List<Integer> allowed) {
    return read(
        name,
        defaultValue,
        "one of " + allowed,
        value -> value.isInt() && allowed.contains(value.intValue()),
        JsonNode::intValue);
  }

  long readLong(String name, long defaultValue) {
    return read(
        name,
        defaultValue,
        "a 64-bit integer",
        value -> value.isInt() || value.isLong(),
        JsonNode::longValue);
  }

  boolean readBoolean(String name) {
    return read(name, false, "true or false", JsonNode::isBoolean, JsonNode::booleanValue);
  }

  String readString(String name) {
    return read(name, "", "a string", JsonNode::isString, JsonNode::stringValue);
  }

  List<String> readStrings(String name) {
    return read(
        name,
        List.of(),
        "an array of strings",
        value -> value.isArray() && value.valueStream().allMatch(JsonNode::isString),
        value -> value.valueStream().map(JsonNode::stringValue).toList());
  }

  /** Reads a constant's name in lower case. The default is the first constant. */
  <T extends Enum<T>> T readEnum(String name, T[] constants) {
    List<String> names =
        Stream.of(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    return read(
        name,
        constants[0],
        "one of " + names,
        value -> value.isString() && names.contains(value.stringValue()),
        value -> constants[names.indexOf(value.stringValue())]);
  }

  FaultFields readObject(String name) {
    var empty = new FaultFields(JsonNodeFactory.instance.objectNode());
    return read(name, empty, "an object", JsonNode::isObject, FaultFields::new);
  }

  List<FaultFields> readObjects(String name) {
    return read(
        name,
        List.of(),
        "an array of objects",
        JsonNode::isArray,
        value -> value.valueStream().map(FaultFields::new).toList());
  }

  /** Throws if the object has a field that was not read. */
  void rejectUnknownFields() {
    for (String name : object.propertyNames()) {
      if (!knownNames.contains(name)) {
        throw new IllegalArgumentException(
            "unknown field '%s'; expected one of %s".formatted(name, knownNames));
      }
    }
  }

  private <T> T read(
      String name,
      T defaultValue,
      String expected,
      Predicate<JsonNode> isValid,
      Function<JsonNode, T> convert) {
    knownNames.add(name);
    JsonNode value = object.get(name);
    if (value == null || value.isNull()) {
      return defaultValue;
    }
    if (!isValid.test(value)) {
      throw new IllegalArgumentException("%s must be %s, got %s".formatted(name, expected, value));
    }
    return convert.apply(value);
  }
}
