package dev.tenure.cli.history;

import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.ObjectCommandRequest;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Erases the beginning of an object's history. Once committed, the request is finished by any later
 * owner.
 */
@Command(
    name = "purge",
    description = "Erase an object's history, and keep its current state. This cannot be undone.")
public final class PurgeCommand implements Callable<Integer> {
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();
  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Option(
      names = "--before",
      required = true,
      paramLabel = Converters.POINT_LABEL + "|now",
      description = {Converters.POINT_HELP, "The state at that point and all later writes stay."})
  private String point = "";

  @Override
  public Integer call() throws InterruptedException {
    Map<String, String> parameters =
        point.equals("now")
            ? Map.of()
            : Map.of("at", Converters.requirePastPoint("--before", point));
    ObjectCommandRequest.Answer answer = owner.runCommand(argument.getId(), "purge", parameters);
    output.print(
        answer,
        answer.appendNote(
            "the history of %s before %s is erased".formatted(argument.getId(), point)));
    return 0;
  }
}
