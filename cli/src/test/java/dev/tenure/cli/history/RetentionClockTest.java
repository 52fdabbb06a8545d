package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.FormatVersion;
import org.junit.jupiter.api.Test;

class RetentionClockTest extends MessageFixtureTest {
  @Test
  @ExpectedFailure(message = "the history after the collection")
  void keepsRecentWritesThatWrongClocksHaveStampedAsOld() {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
    appendValue("first");
    appendValue("second");

    checkSuccess(run("collect", "--retention", "30d"));

    assertThat(readHistory("test", "board/large"))
        .as("the history after the collection")
        .contains("first");
  }
}
