package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.node.clock.ClockLag;
import dev.tenure.wire.FormatVersion;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture stamps its writes in the first hour of 1970. */
class RetentionClockTest extends MessageFixtureTest {
  @BeforeEach
  void createObject() {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
    appendValue("first");
    appendValue("second");
  }

  @Test
  void keepsRecentWritesThatWrongClocksHaveStampedAsOld() {
    String key = storeLag(Duration.ofDays(29));

    Result result = run("collect", "--retention", "30d");

    checkSuccess(result);
    assertThat(readHistory("test", "board/large"))
        .as("the history after the collection")
        .contains("first");
    assertThat(result.errorOutput()).contains(key);
  }

  @Test
  void erasesThoseWritesOnceTheyAreOldByTheClockOfTheStore() {
    storeLag(Duration.ofDays(31));

    checkSuccess(run("collect", "--retention", "30d"));

    assertThat(readHistory("test", "board/large")).doesNotContain("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThoseWritesInAnotherClusterAfterARestore(boolean isFullRestore) {
    storeLag(Duration.ofDays(29));
    checkSuccess(runBackup());
    if (isFullRestore) {
      checkSuccess(runRestore("restored"));
    } else {
      createClusterIdentity("restored");
      checkSuccess(runRestore("restored", "board/large"));
    }

    checkSuccess(runOnPrefix("restored", "collect", "--retention", "30d"));

    assertThat(readHistory("restored", "board/large")).contains("first");
  }

  private String storeLag(Duration writeAge) {
    var lag = new ClockLag(0, System.currentTimeMillis() - writeAge.toMillis());
    try (BucketSession session = openSession("test")) {
      session.writeKey(lag.getKey(), null, Json.encode(lag));
    }
    return lag.getKey();
  }
}
