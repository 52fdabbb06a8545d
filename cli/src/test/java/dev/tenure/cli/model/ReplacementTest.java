package dev.tenure.cli.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplacementTest {
  private final World world = new World(3, null);
  private final EventLog log = new EventLog(world, false);
  private final ReferenceModel model = new ReferenceModel(log, 1);
  private final Deployment deployment =
      new Deployment(world, log, model, Set.of(Operation.KEEP_CLAIMS));
  private final Clients clients = new Clients(deployment, model, log, Set.of());

  @Test
  void replacesAnObjectWhoseOwnerKeepsItsClaim() {
    runScenario(this::replaceObject);
  }

  @Test
  void replacesAnObjectWhoseAlarmsKeepFiring() {
    runScenario(() -> replaceObjectWithAlarms(400, Duration.ZERO));
  }

  @Test
  void pausesTheAlarmsForLongerThanTheTimeoutOfOnePause() {
    runScenario(() -> replaceObjectWithAlarms(4000, Duration.ofMinutes(7)));
  }

  private void replaceObjectWithAlarms(long intervalMillis, Duration headWriteDelay) {
    ObjectModel object = model.getObjects().getFirst();
    String backupOption = " --backup-bucket " + Deployment.BACKUP_URL;
    writeObject(object);
    deployment.requireSuccess("backup" + backupOption);
    for (int index = 0; index < 300; index++) {
      clients.sendWrite(object, Write.Kind.ALARM, object, index * intervalMillis);
    }
    deployment.coroutines.sleep(Duration.ofSeconds(5));
    deployment.nextTaskDelay = headWriteDelay;

    deployment.requireSuccess(
        "restore-backup --replace --admin-url http://node:7012 " + object.getId() + backupOption);

    assertThat(deployment.fleet.getBucket().listKeys("wakeups/-paused/")).isEmpty();
  }

  private void runScenario(Runnable scenario) {
    try (Coroutines coroutines = deployment.coroutines) {
      CompletableFuture<Void> completion = coroutines.start(scenario);
      deployment.fleet.runUntil("the run has ended", completion::isDone, Duration.ofMinutes(10));
    }
  }

  private void replaceObject() {
    ObjectModel object = model.getObjects().getFirst();
    String backupOption = " --backup-bucket " + Deployment.BACKUP_URL;
    writeObject(object);
    deployment.requireSuccess("backup" + backupOption);
    writeObject(object);
    String command = "restore-backup --replace " + object.getId() + backupOption;

    var refusal = new CompletableFuture<CommandProcess.Result>();
    var _ = deployment.coroutines.start(() -> refusal.complete(deployment.runCommand(command)));
    while (!deployment.coroutines.waitFor(refusal, Duration.ofMillis(200))) {
      clients.read(object);
    }
    assertThat(refusal.join().errorOutput()).contains("--admin-url");
    assertThat(deployment.requireSuccess(command + " --admin-url http://node:7012").output())
        .contains("recovered through");
  }

  private void writeObject(ObjectModel object) {
    deployment.coroutines.sleep(Duration.ofSeconds(30));
    clients.sendWrite(object);
    deployment.coroutines.sleep(Duration.ofSeconds(30));
    clients.read(object);
  }
}
