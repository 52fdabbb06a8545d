package dev.tenure.e2e.backup;

import dev.tenure.harness.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Gives each node and the commands a wall clock of their own, through libfaketime. */
final class SkewedClocks {
  private static final String COMMAND_NAME = "command";
  private static final List<String> NAMES = List.of(COMMAND_NAME, "node-1", "node-2", "node-3");
  private static final List<Integer> OFFSET_SECONDS =
      List.of(-3600, -60, -5, -1, 0, 1, 5, 60, 3600);

  /** Selects the file of the node whose name is among the arguments. */
  private static final String NODE_SCRIPT =
      """
      export FAKETIME_TIMESTAMP_FILE="$0/$(printf '%s\\n' "$@" | grep -m 1 -x 'node-[0-9]')"
      exec env "$@"
      """;

  private final Path directory;
  private final Map<String, String> environment;

  SkewedClocks(Path directory) throws IOException {
    this.directory = Files.createDirectory(directory);
    this.environment =
        Map.of(
            "LD_PRELOAD", findLibrary().toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0");
    for (String name : NAMES) {
      setOffset(name, 0);
    }
  }

  ClusterOptions applyToNodes(ClusterOptions options) {
    options.addNodeCommandPrefix("sh", "-c", NODE_SCRIPT, directory.toString());
    environment.forEach((name, value) -> options.addNodeCommandPrefix(name + "=" + value));
    return options;
  }

  ProcessBuilder applyToCommand(ProcessBuilder builder) {
    builder.environment().putAll(environment);
    builder
        .environment()
        .put("FAKETIME_TIMESTAMP_FILE", directory.resolve(COMMAND_NAME).toString());
    return builder;
  }

  /** Makes every clock jump within a second, and returns the offsets in seconds. */
  Map<String, Integer> drawOffsets(Random random) throws IOException {
    var offsets = new TreeMap<String, Integer>();
    for (String name : NAMES) {
      int seconds = OFFSET_SECONDS.get(random.nextInt(OFFSET_SECONDS.size()));
      setOffset(name, seconds);
      offsets.put(name, seconds);
    }
    return offsets;
  }

  void setOffset(String name, int seconds) throws IOException {
    Path next = Files.writeString(directory.resolve("next"), "%+d%n".formatted(seconds));
    Files.move(next, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Aborts the test without the library, except in CI. */
  private static Path findLibrary() throws IOException {
    try (Stream<Path> parents = Files.list(Path.of("/usr/lib"))) {
      Optional<Path> library =
          parents
              .map(parent -> parent.resolve("faketime/libfaketimeMT.so.1"))
              .filter(Files::exists)
              .findFirst();
      Assumptions.assumeTrue(
          library.isPresent() || System.getenv("TENURE_REQUIRE_STORES") != null,
          "libfaketime is not installed");
      return library.orElseThrow();
    }
  }
}
