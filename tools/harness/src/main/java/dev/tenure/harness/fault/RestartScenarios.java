package dev.tenure.harness.fault;

import static dev.tenure.harness.fault.FaultContext.LEASE_SECONDS;

import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.harness.fault.BucketFaults.Outage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Scenarios in which processes end and return, with their disks or without. */
final class RestartScenarios {
  private static final int GRACE_SECONDS = 20;

  private RestartScenarios() {}

  static List<Scenario> list() {
    return List.of(
        Scenario.create(
            "crash-loop",
            "Owners are killed in turn, also in the middle of the previous recovery.",
            RestartScenarios::runCrashLoop),
        Scenario.create(
                "single-node",
                "The only node is killed and wiped, twice.",
                RestartScenarios::wipeOnlyNode)
            .withNodeCount(1),
        Scenario.create(
                "late-mass-restart",
                "All nodes die in an outage, stay down beyond every timeout, and return far apart.",
                RestartScenarios::restartAllLate)
            .withNodeArguments("--recovery-grace", GRACE_SECONDS + "s"),
        Scenario.create(
            "swapped-disks",
            "All nodes die in an outage, and return with new names and ports and each other's"
                + " disks.",
            RestartScenarios::swapAllDisks),
        Scenario.create(
            "subset-returns",
            "All nodes die in an outage; two of three return under new names.",
            RestartScenarios::restartSubset),
        Scenario.create(
            "old-disk-returns",
            "A mass restart with one disk replaced; the old disk returns afterwards.",
            RestartScenarios::returnOldDisk),
        Scenario.create(
            "corrupt-journal",
            "A mass restart with one corrupt journal and corrupt images.",
            RestartScenarios::corruptOneDisk),
        Scenario.create(
            "corrupt-identity",
            "A mass restart in which one disk's identity file is damaged, and its node refuses it.",
            RestartScenarios::corruptOneIdentity),
        Scenario.create(
            "rolled-back-disk",
            "A mass restart with one disk restored from a snapshot of several renewals ago.",
            RestartScenarios::rollBackOneDisk),
        Scenario.create(
            "foreign-disk",
            "A disk is refused by another cluster, and is unharmed.",
            RestartScenarios::startWithForeignDisk),
        Scenario.create(
            "foreign-peer",
            "A node of another cluster takes a dead node's ports; that cluster refuses its disk.",
            RestartScenarios::startForeignPeer),
        Scenario.create(
            "duplicate-disk",
            "A node starts on a copy of a running or paused node's disk, stops, and fences nobody.",
            RestartScenarios::startOnCopiedDisk),
        Scenario.create(
            "rolling-replacement",
            "Each node in turn shuts down cleanly and returns with an empty disk.",
            RestartScenarios::replaceEachNode),
        Scenario.create(
            "rebuild-from-bucket",
            "The whole fleet shuts down and is rebuilt from the bucket alone, twice.",
            RestartScenarios::rebuildFromBucket),
        Scenario.create(
                "declared-loss",
                "Beyond the budget: all disks are lost in an outage. The loss is recorded and"
                    + " told.",
                context -> loseAllDisks(context, false))
            .withNodeArguments("--recovery-grace", "5s"),
        Scenario.create(
                "late-salvage",
                "Beyond the budget: the lost disks return after the loss, and their writes are"
                    + " salvaged.",
                context -> loseAllDisks(context, true))
            .withNodeArguments("--recovery-grace", "5s"));
  }

  static void crashAndRestartOwner(FaultContext context) {
    LocalNode owner = context.pickOwner();
    context.kill(owner);
    context.waitForProgress();
    context.start(owner);
    context.waitUntilHealthy();
  }

  /** Kills all nodes with confirmed writes that are on their disks only. Returns them shuffled. */
  static List<LocalNode> killAllInOutage(FaultContext context) {
    context.setBucketFaults(Outage.ERROR.toRule());
    context.waitForProgress();
    context.runLoad(1);
    List<LocalNode> nodes = context.killAll();
    context.clearBucketFaults();
    return nodes;
  }

  private static void runCrashLoop(FaultContext context) {
    for (int count = 0; count < 4; count++) {
      LocalNode first = context.pickOwner();
      context.kill(first);
      context.runLoad(context.random.nextDouble(0.05, 0.8));
      LocalNode second = context.pickNodeOtherThan(first);
      context.kill(second);
      context.start(first);
      context.start(second);
      context.waitForProgress();
      context.runLoad(context.random.nextDouble(2));
    }
  }

  private static void wipeOnlyNode(FaultContext context) {
    for (int count = 0; count < 2; count++) {
      LocalNode node = context.pickOwner();
      context.killAndWipe(node);
      context.start(node);
      context.waitUntilHealthy();
      context.runLoad(1);
    }
  }

  private static void restartAllLate(FaultContext context) {
    List<LocalNode> nodes = killAllInOutage(context);
    context.runLoad(GRACE_SECONDS + 2);
    for (LocalNode node : nodes) {
      context.start(node);
      context.runLoad(LEASE_SECONDS);
    }
  }

  private static void swapAllDisks(FaultContext context) {
    List<LocalNode> nodes = killAllInOutage(context);
    List<Path> disks = nodes.stream().map(LocalNode::getDataDirectory).toList();
    for (int index = 0; index < nodes.size(); index++) {
      LocalNode node = nodes.get(index);
      node.setDataDirectory(disks.get((index + 1) % disks.size()));
      node.assignNewNameAndPorts();
      context.start(node);
    }
  }

  private static void restartSubset(FaultContext context) {
    for (LocalNode node : killAllInOutage(context).subList(0, 2)) {
      node.assignNewNameAndPorts();
      context.start(node);
    }
  }

