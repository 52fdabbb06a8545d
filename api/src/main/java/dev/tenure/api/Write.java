package dev.tenure.api;

import java.time.Instant;
import java.util.List;

/** One committed transaction, with its changes to the storage. */
public record Write(
    Position position, Instant time, String principal, int schemaVersion, List<Change> changes) {

  public sealed interface Change {}

  public record Put(String key, byte[] value) implements Change {}

  public record Append(String key, byte[] suffix) implements Change {}

  public record Delete(String key) implements Change {}

  public record DeleteRange(KeyRange range) implements Change {}
}
