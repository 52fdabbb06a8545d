package dev.tenure.cli.history;

import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.ObjectCommandRequest;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Returns an object to an earlier state. No position is reused, and no history is removed. */
@Command(name = "restore", description = "Append an object's earlier state as a new write.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Option(
      names = "--at",
      required = true,
      paramLabel = Converters.POINT_LABEL,
      description = Converters.POINT_HELP)
  private String point = "";

  @Option(
      names = "--force",
      description =
          "Replace an earlier restore whose onRestore has not succeeded, without that call.")
  private boolean isForced;

  @Override
  public Integer call() throws InterruptedException {
    Converters.requirePastPoint("--at", point);
    ObjectCommandRequest.Answer answer =
        owner.runCommand(
            argument.getId(), isForced ? "force-restore" : "restore", Map.of("at", point));
    output.print(
        answer,
        "%s has its state of %s again, at position %s"
            .formatted(argument.getId(), point, answer.position()));
    return 0;
  }
}
