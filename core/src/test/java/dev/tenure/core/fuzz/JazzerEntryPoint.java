package dev.tenure.core.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What bin/fuzz runs: {@link #main} for the seeds, then the two methods that Jazzer calls. */
public final class JazzerEntryPoint {
  private static FuzzTarget target;

  private JazzerEntryPoint() {}

  /** Writes each target's seeds to a directory of its name below {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    for (FuzzTarget each : FuzzTargets.list()) {
      Path corpus = Files.createDirectories(Path.of(arguments[0], each.name()));
      for (int index = 0; index < each.seeds().size(); index++) {
        Files.write(corpus.resolve("seed-" + index), each.seeds().get(index));
      }
    }
  }

  public static void fuzzerInitialize(String[] arguments) {
    target =
        FuzzTargets.list().stream()
            .filter(each -> each.name().equals(arguments[0]))
            .findFirst()
            .orElseThrow();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    target.run(input);
  }
}
