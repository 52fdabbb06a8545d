package dev.tenure.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiredRequestsTest {
  private final ObjectState state = new ObjectState();

  ExpiredRequestsTest() {
    for (int index = 0; index < 100_000; index++) {
      byte[] key = HostTable.REQUESTS.createKey("user", "key-" + index);
      ExpiredRequests.add(state.hostTables, key, new Position(1, index + 1));
    }
  }

  @Test
  void remembersTheLatest40000Keys() {
    assertThat(IntStream.range(60_000, 100_000))
        .allMatch(index -> state.isIdempotencyKeyExpired("user", "key-" + index));
  }

  /**
   * A bounded table cannot keep every key, and a new key must not count as expired in its place.
   */
  @Test
  void takesAForgottenKeyForANewOne() {
    assertThat(state.isIdempotencyKeyExpired("user", "key-0")).isFalse();
    assertThat(IntStream.range(100_000, 200_000))
        .noneMatch(index -> state.isIdempotencyKeyExpired("user", "key-" + index));
  }

  @Test
  void staysWithinItsBound() {
    assertThat(state.getByteSize()).isBetween(512L << 10, 544L << 10);
  }
}
