package dev.tenure.cli.admin;

import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.ZoneSpread;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.AdminTokenOption;
import dev.tenure.node.config.NodeAdminPort;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Waits until the next node of a rolling restart may stop. */
@Command(
    name = "wait",
    description =
        "Waits until a node is ready, every node carries its share of the sockets, and every log"
            + " is spread over the zones. Exits with 1 after the timeout.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class WaitCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  record Result(boolean isBalanced, String description) {}

  @Option(
      names = "--admin-url",
      defaultValue = AdminClient.DEFAULT_URL,
      paramLabel = "URL",
      description = "The admin port of the node. Default: " + AdminClient.DEFAULT_URL + ".")
  private URI adminUrl;

  @Mixin private AdminTokenOption token;

  @Option(
      names = "--node-config",
      paramLabel = "FILE",
      description =
          "Take the admin port and its token from the TOML file of a node on this machine.")
  private @Nullable Path nodeConfigFile;

  @Option(
      names = "--node-pid",
      paramLabel = "PID",
      description = "Exit with 1 as soon as the node's process on this machine has ended.")
  private @Nullable Long nodePid;

  @Option(
      names = "--timeout",
      defaultValue = "3m",
      paramLabel = "DURATION",
      description = "How long to wait. Default: 3m.")
  private Duration timeout;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    AdminClient client = createClient();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Result result = checkNode(client);
    while (!result.isBalanced() && System.nanoTime() - deadlineNanos < 0) {
      if (nodePid != null && ProcessHandle.of(nodePid).isEmpty()) {
        result = new Result(false, "The node's process %d has ended.".formatted(nodePid));
        break;
      }
      Thread.sleep(POLL_INTERVAL);
      result = checkNode(client);
    }
    output.print(result, result.description());
    return result.isBalanced() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private AdminClient createClient() {
    if (nodeConfigFile == null) {
      return new AdminClient(adminUrl, token);
    }
    NodeAdminPort port = NodeAdminPort.read(nodeConfigFile, System.getenv());
    return new AdminClient(port.url(), port.token());
  }

  private static Result checkNode(AdminClient client) throws InterruptedException {
    try {
      JsonNode node = client.sendRequest("GET", "/api/node", REQUEST_TIMEOUT, JsonNode.class);
      Result result = checkShares(node);
      return result.isBalanced() && !node.path("zone").asString("").isEmpty()
          ? findZoneProblem(client).map(problem -> new Result(false, problem)).orElse(result)
          : result;
    } catch (OperatorException e) {
      if (e instanceof AdminClient.RefusedException refusal && refusal.statusCode < 500) {
        throw e;
      }
      // A node that is starting has no admin port yet.
      return new Result(false, String.valueOf(e.getMessage()));
    }
  }

  private static Optional<String> findZoneProblem(AdminClient client) throws InterruptedException {
    ZoneSpread spread =
        client.sendRequest("GET", ZoneSpread.PATH, REQUEST_TIMEOUT, ZoneSpread.class);
    if (!spread.isKnown()) {
      return Optional.of("The zones of the logs are unknown, because the bucket does not answer.");
    }
    return spread.unspreadLogOwners().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The logs of %s are not yet spread over the zones; check that each zone has a healthy node."
                .formatted(String.join(", ", spread.unspreadLogOwners())));
  }

  static Result checkShares(JsonNode node) {
    String name = node.path("name").asString("The node");
    if (!node.path("ready").asBoolean(false)) {
      return new Result(false, name + " is not ready: " + node.path("readiness").asString(""));
    }
    // A node of a release without this field has nothing to wait for.
    int fillingCount = node.at("/core/placement/fillingNodeCount").asInt(0);
    return fillingCount == 0
        ? new Result(true, name + " is ready, and every node carries its share.")
        : new Result(
            false,
            "%d nodes lack their share of the sockets. `tenure status` shows which; check that the clients or the load balancer list them, and that they refuse no connections."
                .formatted(fillingCount));
  }
}
