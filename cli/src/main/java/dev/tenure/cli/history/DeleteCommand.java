package dev.tenure.cli.history;

import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.ObjectCommandRequest;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Erases an object. Repeating it finishes an erasure that was interrupted. */
@Command(
    name = "delete",
    description = "Erase an object and its whole history. Only a backup can undo this.")
public final class DeleteCommand implements Callable<Integer> {
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Option(
      names = "--force",
      description =
          "Do not run the application's onDelete, and drop undelivered messages and tasks.")
  private boolean isForced;

  @Override
  public Integer call() throws InterruptedException {
    ObjectCommandRequest.Answer answer =
        owner.runCommand(argument.getId(), isForced ? "force-delete" : "delete", Map.of());
    output.print(answer, answer.appendNote(argument.getId() + " is deleted"));
    return 0;
  }
}