  private static void returnOldDisk(FaultContext context) {
    List<LocalNode> nodes = killAllInOutage(context);
    LocalNode replaced = nodes.getFirst();
    Path oldDisk = DiskFaults.copyDisk(replaced);
    context.wipe(replaced);
    // The empty disk is there first, so a recovery that took it for the old one would lose writes.
    context.start(replaced);
    context.runLoad(3);
    nodes.subList(1, nodes.size()).forEach(context::start);
    context.waitUntilHealthy();
    LocalNode returning = context.cluster.createNode();
    returning.setDataDirectory(oldDisk);
    context.start(returning);
  }

  private static void corruptOneDisk(FaultContext context) {
    List<LocalNode> nodes = killAllInOutage(context);
    context.log("corrupt the disk of " + nodes.getFirst());
    DiskFaults.corruptFiles(nodes.getFirst(), "journal", context.random);
    DiskFaults.corruptFiles(nodes.getFirst(), "images", context.random);
    startDamagedNodeFirst(context, nodes);
  }

  private static void corruptOneIdentity(FaultContext context) {
    List<LocalNode> nodes = killAllInOutage(context);
    LocalNode damaged = nodes.getFirst();
    DiskFaults.truncateIdentityFile(damaged);
    context.expectStartRefused(damaged, "cannot read disk.json");
    context.wipe(damaged);
    startDamagedNodeFirst(context, nodes);
  }

  private static void rollBackOneDisk(FaultContext context) {
    LocalNode rolledBack = context.pickOwner();
    Path snapshot = DiskFaults.copyDisk(rolledBack);
    context.runLoad(LEASE_SECONDS * 0.5);
    List<LocalNode> nodes = new ArrayList<>(killAllInOutage(context));
    nodes.remove(rolledBack);
    nodes.addFirst(rolledBack);
    rolledBack.setDataDirectory(snapshot);
    startDamagedNodeFirst(context, nodes);
  }

  private static void startDamagedNodeFirst(FaultContext context, List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      context.start(node);
      context.runLoad(3);
    }
  }

  private static void startWithForeignDisk(FaultContext context) {
    LocalNode node = context.pickOwner();
    context.kill(node);
    node.setExtraArguments("--bucket", "s3://tenure/another-cluster");
    context.expectStartRefused(node, "cluster");
    node.setExtraArguments();
    context.start(node);
  }

  private static void startForeignPeer(FaultContext context) {
    LocalNode node = context.pickOwner();
    Path ownDisk = node.getDataDirectory();
    context.kill(node);
    // The client port differs, so that only peers reach the other cluster.
    node.setExtraArguments("--bucket", "s3://tenure/another-cluster", "--listen", "127.0.0.1:0");
    node.setDataDirectory(context.directory.resolve("foreign-disk"));
    context.start(node);
    Polling.waitUntil(
        "the other cluster is ready",
        RecordedWorkload.PROGRESS_TIMEOUT,
        () -> LoopbackHttp.probe(node.getAdminUrl().resolve("/ready")));
    context.waitForProgress();
    context.runLoad(2);
    context.terminate(node);
    node.setDataDirectory(ownDisk);
    context.expectStartRefused(node, "but the bucket holds cluster");
    node.setExtraArguments();
    context.start(node);
  }

  private static void startOnCopiedDisk(FaultContext context) {
    LocalNode original = context.pickOwner();
    context.pause(original);
    Path copy = DiskFaults.copyDisk(original);
    context.resume(original);
    context.waitUntilHealthy();
    List<String> incarnations = context.cluster.listIncarnations();
    LocalNode duplicate = context.cluster.createNode();
    duplicate.setDataDirectory(copy);
    context.expectStartRefused(duplicate, "is running with the same disk id");
    context.expect(incarnations.equals(context.cluster.listIncarnations()), "a node was fenced");
    context.pause(original);
    context.expectStartRefused(duplicate, "seems paused");
    context.resume(original);
    context.waitUntilHealthy();
  }

  private static void replaceEachNode(FaultContext context) {
    for (LocalNode node : context.getRunningNodes()) {
      context.terminate(node);
      context.wipe(node);
      node.assignNewNameAndPorts();
      context.start(node);
      node.waitUntilReady();
    }
  }

  private static void rebuildFromBucket(FaultContext context) {
    for (int count = 0; count < 2; count++) {
      List<LocalNode> nodes = context.getRunningNodes();
      nodes.forEach(context::terminate);
      nodes.forEach(context::wipe);
      nodes.forEach(context::start);
      context.waitUntilHealthy();
      context.runLoad(1);
    }
  }

  private static void loseAllDisks(FaultContext context, boolean disksReturn) {
    context.checks.allowLoss();
    List<LocalNode> nodes = killAllInOutage(context);
    List<Path> oldDisks = nodes.stream().map(DiskFaults::copyDisk).toList();
    nodes.forEach(context::wipe);
    nodes.forEach(context::start);
    context.waitUntilHealthy();
    context.expect(!context.checks.listLosses().isEmpty(), "no loss was recorded");
    context.expect(context.getCounters().divergences().sum() > 0, "no client was told of the loss");
    if (disksReturn) {
      LocalNode returning = context.cluster.createNode();
      returning.setDataDirectory(oldDisks.getFirst());
      context.start(returning);
      Polling.waitUntil(
          "the loss record lists salvaged writes",
          RecordedWorkload.PROGRESS_TIMEOUT,
          () ->
              context.checks.listLosses().findValues("salvageKeys").stream()
                  .anyMatch(keys -> !keys.isEmpty()));
    }
  }
}
