package dev.tenure.harness.measure;

import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.bench.BoardFailover;
import dev.tenure.harness.bench.LoadReport;
import dev.tenure.harness.bench.LoadStatistics;
import dev.tenure.harness.cluster.LocalCluster;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Joins what the clients of each board saw after a crash with that board's bucket requests. */
final class FailoverBreakdown {
  private static final int LISTED_BOARD_COUNT = 5;
  private static final int OBJECT_HASH_BYTES = 16;

  /** A request for a key {@code AREA/OWNER/...}. Times are microseconds since the crash. */
  private record Request(
      long startMicros, long endMicros, String method, String area, String owner, long byteCount) {
    boolean matches(String expectedMethod, String expectedArea) {
      return method.equals(expectedMethod) && area.equals(expectedArea);
    }
  }

  private final LoadStatistics statistics;
  private final String victimName;
  private final Duration duration;
  private final long omittedRequestCount;
  private final List<Request> requests;
  private final Map<String, List<Request>> requestsByOwner;
  private final List<BoardFailover> failedBoards;

  /** {@code trace} is the emulator's, and covers {@code duration} from {@code crashTime}. */
  FailoverBreakdown(
      LoadStatistics statistics,
      String victimName,
      JsonNode trace,
      Instant crashTime,
      Duration duration) {
    this.statistics = statistics;
    this.victimName = victimName;
    this.duration = duration;
    long crashMicros = ChronoUnit.MICROS.between(Instant.EPOCH, crashTime);
    this.omittedRequestCount = trace.required("omittedCount").asLong();
    this.requests =
        trace
            .required("requests")
            .valueStream()
            .map(entry -> parseRequest(entry, crashMicros))
            .filter(request -> request.startMicros() >= 0)
            .toList();
    this.requestsByOwner = requests.stream().collect(Collectors.groupingBy(Request::owner));
    this.failedBoards =
        statistics.getFailovers().stream()
            .filter(board -> board.owner().equals(victimName))
            .toList();
  }

  /** Returns the time until 90% of the failed node's boards had a socket at a new owner. */
  Duration getTimeUntilMostAreAttached() {
    long[] micros =
        failedBoards.stream().mapToLong(BoardFailover::attachedMicros).sorted().toArray();
    return micros.length == 0
        ? duration
        : Duration.of(findPercentile(micros, 90), ChronoUnit.MICROS);
  }

  void addResults(ObjectNode json) {
    json.put("boards", statistics.getFailovers().size())
        .put("filledMegabytes", sumFilledBytes(statistics.getFailovers()) / 1_000_000)
        .put("failedBoards", failedBoards.size())
        .put("failedFilledMegabytes", sumFilledBytes(failedBoards) / 1_000_000);
    LoadReport.addPercentiles(
        json.putObject("confirmMillisBeforeCrash"), statistics.getLatenciesBeforeFault());
    LoadReport.addPercentiles(
        json.putObject("failedBoardsConfirmMillis"),
        statistics.getLatenciesAfterFault(victimName::equals));
    LoadReport.addPercentiles(
        json.putObject("otherBoardsConfirmMillis"),
        statistics.getLatenciesAfterFault(owner -> !owner.equals(victimName)));
    json.put(
        "otherBoardsWithNewOwner",
        statistics.getFailovers().stream()
            .filter(board -> !board.owner().equals(victimName))
            .filter(board -> board.attachedMicros() != BoardFailover.NEVER)
            .count());
    addPhases(json.putObject("allFailedBoards"), failedBoards);
    addWaitingBoards(json);
    addRequestTotals(json);
  }

  private void addWaitingBoards(ObjectNode json) {
    List<BoardFailover> boards =
        failedBoards.stream()
            .filter(BoardFailover::hasWaitingWrite)
            .sorted(Comparator.comparingLong(BoardFailover::firstWriteConfirmedMicros).reversed())
            .toList();
    ObjectNode phases = json.putObject("boardsWithWaitingWrite");
    addPhases(phases, boards);
    addTimes(phases, "confirmedMillis", boards, BoardFailover::firstWriteConfirmedMicros);
    addDistribution(
        phases.putObject("getsBeforeFirstWrite"),
        boards.stream().mapToLong(board -> listEarlyReads(board).count()));
    addDistribution(
        phases.putObject("bytesBeforeFirstWrite"), boards.stream().mapToLong(this::sumEarlyBytes));
    ArrayNode lastBoards = json.putArray("lastBoardsWithWaitingWrite");
    for (BoardFailover board : boards.subList(0, Math.min(LISTED_BOARD_COUNT, boards.size()))) {
      lastBoards
          .addObject()
          .put("filledBytes", board.filledBytes())
          .put("gets", listEarlyReads(board).count())
          .put("bytes", sumEarlyBytes(board))
          .put("scheduledMillis", board.firstWriteScheduledMicros() / 1000)
          .put("attachedMillis", board.attachedMicros() / 1000)
          .put("confirmedMillis", board.firstWriteConfirmedMicros() / 1000);
    }
  }

