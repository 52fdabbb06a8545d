package dev.tenure.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.testing.ExpectedFailure;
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

  @Test
  @ExpectedFailure(message = "the first key is remembered")
  void remembersAKeyAfterAnyNumberOfLaterKeys() {
    assertThat(state.isIdempotencyKeyExpired("user", "key-0"))
        .as("the first key is remembered")
        .isTrue();
  }

  @Test
  void staysWithinItsBound() {
    assertThat(state.getByteSize()).isBetween(512L << 10, 544L << 10);
  }
}
