package dev.tenure.cli.admin;

import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.AdminBackend.DrainResult;
import dev.tenure.node.config.AdminTokenOption;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shuts a node down cleanly through its admin port. */
@Command(
    name = "drain",
    description =
        "Hands over a node's objects and stops it. Exits with 0 if its disk may be discarded.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DrainCommand implements Callable<Integer> {
  @Option(
      names = "--admin-url",
      required = true,
      paramLabel = "URL",
      description = "The admin port of the node to stop.")
  private URI adminUrl;

  @Mixin private AdminTokenOption token;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description = "How long to wait. The node carries on regardless. Default: 10m.")
  private Duration timeout;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    var client = new AdminClient(adminUrl, token);
    output.getErr().println("Draining the node at " + adminUrl);
    DrainResult result = client.sendRequest("POST", "/api/drain", timeout, DrainResult.class);
    String advice =
        result.diskSafeToDiscard()
            ? "Its disk is safe to discard."
            : "Its shutdown is incomplete, so keep its disk.";
    output.print(result, result.name() + " has stopped. " + advice);
    return result.diskSafeToDiscard() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
