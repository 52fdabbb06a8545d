package dev.tenure.client.transport;

import dev.tenure.wire.ByteWriter;
import java.util.Base64;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The clocks and the randomness of a {@link SessionDriver}, which a simulation replaces. */
public interface ClientEnvironment {
  ClientEnvironment SYSTEM = new ClientEnvironment() {};

  default long getMonotonicNanos() {
    return System.nanoTime();
  }

  default long getWallMillis() {
    return System.currentTimeMillis();
  }

  /** Returns a generator for the calling thread. */
  default RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  default String createClientId() {
    // Every write's record contains the id: 22 characters instead of a UUID's 36.
    byte[] bytes = new ByteWriter(16).writeUuid(UUID.randomUUID()).toByteArray();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
