package dev.tenure.cli.model;

import dev.tenure.cli.Main;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.cli.common.WorldEnvironment;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.node.admin.ObjectCommandRequest;
import dev.tenure.node.s3.S3Config;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run of the {@code tenure} command, on a coroutine, against the simulated fleet and stores.
 */
final class CommandProcess extends WorldEnvironment {
  static final int NEVER_KILLED = Integer.MAX_VALUE;

  private static final int KILLED_EXIT_CODE = 137;

  /**
   * The end of a command.
   *
   * @param isRefused a node has answered that the command had no effect
   * @param isUnfinished it was killed before a step of which nothing has reached the store
   */
  record Result(
      int exitCode, String output, String errorOutput, boolean isRefused, boolean isUnfinished) {
    boolean isSuccess() {
      return exitCode == 0;
    }

    JsonNode parseOutput() {
      return JsonMapper.shared().readTree(output);
    }
  }

  private final Deployment deployment;
  private final World world;
  private final List<SimulatedProcess> loops = new ArrayList<>();
  private int remainingWaitCount;
  private final boolean startsLastStep;
  private boolean isKilled;
  private boolean isRefused;

  /** The process is killed when it blocks for the {@code waitCount}th time, at the latest. */
  CommandProcess(Deployment deployment, int waitCount) {
    super(deployment.world);
    this.deployment = deployment;
    this.world = deployment.world;
    this.remainingWaitCount = waitCount;
    this.startsLastStep = world.drawChance(0.5);
  }

  Result run(String... arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitCode =
        ScopedValue.where(CURRENT, this)
            .call(
                () ->
                    Main.createCommandLine(
                            Map.of("TENURE_BUCKET", Deployment.CLUSTER_URL), arguments)
                        .setOut(new PrintWriter(output))
                        .setErr(new PrintWriter(errorOutput))
                        .execute(arguments));
    loops.forEach(SimulatedProcess::terminate);
    if (isKilled) {
      return new Result(KILLED_EXIT_CODE, "", "", false, !startsLastStep);
    } else if (errorOutput.toString().contains("\tat ")) {
      throw new Violation("exit code", "%s has crashed: %s", List.of(arguments), errorOutput);
    }
    return new Result(exitCode, output.toString(), errorOutput.toString(), isRefused, false);
  }

  @Override
  public StoreConnection openStore(S3Config config) {
    var loop = new SimulatedProcess(world, "cli");
    loops.add(loop);
    BucketStore store = deployment.getStore(config.url());
    var bucket =
        new ForwardingBucket(
            new SimulatedBucket(
                world, store, loop, deployment.commandFaults, new TrafficCounts())) {
          @Override
          public void putConditionally(
              String key, String expectedEtag, byte[] body, Consumer<PutResult> callback) {
            // Few of a command's steps follow its first head, but those leave the most to resume.
            if (remainingWaitCount != NEVER_KILLED && key.startsWith(HistoryKeys.HEAD_PREFIX)) {
              remainingWaitCount = Math.min(remainingWaitCount, world.getRandom().nextInt(1, 6));
            }
            super.putConditionally(key, expectedEtag, body, callback);
          }
        };
    return new StoreConnection(loop, bucket, world::getWallMillis, () -> false, loop::terminate);
  }

  @Override
  public AdminResponse sendAdminRequest(HttpRequest http, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<SimulatedNode> nodes = deployment.fleet.getReadyNodes();
    if (nodes.isEmpty()) {
      isRefused = true;
      throw new ExecutionException(new ConnectException("no node is ready"));
    }
    var request = ObjectCommandRequest.parse(http.uri());
    var result = new CompletableFuture<ObjectCommand.Result>();
    world.drawElement(nodes).submitCommand(request.objectId(), request.command(), result::complete);
    return switch (waitFor(result, timeout)) {
      case ObjectCommand.Done done ->
          new AdminResponse(
              200,
              JsonMapper.shared()
                  .writeValueAsString(
                      new ObjectCommandRequest.Answer(
                          request.objectId().toString(), done.position().toString())));
      case ObjectCommand.Failed(HostError error) -> {
        isRefused = error.outcome() == Outcome.REFUSED;
        yield new AdminResponse(error.getHttpStatus(), error.code() + ": " + error.message());
      }
    };
  }

  @Override
  public <T> T waitFor(CompletableFuture<T> result, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (remainingWaitCount != NEVER_KILLED && --remainingWaitCount <= 0) {
      if (!isKilled) {
        if (startsLastStep) {
          deployment.coroutines.waitFor(result, Duration.ofNanos(world.drawNanos(0.01, 100)));
        }
        isKilled = true;
        loops.forEach(SimulatedProcess::terminate);
      }
      throw new Coroutines.KilledException();
    } else if (!deployment.coroutines.waitFor(result, timeout)) {
      throw new TimeoutException();
    } else if (world.drawChance(0.01)) {
      // The thread stalls, so that what it has read is out of date.
      deployment.coroutines.sleepBetween(50, 5000);
    }
    return result.get();
  }

  @Override
  public void startTask(Runnable task) {
    if (deployment.nextTaskDelay.isPositive()) {
      sleep(deployment.nextTaskDelay);
      deployment.nextTaskDelay = Duration.ZERO;
    }
    super.startTask(task);
  }

  @Override
  public void sleep(Duration duration) {
    deployment.coroutines.sleep(duration);
  }
}
