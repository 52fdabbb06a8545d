package dev.tenure.node.config;

import dev.tenure.node.s3.BucketOptions;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies the options that the command line omits: from a variable, then from the TOML file.
 * {@code --lease-duration} is {@code TENURE_LEASE_DURATION} and the key {@code lease-duration}, so
 * the option's annotation is the only definition.
 *
 * <p>It applies to all options of a command that has {@code --config}, and to the bucket and admin
 * token options of the other commands.
 */
public final class OptionSources implements IDefaultValueProvider {
  static final String CONFIG_OPTION = "--config";

  /** Joins the entries of a TOML table. No argument or variable can contain it. */
  static final String ENTRY_SEPARATOR = "\0";

  private static final String VARIABLE_PREFIX = "TENURE_";
  private static final Set<Class<?>> SHARED_MIXINS =
      Set.of(BucketOptions.class, AdminTokenOption.class);

  private final Map<String, String> environment;
  private final Map<String, String> sourceByOption = new HashMap<>();
  private @Nullable ConfigFile configFile;

  public OptionSources(Map<String, String> environment) {
    this.environment = environment;
  }

  /** Applies the syntax that all commands share, and {@code sources}, to {@code commandLine}. */
  public static CommandLine configureParser(CommandLine commandLine, OptionSources sources) {
    return OptionTypes.registerConverters(commandLine)
        .setDefaultValueProvider(sources)
        .setOverwrittenOptionsAllowed(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setSplitQuotedStrings(true)
        .setExpandAtFiles(false);
  }

  private static String getVariableName(String optionName) {
    return VARIABLE_PREFIX + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }

  /** Returns the variable or file that supplied {@code argument}, for an error message. */
  public Optional<String> findSource(@Nullable ArgSpec argument) {
    return argument instanceof OptionSpec option
        ? Optional.ofNullable(sourceByOption.get(option.longestName()))
        : Optional.empty();
  }

  /** Whether the source of {@code optionName} overrides that of {@code otherName}. */
  static boolean hasPrecedence(CommandSpec command, String optionName, String otherName) {
    return getRank(command, optionName) > getRank(command, otherName);
  }

  private static int getRank(CommandSpec command, String optionName) {
    CommandLine parser = command.commandLine();
    if (parser.getParseResult().hasMatchedOption(optionName)) {
      return 2;
    }
    var sources = (OptionSources) parser.getDefaultValueProvider();
    return sources.environment.containsKey(getVariableName(optionName)) ? 1 : 0;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || !isConfigurable(option)) {
      return null;
    }
    String name = option.longestName();
    String variable = getVariableName(name);
    String value = environment.get(variable);
    String source = variable;
    if (value != null && option.splitRegex().equals(ENTRY_SEPARATOR)) {
      value = value.replace("\n", ENTRY_SEPARATOR);
    }
    if (value == null && !name.equals(CONFIG_OPTION)) {
      ConfigFile file = loadConfigFile(option.command());
      if (file != null) {
        value = file.findValue(option);
        source = file.getPath().toString();
      }
    }
    if (value == null) {
      return null;
    }
    sourceByOption.put(name, source);
    // picocli would expand ${NAME} in the value.
    return value.replace("$", "$$");
  }

  private static boolean isConfigurable(OptionSpec option) {
    return !option.usageHelp()
        && !option.versionHelp()
        && (option.command().findOption(CONFIG_OPTION) != null
            || (option.userObject() instanceof Field field
                && SHARED_MIXINS.contains(field.getDeclaringClass())));
  }

  private @Nullable ConfigFile loadConfigFile(CommandSpec command) {
    OptionSpec configOption = command.findOption(CONFIG_OPTION);
    if (configFile == null && configOption != null) {
      List<String> arguments = configOption.stringValues();
      String path =
          arguments.isEmpty()
              ? environment.get(getVariableName(CONFIG_OPTION))
              : arguments.getLast();
      if (path != null) {
        configFile = ConfigFile.load(Path.of(path), command);
      }
    }
    return configFile;
  }

  /**
   * Refuses a variable that is nearly the name of an option. Other {@code TENURE_*} variables pass,
   * because Kubernetes defines some for a service named tenure.
   */
  public static void checkVariables(CommandSpec command, Map<String, String> environment) {
    Set<String> known =
        command.options().stream()
            .map(option -> getVariableName(option.longestName()))
            .collect(Collectors.toSet());
    for (String variable : environment.keySet()) {
      if (variable.startsWith(VARIABLE_PREFIX) && !known.contains(variable)) {
        Optional<String> similar = SimilarNames.findSimilarName(variable, known);
        if (similar.isPresent()) {
          throw new ParameterException(
              command.commandLine(),
              "Unknown variable %s; did you mean %s?".formatted(variable, similar.get()));
        }
      }
    }
  }
}
