package dev.tenure.node.config;

import dev.tenure.node.common.OperatorException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The admin port's token, as a picocli mixin for the node and for the commands that call it. */
public final class AdminTokenOption {
  private static final String TOKEN_PATTERN = "[!-~]{16,512}";

  @Option(
      names = "--admin-token",
      paramLabel = "TOKEN",
      description = "The admin port's bearer token. Prefer the variable or the file.")
  private @Nullable String token;

  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "A file that holds the admin port's token.")
  private @Nullable Path tokenFile;

  public Optional<String> readToken() {
    return readToken("--admin-token", token, tokenFile);
  }

  /** Reads the token of the options {@code name} and {@code name-file}. */
  static Optional<String> readToken(String name, @Nullable String token, @Nullable Path file) {
    if (token != null && file != null) {
      throw new OperatorException("set only one of " + name + " and " + name + "-file");
    }
    String value = file == null ? token : SecretFiles.read(name + "-file", file);
    if (value != null && !value.matches(TOKEN_PATTERN)) {
      String subject = file == null ? name : "the content of %s-file %s".formatted(name, file);
      throw new OperatorException(
          subject + " must be 16 to 512 printable ASCII characters without spaces");
    }
    return Optional.ofNullable(value);
  }
}
