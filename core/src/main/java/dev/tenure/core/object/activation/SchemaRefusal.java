package dev.tenure.core.object.activation;

import java.time.Duration;

/** An object that was refused, because no node runs code with its {@code schemaVersion}. */
public record SchemaRefusal(String object, int schemaVersion) {
  /** Longer than a client's backoff, so an object stays listed while a client waits for it. */
  static final Duration LIFETIME = Duration.ofMinutes(1);

  /** For each shard. */
  static final int MAX_COUNT = 20;
}
