package dev.tenure.cli.dev;

import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.ZipFile;

/** Notices a rebuilt jar. It polls, because a build may delete and recreate the directory. */
final class JarWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

  private final Path jar;
  private Version deployedVersion;

  private record Version(long modifiedMillis, long size) {}

  JarWatcher(Path jar) {
    this.jar = jar;
    deployedVersion = readVersion();
  }

  /** Returns once the jar has changed, is complete, and has been unchanged for one interval. */
  void waitForRebuild() {
    Version previous = deployedVersion;
    while (true) {
      Polling.sleep(POLL_INTERVAL);
      Version current = readVersion();
      if (!current.equals(deployedVersion) && current.equals(previous) && isComplete()) {
        deployedVersion = current;
        return;
      }
      previous = current;
    }
  }

  private Version readVersion() {
    return new Version(jar.toFile().lastModified(), jar.toFile().length());
  }

  private boolean isComplete() {
    try (var archive = new ZipFile(jar.toFile())) {
      return archive.size() > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
