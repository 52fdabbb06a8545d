package dev.tenure.node.config;

import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.OperatorException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;

/** The admin port of a node on this machine, as the node's own options define it. */
public record NodeAdminPort(URI url, AdminTokenOption token) {
  /** Reads {@code configFile} and {@code environment} as {@code tenure node --config} does. */
  public static NodeAdminPort read(Path configFile, Map<String, String> environment) {
    return parse(List.of(OptionSources.CONFIG_OPTION, configFile.toString()), environment);
  }

  /** Reads {@code arguments} and {@code environment} as {@code tenure node} does. */
  public static NodeAdminPort parse(List<String> arguments, Map<String, String> environment) {
    var options = new NodeOptions();
    CommandLine parser =
        OptionSources.configureParser(new CommandLine(options), new OptionSources(environment));
    parser.getCommandSpec().parser().collectErrors(true);
    for (Exception error : parser.parseArgs(arguments.toArray(String[]::new)).errors()) {
      // The node's command line may supply a required option.
      if (!(error instanceof MissingParameterException)) {
        throw new OperatorException(String.valueOf(error.getMessage()), error);
      }
    }
    HostPort listen = options.adminListen;
    HostPort address = listen.isWildcard() ? new HostPort("localhost", listen.port()) : listen;
    return new NodeAdminPort(URI.create("http://" + address), options.adminToken);
  }
}
