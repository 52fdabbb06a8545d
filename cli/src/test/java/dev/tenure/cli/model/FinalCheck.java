package dev.tenure.cli.model;

import dev.tenure.simulation.check.Violation;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Ends a run: with all faults over and all disks back, every confirmed write is accounted for. */
record FinalCheck(
    Deployment deployment,
    ReferenceModel model,
    Clients clients,
    Operator operator,
    Faults faults,
    EventLog log) {
  /** Exceeds the delay of an alarm, of a retry, and of a late bucket write. */
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(31);

  void run() {
    log.print("the final check starts");
    long settledNanos = deployment.world.getNowNanos() + SETTLE_DURATION.toNanos();
    faults.returnAllDisks();
    deployment.coroutines.sleep(Duration.ofNanos(settledNanos - deployment.world.getNowNanos()));
    deployment.requireSuccess("enable-format " + SupportedVersions.LOCAL.maxFormat());
    if (model.getObjects().stream().anyMatch(object -> clients.read(object).isEmpty())) {
      operator.resumeCreations();
    }
    deployment.coroutines.waitUntil(
        "every object answers", this::repairObjects, Deployment.PROGRESS_TIMEOUT);
    deployment.coroutines.waitUntil(
        "no message, alarm, task or deletion is pending",
        this::isIdle,
        Deployment.PROGRESS_TIMEOUT);
    // A clean shutdown drains the log, which saves the wait until its segments expire.
    deployment.fleet.getRunningNodes().forEach(faults::restartCleanly);
    deployment.coroutines.sleep(Duration.ofSeconds(3));
    checkConfirmedWrites(exportCut());
    deployment.coroutines.waitUntil(
        "the holds of killed commands have expired",
        () -> deployment.fleet.getBucket().listKeys("holds/heads/").isEmpty(),
        Deployment.PROGRESS_TIMEOUT);
    deployment.requireSuccess("collect");
    // Simulated nodes store no cluster.origin, which is all that this option waives.
    deployment.requireSuccess("verify --allow-incomplete");
    for (ObjectModel object : model.getObjects()) {
      deployment.coroutines.waitUntil(
          "the segments that late requests have brought back are deleted (R9)",
          () ->
              model
                  .findErasedValue(
                      object, deployment.fleet.getBucket(), key -> key.startsWith("logs/"))
                  .isEmpty(),
          Deployment.PROGRESS_TIMEOUT);
      model.checkErasure(object, deployment.fleet.getBucket(), _ -> true);
    }
    operator.checkClusterRestore();
    operator.abortBatches();
    String status = deployment.requireSuccess("status").output();
    if (status.contains("tenure repair") || status.contains("abort-batch")) {
      throw new Violation("progress", "the advised commands have not ended a problem: %s", status);
    }
    operator.checkBackup();
  }

  /** Takes the way forward for each object that does not answer, and returns true if all do. */
  private boolean repairObjects() {
    boolean allAnswer = true;
    for (ObjectModel object : model.getObjects()) {
      for (boolean acceptsLoss : List.of(false, true)) {
        if (clients.read(object).isEmpty()) {
          allAnswer = false;
          if (clients.getLastError(object).message().contains("(batch ")) {
            log.countPath("staged_object_deleted");
            operator.deleteObject(object, true);
          } else {
            operator.repairObject(object, acceptsLoss, CommandProcess.NEVER_KILLED);
          }
        }
      }
      // An idle owner answers from its state, and has not noticed the damage of its head.
      if (deployment
          .runCommand("export " + object.getId())
          .errorOutput()
          .contains("tenure repair")) {
        allAnswer = false;
        deployment.runCommand("release " + object.getId());
        operator.repairObject(object, false, CommandProcess.NEVER_KILLED);
      }
    }
    return allAnswer;
  }

  private boolean isIdle() {
    return exportCut().lines().values().stream()
        .allMatch(line -> line.pendingWorkIds().isEmpty() && !line.state().isDeleting());
  }

  private Cut exportCut() {
    var interval = new Interval(deployment.world.getNowNanos());
    String export = deployment.requireSuccess("export").output();
    interval.closeAt(deployment.world.getNowNanos());
    Cut cut = Cut.parse("the final export", interval, export, model);
    model.checkCut(cut);
    return cut;
  }

  private void checkConfirmedWrites(Cut cut) {
    Set<Write> keptWrites =
        SalvageItem.parseListing(deployment.requireSuccess("salvage --json"), model).stream()
            .filter(SalvageItem::isKept)
            .map(SalvageItem::write)
            .collect(Collectors.toSet());
    boolean isLossDeclared = !deployment.requireSuccess("losses --json").parseOutput().isEmpty();
    for (ObjectModel object : model.getObjects()) {
      State state = cut.getLine(object.getId()).state();
      for (Write write : object.getConfirmedWrites()) {
        if (keptWrites.contains(write)) {
          log.countPath("lost_write_kept");
          if (!isLossDeclared) {
            throw new Violation("salvage", "%s is kept, but no loss is declared", write);
          } else if (state.contains(write)) {
            throw new Violation("salvage", "%s is listed as kept, but is applied", write);
          }
        } else if (!state.containsWork(write.workId()) && !object.mayBeDiscarded(write)) {
          throw new Violation("salvage", "the confirmed %s is neither applied nor kept", write);
        }
      }
    }
  }
}
