package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * Runs each {@link ScriptLedger} behind two queues with random delays, as a worker process does. It
 * ends instances at any point, with commits on their way.
 */
final class SimulatedScriptHost implements ScriptHost {
  private static final double LOSS_RATE = 0.05;

  /** The host fails the events of an instance that is lost several times in a row. */
  private static final long MIN_LOSS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final World world;
  private final Checker checker;
  private final UUID processId;
  private final Function<ObjectId, SimulatedProcess> loops;
  private long nextLossNanos;

  SimulatedScriptHost(
      World world, Checker checker, UUID processId, Function<ObjectId, SimulatedProcess> loops) {
    this.world = world;
    this.checker = checker;
    this.processId = processId;
    this.loops = loops;
  }

  @Override
  public Instance activate(
      ObjectId objectId, StateSnapshot state, List<ScriptEvent.Socket> sockets, Listener listener) {
    return new SimulatedInstance(objectId, state, sockets, listener);
  }

  @Override
  public long getQuarantineEndMillis(ObjectId objectId) {
    return 0;
  }

  private final class SimulatedInstance implements Instance, ScriptLedger.Output {
    private final SimulatedProcess loop;
    private final Listener listener;
    private final ScriptLedger script;
    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> outputs = new ArrayDeque<>();
    private boolean isEnded;

    SimulatedInstance(
        ObjectId objectId,
        StateSnapshot state,
        List<ScriptEvent.Socket> sockets,
        Listener listener) {
      this.loop = loops.apply(objectId);
      this.listener = listener;
      script = new ScriptLedger(checker, processId, objectId, state, sockets, this);
    }

    @Override
    public void sendEvent(long eventId, ScriptEvent event) {
      world.trace(loop, () -> "script gets event %d: %s".formatted(eventId, event.getClass()));
      enqueue(inputs, () -> script.handleEvent(eventId, event, loop.getWallMillis()));
      if (world.getNowNanos() >= nextLossNanos && world.drawChance(LOSS_RATE)) {
        nextLossNanos = world.getNowNanos() + MIN_LOSS_INTERVAL_NANOS;
        loop.post(world.drawNanos(0.01, 3), this::endWorker);
      }
    }

    @Override
    public void reportReleased(long releaseSequence) {
      enqueue(inputs, () -> script.handleReleased(releaseSequence));
    }

    @Override
    public void discard() {
      isEnded = true;
    }

    @Override
    public void sendCommit(ScriptCommit commit) {
      enqueue(outputs, () -> listener.handleCommit(commit));
    }

    @Override
    public void abort() {
      enqueue(outputs, () -> end("its handler has failed"));
    }

    private void endWorker() {
      if (!isEnded) {
        world.countEvent(loop, outputs.isEmpty() ? "script_lost" : "script_lost_with_commits");
        end("its worker has ended");
      }
    }

    private void end(String message) {
      isEnded = true;
      listener.handleLoss(new Loss(message, false));
    }

    /** Each timer runs a batch from the front, which keeps the order. */
    private void enqueue(ArrayDeque<Runnable> queue, Runnable task) {
      queue.add(task);
      int batchSize = world.drawChance(0.5) ? 1 : Integer.MAX_VALUE;
      loop.post(
          world.drawNanos(0.01, world.drawChance(0.03) ? 200 : 2),
          () -> {
            for (int count = 0; count < batchSize && !isEnded && !queue.isEmpty(); count++) {
              queue.remove().run();
            }
          });
    }
  }
}
