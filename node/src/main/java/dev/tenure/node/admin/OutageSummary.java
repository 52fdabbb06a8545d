package dev.tenure.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Says what a bucket outage puts at risk, and for how long the nodes can go on. */
final class OutageSummary {
  private OutageSummary() {}

  /** Returns nothing unless the log of one of the nodes' {@code statuses} gets no write through. */
  static Optional<String> describeOutage(List<JsonNode> statuses) {
    List<JsonNode> logs =
        statuses.stream()
            .map(status -> status.at("/core/cluster/log"))
            .filter(log -> log.path("bucketFailing").asBoolean(false))
            .toList();
    if (logs.isEmpty()) {
      return Optional.empty();
    }

    Function<String, LongStream> readNumbers =
        pointer ->
            logs.stream()
                .map(log -> log.at(pointer))
                .filter(JsonNode::isNumber)
                .mapToLong(JsonNode::asLong);
    long spareMib = readNumbers.apply("/disk/spareBytes").min().orElse(0) >> 20;
    OptionalLong diskSeconds = readNumbers.apply("/disk/remainingSeconds").min();
    return Optional.of(
        ("%d of %d nodes cannot write to the bucket: %d writes (%d MiB) are only on disks, so discard no disk."
                + " The first lease expires in %s. The fullest disk has room for %d MiB more%s")
            .formatted(
                logs.size(),
                statuses.size(),
                readNumbers.apply("/unuploadedCount").sum(),
                readNumbers.apply("/unuploadedBytes").sum() >> 20,
                formatSeconds(readNumbers.apply("/leaseRemainingMillis").min().orElse(0) / 1000),
                spareMib,
                diskSeconds.isEmpty()
                    ? ""
                    : ", and the first is full in about "
                        + formatSeconds(diskSeconds.getAsLong())));
  }

  private static String formatSeconds(long seconds) {
    return seconds < 120 ? seconds + " s" : seconds / 60 + " min";
  }
}
