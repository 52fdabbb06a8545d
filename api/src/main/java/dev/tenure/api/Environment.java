package dev.tenure.api;

import java.util.Optional;

/** The application's configuration on this node. It is immutable, and usable from any thread. */
public interface Environment {
  Optional<String> getSetting(String name);

  /** Returns a secret. The host never stores, logs or shows it. */
  Optional<String> getSecret(String name);

  /** Returns a JSON codec for a record, bean, array or value class. Unknown fields are ignored. */
  <T> Codec<T> getJsonCodec(Class<T> type);
}
