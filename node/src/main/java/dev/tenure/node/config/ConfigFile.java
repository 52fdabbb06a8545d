package dev.tenure.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** A TOML file whose keys are a command's option names without the leading dashes. */
final class ConfigFile {
  private final Path path;
  private final CommandSpec command;
  private final JsonNode root;

  private ConfigFile(Path path, CommandSpec command, JsonNode root) {
    this.path = path;
    this.command = command;
    this.root = root;
  }

  static ConfigFile load(Path path, CommandSpec command) {
    JsonNode root;
    try {
      root = new TomlMapper().readTree(Files.readString(path));
    } catch (IOException e) {
      throw new ParameterException(command.commandLine(), "--config: cannot read the file: " + e);
    } catch (JacksonException e) {
      throw new ParameterException(
          command.commandLine(),
          "%s is not valid TOML, near line %d: %s"
              .formatted(
                  path,
                  e.getLocation() == null ? 1 : e.getLocation().getLineNr(),
                  e.getOriginalMessage()));
    }
    var file = new ConfigFile(path, command, root);
    file.checkKeys();
    return file;
  }

  Path getPath() {
    return path;
  }

  private void checkKeys() {
    List<String> allowed =
        command.options().stream()
            .filter(option -> !option.usageHelp() && !option.versionHelp())
            .filter(option -> !option.longestName().equals(OptionSources.CONFIG_OPTION))
            .map(ConfigFile::getKey)
            .toList();
    for (String key : root.propertyNames()) {
      if (!allowed.contains(key)) {
        String advice =
            SimilarNames.findSimilarName(key, allowed)
                .map(similar -> "did you mean '" + similar + "'?")
                .orElse("the keys are " + String.join(", ", allowed));
        throw createError("unknown key '%s'; %s".formatted(key, advice));
      }
    }
  }

  /** Returns the value as the command line would have it. A repeatable option has a separator. */
  @Nullable String findValue(OptionSpec option) {
    JsonNode value = root.get(getKey(option));
    if (value == null) {
      return null;
    }
    if (value.isValueNode()) {
      return value.asString();
    }
    if (option.splitRegex().isEmpty()) {
      throw createError(
          "key '%s' takes one value, not an array or table".formatted(getKey(option)));
    }
    List<String> items = new ArrayList<>();
    collectItems("", value, items);
    return items.isEmpty() ? null : String.join(option.splitRegex(), items);
  }

  /** Flattens an array to its values, and a table to {@code dotted.key=value}. */
  private void collectItems(String key, JsonNode value, List<String> items) {
    if (value.isValueNode()) {
      items.add((key.isEmpty() ? "" : key + "=") + value.asString());
    } else if (value.isArray()) {
      if (!key.isEmpty()) {
        throw createError("entry '%s' takes one string, not an array".formatted(key));
      }
      value.forEach(element -> collectItems(key, element, items));
    } else {
      value.forEachEntry(
          (name, child) -> collectItems(key.isEmpty() ? name : key + "." + name, child, items));
    }
  }

  private static String getKey(OptionSpec option) {
    return option.longestName().substring(2);
  }

  private ParameterException createError(String message) {
    return new ParameterException(command.commandLine(), path + ": " + message);
  }
}
