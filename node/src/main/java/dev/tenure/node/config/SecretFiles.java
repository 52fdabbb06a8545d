package dev.tenure.node.config;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads secrets from files, such as those that systemd and Kubernetes mount. */
final class SecretFiles {
  private SecretFiles() {}

  /** Returns the content without its final line break. */
  static String read(String optionName, Path file) {
    try {
      return Files.readString(file).replaceFirst("\\r?\\n\\z", "");
    } catch (IOException e) {
      throw new OperatorException(optionName + ": cannot read the file: " + e, e);
    }
  }
}
