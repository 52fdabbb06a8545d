package dev.tenure.cli.history;

import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.ObjectCommandRequest;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** An idle owner writes no head, so it does not notice that the bucket has lost it. */
@Command(
    name = "release",
    description =
        "Make an object's owner store its head, and release the object unless it has sockets.")
public final class ReleaseCommand implements Callable<Integer> {
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();
  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Override
  public Integer call() throws InterruptedException {
    ObjectCommandRequest.Answer answer = owner.runCommand(argument.getId(), "release", Map.of());
    output.print(answer, argument.getId() + " is being released");
    return 0;
  }
}
