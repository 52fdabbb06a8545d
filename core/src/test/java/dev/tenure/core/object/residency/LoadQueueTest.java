package dev.tenure.core.object.residency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LoadQueueTest {
  private final LoadQueue queue = new LoadQueue(1);
  private final List<String> startedNames = new ArrayList<>();

  @Test
  void startsUrgentLoadsFirstAlsoIfTheyBecomeUrgentWhileWaiting() {
    var listeners = new ArrayList<Runnable>();
    LoadQueue.Slot running = submitLoad("running", _ -> {});
    submitLoad("idle", _ -> {});
    LoadQueue.Slot raised = submitLoad("raised", listeners::add);
    LoadQueue.Slot urgent = submitLoad("urgent", Runnable::run);
    listeners.forEach(Runnable::run);
    assertThat(startedNames).containsExactly("running");

    running.release();
    urgent.release();
    raised.release();

    assertThat(startedNames).containsExactly("running", "urgent", "raised", "idle");
  }

  @Test
  void freesTheSlotOfALoadThatWaitsInAnotherQueue() {
    LoadQueue.Slot moved = submitLoad("moved", _ -> {});
    submitLoad("next", _ -> {});

    moved.acquire(new LoadQueue(0), () -> startedNames.add("moved again"));

    assertThat(startedNames).containsExactly("moved", "next");
  }

  private LoadQueue.Slot submitLoad(String name, Consumer<Runnable> watchUrgency) {
    var slot = new LoadQueue.Slot(watchUrgency);
    slot.acquire(queue, () -> startedNames.add(name));
    return slot;
  }
}
