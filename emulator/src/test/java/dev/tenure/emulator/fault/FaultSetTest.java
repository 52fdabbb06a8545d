package dev.tenure.emulator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tenure.emulator.s3.S3Request;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FaultSetTest {
  private static final int SAMPLE_COUNT = 50_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"outtage": "error"}                | unknown field 'outtage'
          {"outage": "down"}                  | outage must be one of
          {"spurious409Rate": 1.5}            | spurious409Rate must be a number from 0 to 1
          {"latencyMillis": "5"}              | latencyMillis must be an integer
          {"conflictRuns": {"seconds": 1}}    | unknown field 'seconds'
          {"rules": [{"rules": []}]}          | unknown field 'rules'
          {"operations": ["put"]}             | operations must be among
          {"capacity": {"bytes": 1}}          | unknown field 'bytes'
          {"rules": [{"capacity": {}}]}       | unknown field 'capacity'
          []                                  | expected a JSON object
          {                                   | malformed JSON
          """)
  void namesTheInvalidField(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FaultSet(json))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"GET, 25, 120", "PUT, 40, 250"})
  void drawsTheS3Percentiles(String method, double medianMillis, double p99Millis) {
    var faults = new FaultSet("{\"latencyProfile\": \"s3\", \"seed\": 1}");
    S3Request request = createRequest(method, "key", "node-1");
    long[] nanos =
        LongStream.generate(() -> faults.drawPlan(request).latencyNanos())
            .limit(SAMPLE_COUNT)
            .sorted()
            .toArray();
    assertThat(nanos[SAMPLE_COUNT / 2] / 1e6).isCloseTo(medianMillis, withinPercentage(5));
    assertThat(nanos[SAMPLE_COUNT * 99 / 100] / 1e6).isCloseTo(p99Millis, withinPercentage(5));
    assertThat(1e3 / faults.drawPlan(request).nanosPerByte()).isEqualTo(80);
  }

  @Test
  void drawsEachRateAndRepeatsWithASeed() {
    String json = "{\"spurious409Rate\": 0.3, \"spurious412Rate\": 0.2, \"seed\": 7}";
    List<String> fields = drawFields(new FaultSet(json), SAMPLE_COUNT);
    assertThat(Collections.frequency(fields, "spurious409Rate"))
        .isCloseTo(SAMPLE_COUNT * 3 / 10, withinPercentage(5));
    assertThat(Collections.frequency(fields, "spurious412Rate"))
        .isCloseTo(SAMPLE_COUNT * 2 / 10, withinPercentage(5));
    assertThat(drawFields(new FaultSet(json), SAMPLE_COUNT)).isEqualTo(fields);
  }

  @Test
  void appliesEachRuleToTheRequestsThatPassItsFilter() {
    var faults =
        new FaultSet(
            """
            {"latencyMillis": 1, "rules": [
              {"keyPrefix": "leases/", "nodes": ["node-1"], "operations": ["PUT"],
               "outage": "hang", "latencyMillis": 2}]}
            """);
    FaultSet.Plan matching = faults.drawPlan(createRequest("PUT", "leases/a", "node-1"));
    assertThat(matching.fault().action()).isEqualTo(new Fault.Hang());
    assertThat(matching.latencyNanos()).isEqualTo(3_000_000);
    for (S3Request request :
        List.of(
            createRequest("GET", "leases/a", "node-1"),
            createRequest("PUT", "heads/a", "node-1"),
            createRequest("PUT", "leases/a", "node-10"))) {
      assertThat(faults.drawPlan(request).fault()).isNull();
      assertThat(faults.drawPlan(request).latencyNanos()).isEqualTo(1_000_000);
    }
  }

  @Test
  void limitsWritesPerKey() {
    var faults = new FaultSet("{\"minKeyWriteIntervalMillis\": 3600000}");
    assertThat(drawFields(faults, 2)).containsExactly("", "minKeyWriteIntervalMillis");
    assertThat(faults.drawPlan(createRequest("PUT", "other", "node-1")).fault()).isNull();
  }

  @Test
  void reportsTheEndOfAWindowOnce() {
    var windows = new KeyWindows(1);
    assertThat(windows.tryOpen("key", 0)).isTrue();
    assertThat(windows.poll("key", 999_999)).isEqualTo(KeyWindows.State.OPEN);
    assertThat(windows.poll("key", 1_000_000)).isEqualTo(KeyWindows.State.JUST_CLOSED);
    assertThat(windows.poll("key", 1_000_000)).isEqualTo(KeyWindows.State.CLOSED);
  }

  @Test
  void admitsTheConfiguredRatePlusOneBurst() {
    var limiter = new RateLimiter(3500);
    long startNanos = System.nanoTime();
    long admittedCount =
        LongStream.range(0, 100_000)
            .filter(index -> limiter.tryAcquire(startNanos + index * 100_000))
            .count();
    assertThat(admittedCount).isBetween(35_000L, 35_400L);
  }

  private static List<String> drawFields(FaultSet faults, int count) {
    S3Request request = createRequest("PUT", "key", "node-1");
    return Stream.generate(() -> faults.drawPlan(request))
        .limit(count)
        .map(plan -> plan.fault() == null ? "" : plan.fault().field())
        .toList();
  }

  private static S3Request createRequest(String method, String key, String node) {
    return S3Request.parse(
        HttpMethod.valueOf(method),
        "/bucket/" + key,
        new DefaultHttpHeaders().set("If-None-Match", "*").set("User-Agent", "sdk tenure/" + node),
        new byte[0]);
  }
}
