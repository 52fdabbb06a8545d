package dev.tenure.node.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The assessment that the admin page and {@code tenure status} both show.
 *
 * @param nodes every node that is expected to run, by name
 * @param problems a sentence for each; empty if the fleet is healthy
 */
public record FleetHealth(List<NodeHealth> nodes, List<String> problems) {
  public static final String READY = "ready";

  /**
   * One node.
   *
   * @param state "ready" only if the node serves its objects
   * @param writesNotInBucket null if unknown. For a node that gave no answer, it is what the
   *     followers of its log report.
   * @param statusIndex its index in {@link FleetStatus#nodes}, or null if it gave no answer
   */
  public record NodeHealth(
      String name, String state, @Nullable Long writesNotInBucket, @Nullable Integer statusIndex) {}
}
