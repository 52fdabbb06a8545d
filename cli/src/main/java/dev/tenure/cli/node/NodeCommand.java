package dev.tenure.cli.node;

import dev.tenure.node.Node;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.NodeConfig;
import dev.tenure.node.config.NodeOptions;
import dev.tenure.node.config.OptionSources;
import dev.tenure.node.heap.HeapSizer;
import dev.tenure.node.transport.AddressSpaceHolder;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node until a signal or {@code tenure drain} stops it. */
@Command(
    name = "node",
    description = {
      "Runs one node. It exits with 0 only after a clean shutdown.",
      "--some-option is also the variable TENURE_SOME_OPTION and the key some-option in --config."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodeCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private NodeOptions options;

  @Override
  public Integer call() throws IOException {
    OptionSources.checkVariables(command, System.getenv());
    JvmCheck.checkJniAccessors();
    NodeConfig config;
    try {
      config = new NodeConfig(options);
    } catch (IllegalArgumentException | OperatorException e) {
      if (e.getCause() instanceof IOException) {
        // The file may be mounted later, so a supervisor should start the node again.
        throw e;
      }
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    Runnable flushOutput =
        LogConfigurator.configureNode(
            options.getLogFormat(), options.getLogLevel(), config.getName());
    Node node = Node.start(config);
    if (options.hasHeapHolder()) {
      Thread.ofPlatform().daemon().start(AddressSpaceHolder::start);
    }
    HeapSizer.start();
    // A recovery needs the CPU, and runs the code that the warm-up would.
    if (!node.isRecoveringUnderLoad()) {
      WarmUp.startIfAffordable();
    }
    // Without the halt, the exit code after a signal would not tell a clean shutdown.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  node.requestShutdown(ExitCause.describe(Thread.getAllStackTraces()));
                  Runtime.getRuntime().halt(waitForExitCode(node, flushOutput));
                },
                "tenure-shutdown"));
    return waitForExitCode(node, flushOutput);
  }

  private static int waitForExitCode(Node node, Runnable flushOutput) {
    boolean isClean = node.waitUntilStopped();
    flushOutput.run();
    return isClean ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
