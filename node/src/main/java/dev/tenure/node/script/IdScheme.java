package dev.tenure.node.script;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/**
 * How a TypeScript class turns an object's name into the string of its id. Programs store those
 * strings, so a type keeps its scheme unless its configuration names another.
 */
public enum IdScheme {
  /** The string depends on the name alone. All types from before format 6 have this scheme. */
  @JsonProperty("shared")
  SHARED,

  /** The string also depends on the type, whose namespace refuses those of other types. */
  @JsonProperty("distinct")
  DISTINCT;

  /** Returns the value of {@code tenure.classes.CLASS.ids}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
