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
    if (token != null && tokenFile != null) {
      throw new OperatorException("set only one of --admin-token and --admin-token-file");
    }
    String value = tokenFile == null ? token : SecretFiles.read("--admin-token-file", tokenFile);
    if (value != null && !value.matches(TOKEN_PATTERN)) {
      throw new OperatorException(
          "--admin-token must be 16 to 512 printable ASCII characters without spaces");
    }
    return Optional.ofNullable(value);
  }
}
