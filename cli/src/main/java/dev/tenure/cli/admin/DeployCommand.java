package dev.tenure.cli.admin;

import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.AdminBackend.DeployResult;
import dev.tenure.node.config.AdminTokenOption;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Deploys a TypeScript application through the nodes' admin ports. */
@Command(
    name = "deploy",
    description = "Makes nodes load the bundle at their --app again, without a restart.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DeployCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Option(
      names = "--admin-url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The nodes' admin ports. It stops at the first node that refuses the bundle.")
  private List<URI> adminUrls;

  @Mixin private AdminTokenOption token;
  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    var results = new ArrayList<DeployResult>();
    for (URI adminUrl : adminUrls) {
      output.getErr().println("Deploying at " + adminUrl);
      results.add(
          new AdminClient(adminUrl, token)
              .sendRequest("POST", DeployResult.PATH, TIMEOUT, DeployResult.class));
    }
    output.print(
        results,
        results.stream()
            .map(result -> result.name() + " runs version " + result.applicationVersion())
            .toArray(String[]::new));
    return ExitCode.OK;
  }
}
