package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RefusalPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "FORBIDDEN,      true,  true,  true,  3,  0",
    "UNAUTHORIZED,   false, false, false, 3,  0",
    "UNAUTHORIZED,   true,  false, true,  60, 10",
    "UNAUTHORIZED,   true,  true,  false, 3,  60",
    "UNKNOWN_TYPE,   false, false, false, 3,  10",
    "UNKNOWN_TYPE,   false, false, false, 60, 119",
    "UNKNOWN_TYPE,   false, false, true,  3,  1000",
    "UNKNOWN_TYPE,   false, true,  false, 3,  1000",
    "CORRUPT_DATA,   false, false, true,  3,  1000",
    "CORRUPT_DATA,   false, true,  false, 3,  1000",
    "CORRUPT_DATA,   false, false, false, 3,  10",
    "HANDLER_FAILED, false, true,  false, 3,  1000"
  })
  void retriesRefusalsThatArriveOnceASecond(
      ErrorCode code,
      boolean hasToken,
      boolean wasAttached,
      boolean hasPendingWrites,
      int nodeCount,
      int expectedRetries) {
    var policy = new RefusalPolicy();
    if (wasAttached) {
      policy.recordWelcome();
    }
    HostError error = HostError.of(code, "");

    assertThat(
            LongStream.range(0, 1000)
                .takeWhile(
                    second ->
                        policy.recordRefusal(
                            error, hasToken, hasPendingWrites, nodeCount, second * 1000)))
        .hasSize(expectedRetries);
  }
}
