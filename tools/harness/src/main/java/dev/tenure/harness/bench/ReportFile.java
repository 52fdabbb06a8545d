package dev.tenure.harness.bench;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A report as a JSON file with its full histograms, so that runs can be merged without loss. */
final class ReportFile {
  private static final int VERSION = 4;

  private ReportFile() {}

  static void write(Path file, LoadReport report) throws IOException {
    ObjectNode json = JsonMapper.shared().createObjectNode().put("version", VERSION);
    json.put("profile", report.profile()).put("seed", report.seed());
    json.put("boardPrefix", report.boardPrefix());
    json.put("durationMillis", report.duration().toMillis());
    encodeStatistics(json.putObject("boards"), report.statistics());
    encodeStatistics(json.putObject("hotBoard"), report.hotBoardStatistics());
    Files.writeString(file, json.toString());
  }

  static LoadReport read(Path file) throws IOException {
    try {
      JsonNode json = JsonMapper.shared().readTree(Files.readString(file));
      if (json.required("version").asInt() != VERSION) {
        throw new IOException(
            "%s has version %s; expected %d".formatted(file, json.get("version"), VERSION));
      }
      return new LoadReport(
          json.required("profile").asString(),
          json.required("seed").asLong(),
          json.required("boardPrefix").asString(),
          Duration.ofMillis(json.required("durationMillis").asLong()),
          decodeStatistics(json.required("boards")),
          decodeStatistics(json.required("hotBoard")));
    } catch (JacksonException | DataFormatException e) {
      throw new IOException(file + " was not written by bench --output: " + e.getMessage(), e);
    }
  }

  /** Adds up the reports of concurrent runs. */
  static LoadReport merge(List<Path> files) throws IOException {
    LoadReport first = ReportFile.read(files.getFirst());
    var sum =
        new LoadReport(
            first.profile(),
            first.seed(),
            first.boardPrefix(),
            first.duration(),
            new LoadStatistics(),
            new LoadStatistics());
    for (Path file : files) {
      LoadReport report = ReportFile.read(file);
      if (!report.duration().equals(sum.duration()) || !report.profile().equals(sum.profile())) {
        throw new IllegalArgumentException(
            "%s and %s differ in --duration or --profile".formatted(files.getFirst(), file));
      }
      sum.statistics().addAll(report.statistics());
      sum.hotBoardStatistics().addAll(report.hotBoardStatistics());
    }
    return sum;
  }

  private static void encodeStatistics(ObjectNode json, LoadStatistics statistics) {
    for (Counter counter : Counter.values()) {
      json.put(counter.getReportName(), statistics.getCount(counter));
    }
    ObjectNode histograms = json.putObject("histograms");
    statistics.histograms.forEach((name, value) -> histograms.put(name, encodeHistogram(value)));
    ArrayNode seconds = json.putArray("seconds");
    statistics.latenciesBySecond.forEach(histogram -> seconds.add(encodeHistogram(histogram)));
    encodeLags(json.putObject("maxSendLagMicros"), statistics.maxSendLagMicrosBySecond);
    encodeLags(json.putObject("maxReadLagMicros"), statistics.maxReadLagMicrosBySecond);
    statistics.violationDescriptions.forEach(json.putArray("violationDescriptions")::add);
    json.set("failovers", JsonMapper.shared().valueToTree(statistics.failovers));
    json.putObject("slowestWrite")
        .put("latencyMicros", statistics.slowestWrite.latencyMicros())
        .put("scheduledMillis", statistics.slowestWrite.scheduledMillis())
        .put("board", statistics.slowestWrite.board());
  }

  private static LoadStatistics decodeStatistics(JsonNode json) throws DataFormatException {
    var statistics = new LoadStatistics();
    for (Counter counter : Counter.values()) {
      statistics.add(counter, json.required(counter.getReportName()).asLong());
    }
    for (var entry : json.required("histograms").properties()) {
      statistics.histograms.put(entry.getKey(), decodeHistogram(entry.getValue()));
    }
    for (JsonNode second : json.required("seconds")) {
      statistics.latenciesBySecond.add(decodeHistogram(second));
    }
    decodeLags(json.required("maxSendLagMicros"), statistics.maxSendLagMicrosBySecond);
    decodeLags(json.required("maxReadLagMicros"), statistics.maxReadLagMicrosBySecond);
    for (JsonNode description : json.required("violationDescriptions")) {
      statistics.violationDescriptions.add(description.asString());
    }
    for (JsonNode failover : json.required("failovers")) {
      statistics.failovers.add(JsonMapper.shared().treeToValue(failover, BoardFailover.class));
    }
    JsonNode slowest = json.required("slowestWrite");
    statistics.slowestWrite =
        new LoadStatistics.SlowestWrite(
            slowest.required("latencyMicros").asLong(),
            slowest.required("scheduledMillis").asLong(),
            slowest.required("board").asString());
    return statistics;
  }

  private static void encodeLags(ObjectNode json, Map<Integer, Long> microsBySecond) {
    microsBySecond.forEach((second, micros) -> json.put(second.toString(), micros));
  }

  private static void decodeLags(JsonNode json, Map<Integer, Long> microsBySecond) {
    json.forEachEntry(
        (second, micros) -> microsBySecond.put(Integer.valueOf(second), micros.asLong()));
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  private static Histogram decodeHistogram(JsonNode json) throws DataFormatException {
    return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(json.binaryValue()), 0);
  }
}
