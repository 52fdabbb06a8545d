package dev.tenure.cli.dev;

import dev.tenure.harness.cluster.Polling;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Notices changes in a TypeScript project, apart from packages, hidden files and the data. */
final class SourceWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Path project;
  private final Path dataDirectory;
  private Map<File, List<Long>> builtVersions;

  SourceWatcher(Path project, Path dataDirectory) {
    this.project = project;
    this.dataDirectory = dataDirectory;
    builtVersions = readVersions();
  }

  /** Returns once a file has changed, and all have been unchanged for one interval. */
  void waitForChange() {
    Map<File, List<Long>> previous = builtVersions;
    while (true) {
      Polling.sleep(POLL_INTERVAL);
      Map<File, List<Long>> current = readVersions();
      if (!current.equals(builtVersions) && current.equals(previous)) {
        builtVersions = current;
        return;
      }
      previous = current;
    }
  }

  private Map<File, List<Long>> readVersions() {
    var versions = new HashMap<File, List<Long>>();
    addVersions(project.toFile(), versions);
    return versions;
  }

  private void addVersions(File directory, Map<File, List<Long>> versions) {
    File[] files =
        directory.listFiles((_, name) -> !name.startsWith(".") && !name.equals("node_modules"));
    for (File file : files == null ? new File[0] : files) {
      if (!file.isDirectory()) {
        versions.put(file, List.of(file.lastModified(), file.length()));
      } else if (!file.toPath().equals(dataDirectory) && !Files.isSymbolicLink(file.toPath())) {
        addVersions(file, versions);
      }
    }
  }
}
