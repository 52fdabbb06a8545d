package dev.tenure.cli.backup;

import dev.tenure.cli.common.Output;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One completed run of a backup.
 *
 * @param layoutVersion selects the decoder of its keys
 * @param timeMillis when the run began, by the command's clock
 * @param catalogKeys the parts of the {@link Catalog}
 * @param lossKeys for each key of the cluster under {@code losses/} and {@code salvage/}, that of
 *     its copy
 * @param warnings why confirmed writes may be missing
 */
public record Generation(
    long number,
    int layoutVersion,
    long timeMillis,
    List<String> catalogKeys,
    Map<String, String> lossKeys,
    List<String> warnings) {
  /** Returns the number, the time and the warnings. */
  public String describe() {
    return "generation %d, as of %s".formatted(number, Output.formatTime(timeMillis))
        + warnings.stream()
            .map(Output::escape)
            .map("; warning: "::concat)
            .collect(Collectors.joining());
  }

  void printWarnings(PrintWriter errorOutput) {
    if (!warnings.isEmpty()) {
      errorOutput.println(describe());
    }
  }

  boolean hasFirstLayout() {
    return layoutVersion == 1;
  }
}
