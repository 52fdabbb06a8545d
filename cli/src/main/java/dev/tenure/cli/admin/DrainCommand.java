package dev.tenure.cli.admin;

import dev.tenure.node.admin.AdminBackend.DrainResult;
import dev.tenure.node.config.AdminTokenOption;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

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

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    var client = new AdminClient(adminUrl, token);
    System.err.println("Draining the node at " + adminUrl);
    DrainResult result = client.sendRequest("POST", "/api/drain", timeout, DrainResult.class);
    if (json) {
      System.out.println(JsonMapper.shared().writeValueAsString(result));
    } else if (result.diskSafeToDiscard()) {
      System.out.println(result.name() + " has stopped. Its disk is safe to discard.");
    } else {
      System.out.println(result.name() + " has stopped, but did not finish. Keep its disk.");
    }
    return result.diskSafeToDiscard() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
