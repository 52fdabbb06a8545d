package dev.tenure.node.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One {@code KEY=VALUE} entry of a repeatable option, whose value may be a secret. picocli's own
 * map options interpret double quotes, and print an entry whose quotes are unbalanced.
 */
record KeyValue(String key, String value) {
  static KeyValue parse(String text) {
    int separatorIndex = text.indexOf('=');
    if (separatorIndex < 0) {
      throw new IllegalArgumentException("an entry lacks the '=' of KEY=VALUE");
    }
    return new KeyValue(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
  }

  /** A later entry replaces an earlier one with the same key. */
  static Map<String, String> toMap(@Nullable List<KeyValue> entries) {
    var values = new LinkedHashMap<String, String>();
    if (entries != null) {
      entries.forEach(entry -> values.put(entry.key, entry.value));
    }
    return values;
  }

  @Override
  public String toString() {
    return key + "=...";
  }
}
