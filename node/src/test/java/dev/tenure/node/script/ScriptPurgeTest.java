package dev.tenure.node.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.InvocationResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptPurgeTest {
  @ParameterizedTest
  @CsvSource({"204, true", "200, false"})
  void succeedsOnlyIfTheWorkerKnowsTheMerge(int status, boolean isDone) {
    var answer = new InvocationResult.Answered(status, List.of(), new byte[0], Position.START);
    var purge =
        new ScriptPurge(
            new ObjectId("board", "a"),
            true,
            (_, _, callback) -> callback.accept(answer),
            () -> CompletableFuture.completedFuture(new ObjectCommand.Done(Position.START)));

    assertThat(purge.run().join() instanceof ObjectCommand.Done).isEqualTo(isDone);
  }
}
