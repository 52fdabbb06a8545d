package dev.tenure.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/**
 * The TOML file, up to the typed options. {@link NodeConfig} is left out, because it would resolve
 * the host names and read the files that an input names.
 */
public final class ConfigFileFuzzTest {
  private static final Map<String, String> REQUIRED_VARIABLES =
      Map.of("TENURE_BUCKET", "s3://bucket/a", "TENURE_DATA_DIR", "d", "TENURE_APP", "a.jar");

  /** The target of bin/fuzz. Bad input may cause only a usage error. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    try {
      parseFile(input);
    } catch (ParameterException expected) {
      assertThat(expected.getMessage()).isNotBlank();
    }
  }

  @Property(seed = "1", tries = 200)
  void acceptsOrRefusesAChangedFile(@ForAll @IntRange(max = 999) int index, @ForAll byte value)
      throws IOException {
    byte[] input =
        Files.readAllBytes(
            Path.of(System.getProperty("tenure.root"), "deploy/systemd/tenure.toml"));
    input[index % input.length] = value;

    fuzzerTestOneInput(input);
  }

  @Property(seed = "1", tries = 200)
  void keepsTheTextOfSettings(@ForAll long seed) throws IOException {
    var random = new Random(seed);
    String alphabet = "a ,=\"'\\${}\n\té";
    String text =
        random
            .ints(random.nextInt(6), 0, alphabet.length())
            .mapToObj(index -> alphabet.substring(index, index + 1))
            .collect(Collectors.joining());
    String escaped = text.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
    String file = "[setting]\na = \"%s\"\nb = \"%s\"".formatted(escaped, escaped);

    assertThat(KeyValue.toMap(parseFile(file.getBytes(StandardCharsets.UTF_8)).settings))
        .isEqualTo(Map.of("a", text, "b", text));
  }

  private static NodeOptions parseFile(byte[] content) throws IOException {
    Path file = Files.write(Files.createTempFile("tenure-", ".toml"), content);
    try {
      var options = new NodeOptions();
      OptionSources.configureParser(new CommandLine(options), new OptionSources(REQUIRED_VARIABLES))
          .parseArgs("--config", file.toString());
      return options;
    } finally {
      Files.delete(file);
    }
  }
}
