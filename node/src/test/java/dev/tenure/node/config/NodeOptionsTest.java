package dev.tenure.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.node.common.HostPort;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class NodeOptionsTest {
  private static final Path ROOT = Path.of(System.getProperty("tenure.root"));

  @TempDir Path directory;

  private final NodeOptions options = new NodeOptions();
  private final Map<String, String> variables =
      new HashMap<>(
          Map.of("TENURE_BUCKET", "s3://bucket/a", "TENURE_DATA_DIR", "d", "TENURE_APP", "a.jar"));
  private final CommandLine commandLine =
      OptionSources.configureParser(new CommandLine(options), new OptionSources(variables));

  @Test
  void prefersArgumentsThenVariablesThenTheFile() throws IOException {
    writeConfigFile(
        "lease-duration = '1m'\nidle-timeout = '2m'\nzone = 'file'\nmax-connections = 7");
    variables.putAll(Map.of("TENURE_IDLE_TIMEOUT", "3m", "TENURE_ZONE", "variable"));

    parseOptions("--zone", "earlier", "--zone", "later");

    assertThat(options.leaseDuration).isEqualTo(Duration.ofMinutes(1));
    assertThat(options.maxConnections).isEqualTo(7);
    assertThat(options.idleTimeout).isEqualTo(Duration.ofMinutes(3));
    assertThat(options.zone).isEqualTo("later");
    assertThat(options.recoveryGrace).isEqualTo(Duration.ofMinutes(10));
  }

  @Test
  void keepsASwitchOnThatBothAVariableAndAnArgumentSet() {
    variables.put("TENURE_ALLOW_ANONYMOUS", "true");

    parseOptions("--allow-anonymous");

    assertThat(options.allowsAnonymous).isTrue();
  }

  @Test
  void readsArraysAndTablesAndKeepsTheirTextUnchanged() throws IOException {
    Path file =
        writeConfigFile(
            """
            allow-origin = ["https://a.example", "https://b.example"]
            [setting]
            board.title = 'a, b = "c" ${env:HOME} $$'
            quote = '"'
            lines = "1\\n2"
            """);
    variables.remove("TENURE_CONFIG");

    parseOptions("--config", file.toString());

    assertThat(options.allowedOrigins).containsExactly("https://a.example", "https://b.example");
    assertThat(KeyValue.toMap(options.settings))
        .isEqualTo(
            Map.of("board.title", "a, b = \"c\" ${env:HOME} $$", "quote", "\"", "lines", "1\n2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--lease-duration 30        | --lease-duration | such as 30s",
        "--lease-duration 5ms       | --lease-duration | at least 1000ms",
        "--claim-timeout 59s        | --claim-timeout  | at least 60000ms",
        "--idle-timeout 99999999d   | --idle-timeout   | maximum",
        "--listen 7010              | --listen         | HOST:PORT",
        "--max-object-state 1MB     | --max-object-state | MiB",
        "--sync-mode none           | --sync-mode      | DIRECT",
        "--name a/b                 | --name           | letters",
        "--admin-listen 0.0.0.0:1   | --admin-listen   | --admin-token",
        "--admin-token short        | --admin-token    | 16 to 512",
        "--metrics-token short      | --metrics-token  | 16 to 512",
        "--metrics-token 0123456789abcdef | --metrics-token | --admin-token",
        "--metrics-token 0123456789abcdef --admin-token 0123456789abcdef | --metrics-token | differs",
        "--peer-listen 0.0.0.0:1    | --peer-listen    | --advertise",
        "--tls-key key.pem          | --tls-key        | --tls-certificate",
      })
  void namesTheOptionAndWhatIsAllowed(String arguments, String option, String allowed) {
    assertThatThrownBy(() -> parseOptions(arguments.split(" ", -1)))
        .hasMessageContainingAll(option, allowed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lease_duration = '1s' | did you mean 'lease-duration'",
        "colour = 1            | the keys are bucket",
        "zone = [1]            | takes one value",
        "setting.a = [1, 2]    | 'a' takes one string",
        "zone =                | not valid TOML",
      })
  void refusesAnInvalidFile(String content, String expected) throws IOException {
    writeConfigFile(content);

    assertThatThrownBy(this::parseOptions).hasMessageContainingAll("tenure.toml", expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\"b", "\"a=b\"", "\\\"", ""})
  void readsASecretWithQuotesUnchangedAndPrintsNothing(String secret) throws IOException {
    variables.put("TENURE_SECRET", "KEY=" + secret);
    PrintStream originalErrors = System.err;
    var errors = new ByteArrayOutputStream();
    System.setErr(new PrintStream(errors, true, StandardCharsets.UTF_8));
    try {
      parseOptions("--setting", "KEY=" + secret);
    } finally {
      System.setErr(originalErrors);
    }

    assertThat(errors.toString(StandardCharsets.UTF_8)).isEmpty();
    assertThat(KeyValue.toMap(options.secrets)).isEqualTo(Map.of("KEY", secret));
    assertThat(KeyValue.toMap(options.settings)).isEqualTo(Map.of("KEY", secret));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s\n", "\uFEFF%s\r\n", "%s\n\n", "\r\n%s\r\n\r\n"})
  void readsASecretFileWithoutItsByteOrderMarkAndBlankLines(String format) throws IOException {
    String secret = " first\n\nlast ";
    Path file = Files.writeString(directory.resolve("secret"), format.formatted(secret));

    assertThat(SecretFiles.read("--secret-file", file)).isEqualTo(secret);
  }

  @ParameterizedTest
  @CsvSource({"UTF-16, is not UTF-8", "UTF-8, 16 to 512"})
  void namesAnInvalidTokenFile(Charset charset, String expected) throws IOException {
    Path file = Files.writeString(directory.resolve("admin.token"), "short", charset);

    assertThatThrownBy(() -> parseOptions("--admin-token-file", file.toString()))
        .hasMessageContainingAll("--admin-token-file", file.toString(), expected);
  }

  @ParameterizedTest
  @CsvSource({"TENURE_SECRET, direct", "--secret, direct", "--secret-file, from-file"})
  void takesASecretFromTheFirstSourceWhicheverOptionSetsIt(String source, String expected)
      throws IOException {
    Path file = Files.writeString(directory.resolve("secret"), "from-file");
    writeConfigFile("secret.KEY = 'direct'\nsecret-file.KEY = '%s'".formatted(file));
    String entry = "KEY=" + (source.equals("--secret-file") ? file : "direct");
    String[] arguments = {source, entry};
    if (source.startsWith("TENURE_")) {
      variables.put(source, entry);
      arguments = new String[0];
    }

    assertThat(parseOptions(arguments).getApplicationEnvironment().getSecret("KEY"))
        .hasValue(expected);
  }

  @Test
  void refusesAMisspelledVariableButNotAnUnrelatedOne() {
    variables.putAll(Map.of("TENURE_SERVICE_HOST", "x", "TENURE_HOME", "x", "TENURE_PORT", "1"));
    parseOptions();

    variables.put("TENURE_LEASE_DURATON", "1s");

    assertThatThrownBy(this::parseOptions).hasMessageContaining("TENURE_LEASE_DURATION?");
  }

  @Test
  void parsesTheSampleFile() {
    commandLine.parseArgs("--config", ROOT.resolve("deploy/systemd/tenure.toml").toString());

    assertThat(options.advertise).isEqualTo(new HostPort("10.0.1.11", 7011));
  }

  @Test
  void documentsEveryOption() throws IOException {
    List<String> expectedRows =
        commandLine.getCommandSpec().options().stream().map(NodeOptionsTest::formatRow).toList();

    assertThat(Files.readAllLines(ROOT.resolve("docs/reference/configuration.md")))
        .filteredOn(line -> line.startsWith("| `--"))
        .as(
            "docs/reference/configuration.md has these rows:%n%s%n",
            String.join("\n", expectedRows))
        .isEqualTo(expectedRows);
  }

  private static String formatRow(OptionSpec option) {
    String defaultValue =
        Objects.toString(option.defaultValue(), option.required() ? "required" : "");
    return "| `%s%s` | %s | %s |"
        .formatted(
            option.longestName(),
            option.arity().min() == 0 ? "" : " " + option.paramLabel(),
            defaultValue,
            String.join(" ", option.description()));
  }

  private Path writeConfigFile(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("tenure.toml"), content);
    variables.put("TENURE_CONFIG", file.toString());
    return file;
  }

  private NodeConfig parseOptions(String... arguments) {
    commandLine.parseArgs(arguments);
    OptionSources.checkVariables(commandLine.getCommandSpec(), variables);
    return new NodeConfig(options);
  }
}
