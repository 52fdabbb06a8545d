package dev.tenure.cli.admin;

import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.FleetHealth;
import dev.tenure.node.admin.FleetStatus;
import dev.tenure.node.admin.FleetStatus.LeaseSummary;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.AdminTokenOption;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Runs a rolling restart through the operator's command for one node. */
@Command(
    name = "restart",
    description =
        "Restarts all nodes, a zone at a time, and waits for the fleet before each batch."
            + " Stops with 1 at the first failure.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestartCommand implements Callable<Integer> {
  private static final String NAME_PLACEHOLDER = "{name}";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  @Option(
      names = "--admin-url",
      required = true,
      paramLabel = "URL",
      description = "The admin port of any node, at an address that survives its restart.")
  private URI adminUrl;

  @Mixin private AdminTokenOption token;

  @Option(
      names = "--batch-size",
      paramLabel = "COUNT",
      description =
          "The most nodes of a zone that restart together. Default: a third of all nodes, or 1"
              + " if they are all in one zone.")
  private @Nullable Integer maxBatchSize;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description = "How long one batch may take. Default: 10m.")
  private Duration timeout;

  @Option(names = "--dry-run", description = "Print the batches, and restart nothing.")
  private boolean isDryRun;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description =
          "After --, the program and arguments that restart one node with SIGTERM. "
              + NAME_PLACEHOLDER
              + " stands for its name.")
  private List<String> command;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (maxBatchSize != null && maxBatchSize < 1) {
      throw new IllegalArgumentException("--batch-size must be at least 1, got " + maxBatchSize);
    }
    if (command.stream().noneMatch(argument -> argument.contains(NAME_PLACEHOLDER))) {
      throw new IllegalArgumentException(
          "COMMAND must contain %s, got %s".formatted(NAME_PLACEHOLDER, command));
    }
    // Without retries, so that a wrong URL or token fails at once.
    FleetStatus fleet = fetchFleet();
    if (!isDryRun) {
      fleet = waitForFleet(computeDeadlineNanos(), _ -> Optional.empty());
    }
    var zonesByName = new HashMap<String, String>();
    for (JsonNode node : fleet.nodes()) {
      zonesByName.put(node.path("name").asString(""), node.path("zone").asString(""));
    }
    RestartPlan plan = RestartPlan.create(zonesByName, maxBatchSize);
    for (List<String> batch : isDryRun ? List.<List<String>>of() : plan.batches()) {
      fleet = restartBatch(batch, fleet);
    }
    output.print(
        plan,
        plan.batches().stream()
            .map(batch -> (isDryRun ? "Would restart " : "Restarted ") + String.join(", ", batch))
            .toArray(String[]::new));
    return ExitCode.OK;
  }

  private FleetStatus restartBatch(List<String> names, FleetStatus previous)
      throws InterruptedException, IOException {
    output.getErr().println("Restarting " + String.join(", ", names));
    output.getErr().flush();
    long deadlineNanos = computeDeadlineNanos();
    var processes = new ArrayList<Process>();
    for (String name : names) {
      Process process =
          new ProcessBuilder(
                  command.stream().map(each -> each.replace(NAME_PLACEHOLDER, name)).toList())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      process.getOutputStream().close();
      processes.add(process);
    }
    var failures = new ArrayList<String>();
    for (int index = 0; index < names.size(); index++) {
      Process process = processes.get(index);
      if (!process.waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        failures.add("COMMAND for %s still runs after --timeout".formatted(names.get(index)));
      } else if (process.exitValue() != 0) {
        failures.add(
            "COMMAND for %s exited with %d".formatted(names.get(index), process.exitValue()));
      }
    }
    if (!failures.isEmpty()) {
      throw createFailure(String.join("; ", failures));
    }
    return waitForFleet(
        deadlineNanos,
        fleet ->
            names.stream()
                .filter(name -> !hasRestarted(name, previous, fleet))
                .findFirst()
                .map(name -> name + " has not started again"));
  }

  private static boolean hasRestarted(String name, FleetStatus previous, FleetStatus current) {
    var previousIncarnations = previous.leases().stream().map(LeaseSummary::incarnation).toList();
    return current.nodes().stream().anyMatch(node -> node.path("name").asString("").equals(name))
        && current.leases().stream()
            .anyMatch(
                lease ->
                    lease.owner().equals(name)
                        && !previousIncarnations.contains(lease.incarnation()));
  }

  private FleetStatus waitForFleet(
      long deadlineNanos, Function<FleetStatus, Optional<String>> findBatchProblem)
      throws InterruptedException {
    while (true) {
      String problem;
      try {
        FleetStatus fleet = fetchFleet();
        problem = findBatchProblem.apply(fleet).or(() -> findFleetProblem(fleet)).orElse(null);
        if (problem == null) {
          return fleet;
        }
      } catch (OperatorException e) {
        // The node at adminUrl restarts too.
        problem = String.valueOf(e.getMessage());
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw createFailure("the fleet is not ready after --timeout: " + problem);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Ignores the problems of single objects, which the deploy may be meant to solve. */
  private static Optional<String> findFleetProblem(FleetStatus fleet) {
    if (!fleet.errors().isEmpty()
        || !fleet.unspreadLogOwners().isEmpty()
        || fleet.health().nodes().stream()
            .anyMatch(node -> !node.state().equals(FleetHealth.READY))) {
      return Optional.of(String.join("; ", fleet.health().problems()));
    }
    return fleet.nodes().stream()
        .map(WaitCommand::checkShares)
        .filter(result -> !result.isBalanced())
        .findFirst()
        .map(WaitCommand.Result::description);
  }

  private FleetStatus fetchFleet() throws InterruptedException {
    return new AdminClient(adminUrl, token)
        .sendRequest("GET", "/api/fleet", REQUEST_TIMEOUT, FleetStatus.class);
  }

  private long computeDeadlineNanos() {
    return System.nanoTime() + timeout.toNanos();
  }

  private static OperatorException createFailure(String cause) {
    return new OperatorException("no further node is restarted, because " + cause);
  }
}
