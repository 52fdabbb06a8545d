package dev.tenure.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiredRequestsTest {
  @Test
  void remembersTheLatest40000KeysAndForgetsEarlierOnes() {
    var state = new ObjectState();
    for (int index = 0; index < 100_000; index++) {
      byte[] key = HostTable.REQUESTS.createKey("user", "key-" + index);
      ExpiredRequests.add(state.hostTables, key, new Position(1, index + 1));
    }

    assertThat(IntStream.range(60_000, 100_000))
        .allMatch(index -> state.isIdempotencyKeyExpired("user", "key-" + index));
    assertThat(state.isIdempotencyKeyExpired("user", "key-0")).isFalse();
  }
}
