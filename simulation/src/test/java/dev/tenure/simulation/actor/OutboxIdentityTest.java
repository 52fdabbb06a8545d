package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Task;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Receivers deduplicate on task ids and message orders, which must outlast the outbox's counter.
 */
class OutboxIdentityTest {
  private static final String SCRIPT = "task hook;send second append a x";

  private final List<Task> attempts = new ArrayList<>();
  private boolean failsTasks;

  @Test
  void reusesNoIdAfterTheObjectIsDeletedAndCreatedAgain() {
    ObjectFleet fleet = startFleet(1);

    runScript(fleet, SCRIPT + ";delete-object");
    runScript(fleet, SCRIPT);

    assertThat(attempts).extracting(Task::id).hasSize(2).doesNotHaveDuplicates();
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=xx");
  }

  @Test
  void reusesNoTaskIdInAnotherCluster() {
    runScript(startFleet(1), SCRIPT);
    runScript(startFleet(2), SCRIPT);

    assertThat(attempts).extracting(Task::id).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void keepsTheTaskIdAcrossRetriesAndFailover() {
    ObjectFleet fleet = startFleet(1);
    failsTasks = true;
    fleet.post(FIRST, "task hook");
    fleet.waitUntil("the task is retried", () -> attempts.size() == 2);

    fleet.restartOwner(FIRST);
    runScript(fleet, "get");

    assertThat(attempts).filteredOn(task -> task.attempt() == 1).hasSize(2);
    assertThat(attempts).extracting(Task::id).containsOnly(attempts.getFirst().id());
  }

  private static void runScript(ObjectFleet fleet, String script) {
    assertThat(fleet.post(FIRST, script).status()).isEqualTo(200);
    fleet.runFor(Duration.ofSeconds(5));
  }

  private ObjectFleet startFleet(long seed) {
    var definition = new ObjectDefinition("test", 1, ScriptedObject::new, null, this::runTask);
    return new ObjectFleet(seed, ActorConfig.createDefault(), definition);
  }

  private byte[] runTask(Task task) throws IOException {
    attempts.add(task);
    if (failsTasks) {
      throw new IOException("the connection was reset");
    }
    return new byte[0];
  }
}
