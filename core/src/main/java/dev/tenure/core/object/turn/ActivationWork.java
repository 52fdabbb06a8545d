package dev.tenure.core.object.turn;

/**
 * Runs only the handlers that precede any other, such as {@code onRestore}.
 *
 * @param onEnded runs on the shard, also if they fail or the object stops
 */
public record ActivationWork(Runnable onEnded) implements Work {
  @Override
  public void run(ObjectRuntime runtime) {
    runtime.emit(_ -> onEnded.run());
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    run(runtime);
  }

  @Override
  public void cancel() {
    onEnded.run();
  }
}