  private void addPhases(ObjectNode json, List<BoardFailover> boards) {
    addTimes(json, "headReadMillis", boards, board -> findFirstEnd(board, "GET", "heads"));
    addTimes(json, "claimedMillis", boards, board -> findFirstEnd(board, "PUT", "heads"));
    addTimes(json, "blobsReadMillis", boards, this::findLastBlobRead);
    addTimes(json, "attachedMillis", boards, BoardFailover::attachedMicros);
  }

  private void addRequestTotals(ObjectNode json) {
    var groups =
        requests.stream()
            .collect(
                Collectors.groupingBy(
                    request -> request.method() + " " + request.area(),
                    TreeMap::new,
                    Collectors.summarizingLong(Request::byteCount)));
    ObjectNode totals = json.putObject("requestsAndMegabytes");
    groups.forEach(
        (name, sum) -> totals.putArray(name).add(sum.getCount()).add(sum.getSum() / 1_000_000));
    json.put("untracedRequests", omittedRequestCount);
    // The failed node's lease is revoked, closed and drained. The others are only renewed.
    ObjectNode leaseWrites = json.putObject("firstLeaseWritesMillis");
    requests.stream()
        .filter(request -> request.matches("PUT", "leases"))
        .forEach(
            request -> {
              ArrayNode times = leaseWrites.withArrayProperty(request.owner());
              if (times.size() < LISTED_BOARD_COUNT) {
                times.add(request.endMicros() / 1000);
              }
            });
  }

  private long findFirstEnd(BoardFailover board, String method, String area) {
    return listRequests(board)
        .filter(request -> request.matches(method, area))
        .mapToLong(Request::endMicros)
        .min()
        .orElse(BoardFailover.NEVER);
  }

  private long findLastBlobRead(BoardFailover board) {
    return listRequests(board)
        .filter(request -> request.matches("GET", "history"))
        .mapToLong(Request::endMicros)
        .filter(micros -> micros <= board.attachedMicros())
        .max()
        .orElse(BoardFailover.NEVER);
  }

  private long sumEarlyBytes(BoardFailover board) {
    return listEarlyReads(board).mapToLong(Request::byteCount).sum();
  }

  private Stream<Request> listEarlyReads(BoardFailover board) {
    return listRequests(board)
        .filter(request -> request.method().equals("GET"))
        .filter(request -> request.endMicros() <= board.firstWriteConfirmedMicros());
  }

  private Stream<Request> listRequests(BoardFailover board) {
    return requestsByOwner.getOrDefault(hashBoardName(board.board()), List.of()).stream();
  }

  /** Adds the distribution over those of {@code boards} that have reached the phase. */
  private static void addTimes(
      ObjectNode json,
      String name,
      List<BoardFailover> boards,
      ToLongFunction<BoardFailover> getMicros) {
    addDistribution(
        json.putObject(name),
        boards.stream()
            .mapToLong(getMicros)
            .filter(micros -> micros != BoardFailover.NEVER)
            .map(micros -> micros / 1000));
  }

  private static void addDistribution(ObjectNode json, LongStream values) {
    long[] sorted = values.sorted().toArray();
    json.put("count", sorted.length);
    if (sorted.length > 0) {
      json.put("mean", Math.rint(10.0 * (double) LongStream.of(sorted).sum() / sorted.length) / 10)
          .put("p50", findPercentile(sorted, 50))
          .put("p90", findPercentile(sorted, 90))
          .put("max", findPercentile(sorted, 100));
    }
  }

  private static long findPercentile(long[] sorted, int percent) {
    return sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }

  private static long sumFilledBytes(List<BoardFailover> boards) {
    return boards.stream().mapToLong(BoardFailover::filledBytes).sum();
  }

  private static Request parseRequest(JsonNode entry, long crashMicros) {
    String[] segments =
        entry
            .required("key")
            .asString()
            .replaceFirst("^" + LocalCluster.KEY_PREFIX, "")
            .split("/", -1);
    return new Request(
        entry.required("startMicros").asLong() - crashMicros,
        entry.required("endMicros").asLong() - crashMicros,
        entry.required("method").asString(),
        segments[0],
        segments.length > 1 ? segments[1] : "",
        entry.required("bytesIn").asLong() + entry.required("bytesOut").asLong());
  }

  /** Returns the {@code HASH} in the bucket keys of a board. */
  static String hashBoardName(String name) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest((BoardMessages.TYPE + "/" + name).getBytes(StandardCharsets.UTF_8));
      return HexFormat.of().formatHex(digest, 0, OBJECT_HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
