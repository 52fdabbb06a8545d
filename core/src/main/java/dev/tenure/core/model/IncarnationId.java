package dev.tenure.core.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.UUID;

/** Names one life of a node, its lease and its log. It is random and never reused. */
public record IncarnationId(@JsonValue UUID value) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public IncarnationId {}

  @Override
  public String toString() {
    return value.toString();
  }
}
