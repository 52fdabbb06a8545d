package dev.tenure.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A measurement of 12 s with a surge in the seconds 5 and 6. */
final class SurgeTest {
  private static final int SECOND_COUNT = 12;

  private final Surge surge = new Surge();
  private final LoadStatistics statistics = new LoadStatistics();

  SurgeTest() {
    surge.factor = 3;
    surge.duration = Duration.ofSeconds(2);
    for (int second = 0; second < SECOND_COUNT; second++) {
      setSecond(second, 1000, 100);
    }
    setSecond(5, 2000, 150_000);
    setSecond(6, 3000, 150_000);
  }

  private void setSecond(int second, int writeCount, long latencyMicros) {
    statistics.getLatenciesOfSecond(second).reset();
    statistics.getLatenciesOfSecond(second).recordValueWithCount(latencyMicros, writeCount);
  }

  private JsonNode computeResults() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    surge.addResults(
        new LoadReport("", 0, "", Duration.ofSeconds(SECOND_COUNT), statistics, statistics), json);
    return json.required("surge");
  }

  @Test
  void reportsTheSurgeAndTheLastSlowSecondAfterIt() {
    assertThat(computeResults().required("recoverySeconds").asInt()).isZero();
    setSecond(9, 1000, 250);

    JsonNode results = computeResults();

    assertThat(results.required("admittedWritesPerSecond").asInt()).isEqualTo(2500);
    assertThat(results.at("/confirmMillis/p50").asDouble()).isBetween(149.0, 152.0);
    assertThat(results.required("recoverySeconds").asInt()).isEqualTo(3);
    assertThat(results.required("hasRecovered").asBoolean()).isTrue();
  }

  @Test
  void takesNoSecondWithRefusalsForNormal() {
    setSecond(SECOND_COUNT - 1, 900, 100);

    assertThat(computeResults().required("hasRecovered").asBoolean()).isFalse();
  }

  @Test
  void rejectsAMeasurementThatEndsWithTheSurge() {
    assertThatThrownBy(() -> surge.validate(false, Duration.ofSeconds(7)))
        .hasMessageContaining("--duration above 7s");
  }
}
