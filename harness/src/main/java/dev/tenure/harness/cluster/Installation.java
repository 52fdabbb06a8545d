package dev.tenure.harness.cluster;

import java.nio.file.Files;
import java.nio.file.Path;

/** A built distribution of Tenure, from which processes are started. */
public record Installation(Path home) {
  /** Returns the running command's own distribution or, in a Maven test, that of the checkout. */
  public static Installation locate() {
    String home = System.getProperty("tenure.home");
    var installation =
        new Installation(
            home != null
                ? Path.of(home)
                : Path.of(System.getProperty("tenure.root", "."), "target", "tenure"));
    if (!Files.isExecutable(installation.getLauncher())) {
      throw new IllegalStateException(installation.getLauncher() + " is missing: run bin/build");
    }
    return installation;
  }

  public Path getLauncher() {
    return home.resolve("bin/tenure").toAbsolutePath();
  }

  public Path getWhiteboardJar() {
    return home.resolve("app/whiteboard.jar").toAbsolutePath();
  }
}
