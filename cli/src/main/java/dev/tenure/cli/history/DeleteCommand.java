package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Erases an object. Repeating it finishes an erasure that was interrupted. */
@Command(
    name = "delete",
    description = "Erase an object and its whole history. This cannot be undone.")
public final class DeleteCommand implements Callable<Integer> {
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();

  @Parameters(
      paramLabel = "TYPE/NAME",
      converter = Converters.ToObjectId.class,
      description = "The object.")
  private @Nullable ObjectId id;

  @Override
  public Integer call() throws InterruptedException {
    output.print(owner.runCommand(requireNonNull(id), "delete", Map.of()), id + " is deleted");
    return 0;
  }
}
