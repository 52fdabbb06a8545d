package dev.tenure.e2e.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.harness.cluster.ExternalStore;
import java.nio.file.Path;

public final class ExternalStores {
  private ExternalStores() {}

  /** Skips the test if the server is not installed, unless TENURE_REQUIRE_STORES is set. */
  public static ExternalStore startOrSkip(ExternalStore.Kind kind, Path directory) {
    assumeTrue(
        kind.findExecutable().isPresent() || System.getenv("TENURE_REQUIRE_STORES") != null,
        kind + " is not on PATH");
    return ExternalStore.start(kind, directory);
  }
}
