package dev.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a bad option exits with 2, names the option, and prints no secret. */
class InvalidArgumentsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"hunter2", "KEY=-----BEGIN-----\nhunter2\n-----END-----"})
  void hidesAMalformedSecretVariable(String value) {
    assertThat(runNode(Map.of("TENURE_SECRET", value), "--zone a"))
        .contains("--secret", "TENURE_SECRET")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--secret hunter2",
        "--secret KEY=a hunter2",
        "--secrett KEY=hunter2",
        "--secrett=KEY=hunter2",
        "--zone --secret=KEY=hunter2",
        "--secret-file hunter2",
        "--trace-endpoint https://user:hunter2^@collector/v1/traces",
        "--trace-endpoint grpc://user:hunter2@collector",
        "--trace-endpoint collector/v1/traces?key=hunter2",
        "--public-url user:hunter2@example.com",
        "--endpoint user:hunter2@example.com"
      })
  void hidesASecretInMalformedArguments(String arguments) {
    assertThat(runNode(Map.of(), arguments)).doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--admin-token", "--metrics-token", "--allow-origin"})
  void namesAnOptionWithABadValue(String option) {
    assertThat(runNode(Map.of(), option + " short")).contains(option);
  }

  private String runNode(Map<String, String> environment, String options) {
    String[] arguments =
        "node --bucket s3://test --endpoint http://127.0.0.1:1 --data-dir %s --app %s/missing.jar %s"
            .formatted(directory, directory, options)
            .split(" ", -1);
    var errors = new StringWriter();
    int exitCode =
        Main.createCommandLine(environment, arguments)
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    assertThat(exitCode).as(errors.toString()).isEqualTo(2);
    return errors.toString();
  }
}
