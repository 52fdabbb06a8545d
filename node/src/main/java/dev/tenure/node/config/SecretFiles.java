package dev.tenure.node.config;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads secrets from files, such as those that systemd and Kubernetes mount. */
final class SecretFiles {
  private SecretFiles() {}

  /** Returns the content without a byte order mark, and without the line breaks around it. */
  static String read(String optionName, Path file) {
    try {
      return Files.readString(file).replaceAll("\\A\\uFEFF?[\\r\\n]*|[\\r\\n]+\\z", "");
    } catch (CharacterCodingException e) {
      throw new OperatorException("%s: %s is not UTF-8 text".formatted(optionName, file), e);
    } catch (IOException e) {
      throw new OperatorException(optionName + ": cannot read the file: " + e, e);
    }
  }
}
