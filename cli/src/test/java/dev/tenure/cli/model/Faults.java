package dev.tenure.cli.model;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.check.BucketInspector;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Injects one fault at a time. Each method blocks its coroutine until the fault has ended. */
final class Faults {

  /** The two requests that store a witness after its head. */
  private static final Duration WITNESS_LAG = Duration.ofMillis(200);

  private final Deployment deployment;
  private final World world;
  private final Fleet fleet;
  private final Coroutines coroutines;
  private final ReferenceModel model;
  private final Clients clients;
  private final EventLog log;
  private boolean isBusy;
  private final Map<Operation, Runnable> faults = new EnumMap<>(Operation.class);
  private final List<DataDirectory> missingDisks = new ArrayList<>();
  private final Map<String, List<byte[]>> earlierHeads = new HashMap<>();

  private final Map<String, Long> headWriteNanos = new HashMap<>();

  /** The heads whose witness may have been in flight when all disks were lost. */
  private final Set<String> interruptedHeadEtags = new HashSet<>();

  Faults(
      Deployment deployment,
      ReferenceModel model,
      Clients clients,
      EventLog log,
      Set<Operation> operations) {
    this.deployment = deployment;
    this.world = deployment.world;
    this.fleet = deployment.fleet;
    this.coroutines = deployment.coroutines;
    this.model = model;
    this.clients = clients;
    this.log = log;
    BucketStore bucket = fleet.getBucket();
    faults.put(Operation.CRASH, this::crashNodes);
    faults.put(Operation.PAUSE, this::pauseNode);
    faults.put(
        Operation.SHUT_DOWN, () -> restartCleanly(world.drawElement(fleet.getRunningNodes())));
    faults.put(Operation.PARTITION, this::isolateNode);
    faults.put(Operation.BUCKET_OUTAGE, this::interruptBucket);
    faults.put(Operation.AMBIGUOUS_WRITES, this::makeWritesAmbiguous);
    faults.put(Operation.LOSE_DISKS, this::loseOrReturnDisks);
    faults.put(Operation.LOSE_HEAD, () -> damageHead(key -> bucket.replaceKeys(key, Map.of())));
    faults.put(Operation.CORRUPT_HEAD, () -> damageHead(bucket::corruptBody));
    faults.put(Operation.ROLL_BACK_HEAD, () -> damageHead(this::rollBackHead));
    faults.put(Operation.LOSE_WITNESS, this::loseWitness);
    faults.keySet().retainAll(operations);
    bucket.addObserver(
        (key, previousBody, _) -> {
          if (key.startsWith(HistoryKeys.HEAD_PREFIX)) {
            headWriteNanos.put(key, world.getNowNanos());
          }
          if (previousBody != null
              && key.startsWith(HistoryKeys.HEAD_PREFIX)
              && ConditionalWriter.isIntact(previousBody)) {
            earlierHeads.computeIfAbsent(key, _ -> new ArrayList<>()).add(previousBody);
          }
        });
  }

  /** Restarts the nodes one by one, between the faults. */
  void rollOut() {
    coroutines.sleepBetween(1000, 30_000);
    deployment.startRollout();
    for (SimulatedNode node : List.copyOf(fleet.getNodes())) {
      coroutines.sleepBetween(1000, 10_000);
      runExclusively(
          () -> {
            if (node.isRunning() && world.drawChance(0.5)) {
              restartCleanly(node);
            } else if (node.isRunning()) {
              node.kill();
              node.start();
            }
          });
    }
    log.countPath("rolled_out");
  }

  void injectFault() {
    runExclusively(this::runRandomFault);
  }

  private void runExclusively(Runnable step) {
    coroutines.waitUntil("no fault is running", () -> !isBusy, Duration.ofHours(1));
    isBusy = true;
    step.run();
    isBusy = false;
  }

  private void runRandomFault() {
    if (!faults.isEmpty()) {
      Operation operation = world.drawElement(List.copyOf(faults.keySet()));
      log.print("fault %s", operation);
      faults.get(operation).run();
      log.print("fault %s has ended", operation);
    }
  }

  void returnAllDisks() {
    while (!missingDisks.isEmpty()) {
      returnDisk();
    }
  }

  void restartCleanly(SimulatedNode node) {
    shutDown(node);
    node.start();
  }

  private void shutDown(SimulatedNode node) {
    coroutines.waitUntil(node + " is ready", node::isReady, Deployment.PROGRESS_TIMEOUT);
    log.print("%s shuts down", node);
    node.shutDown(() -> {});
    coroutines.waitUntil(
        node + " has shut down", () -> !node.isRunning(), Deployment.PROGRESS_TIMEOUT);
  }

  private void crashNodes() {
    List<SimulatedNode> running = fleet.getRunningNodes();
    List<SimulatedNode> nodes =
        world.drawChance(0.3) ? running : List.of(world.drawElement(running));
    log.print("%s crash", nodes);
    nodes.forEach(world.drawChance(0.5) ? SimulatedNode::kill : SimulatedNode::losePower);
    coroutines.sleepBetween(100, 8000);
    nodes.forEach(SimulatedNode::start);
  }

  private void pauseNode() {
    Runnable resume = world.drawElement(fleet.getRunningNodes()).suspend(true);
    coroutines.sleepBetween(300, 12_000);
    resume.run();
  }

  private void isolateNode() {
    int index = world.drawElement(fleet.getRunningNodes()).getIndex();
    List<Integer> others =
        fleet.getNodes().stream()
            .map(SimulatedNode::getIndex)
            .filter(each -> each != index)
            .toList();
    fleet.getNetwork().blockLinks(List.of(index), others);
    fleet.getNetwork().blockLinks(others, List.of(index));
    coroutines.sleepBetween(300, 8000);
    fleet.getNetwork().unblockLinks();
  }

  private void interruptBucket() {
    var outage = world.drawElement(List.of(BucketFaults.Outage.values()));
    setBucketFaults(each -> each.outage = outage);
    coroutines.sleepBetween(300, 12_000);
    setBucketFaults(BucketFaults::clear);
  }

  private void makeWritesAmbiguous() {
    setBucketFaults(
        each -> {
          each.spurious409Rate = 0.05;
          each.spurious412Rate = 0.05;
          each.appliedThenFailedRate = 0.1;
          each.delayedApplyRate = 0.05;
        });
    coroutines.sleepBetween(3000, 20_000);
    setBucketFaults(BucketFaults::clear);
  }

  private void setBucketFaults(Consumer<BucketFaults> setter) {
    fleet.getNodes().forEach(node -> setter.accept(node.getBucketFaults()));
    setter.accept(deployment.commandFaults);
  }

  private void loseOrReturnDisks() {
    if (missingDisks.isEmpty() || (missingDisks.size() <= 3 && world.drawChance(0.2))) {
      loseDisks();
      if (world.drawChance(0.3)) {
        // An object that is unchanged since the loss applies its salvaged writes by itself.
        clients.runPaused(
            () -> {
              coroutines.sleep(Deployment.RECOVERY_GRACE.plusSeconds(15));
              returnDisk();
            });
      } else if (world.drawChance(0.8)) {
        coroutines.sleep(Deployment.RECOVERY_GRACE.plusSeconds(20));
      }
    } else {
      returnDisk();
    }
  }

  private void loseDisks() {
    model.getObjects().forEach(clients::sendWrite);
    coroutines.sleepBetween(150, 400);
    setBucketFaults(each -> each.outage = BucketFaults.Outage.ERROR);
    long minInterruptedNanos = world.getNowNanos() - WITNESS_LAG.toNanos();
    for (int count = world.getRandom().nextInt(3, 14); count > 0; count--) {
      clients.sendWrite(world.drawElement(model.getObjects()));
      coroutines.sleepBetween(5, 200);
    }
    List<SimulatedNode> nodes = fleet.getRunningNodes();
    for (SimulatedNode node : nodes) {
      node.kill();
      missingDisks.add(node.getDirectory());
      node.setDirectory(fleet.createDataDirectory());
    }
    log.print("all disks are lost");
    model.recordDiskLoss();
    headWriteNanos.forEach(
        (key, writeNanos) -> {
          if (writeNanos >= minInterruptedNanos) {
            interruptedHeadEtags.add(fleet.getBucket().getEtag(key));
          }
        });
    setBucketFaults(BucketFaults::clear);
    nodes.forEach(SimulatedNode::start);
  }

  /** Runs a further node on a missing disk, until a clean shutdown lets that disk be discarded. */
  private void returnDisk() {
    SimulatedNode node = fleet.addNode("zone-0");
    node.kill();
    node.setDirectory(missingDisks.remove(world.getRandom().nextInt(missingDisks.size())));
    node.start();
    log.print("%s returns with %s", node, node.getDirectory().getJournal());
    coroutines.sleepBetween(3000, 12_000);
    shutDown(node);
  }

  /**
   * A head that is lost together with its witness, or ahead of it, is outside the fault model. With
   * {@code mayBeDeferred}, a log may stand in for the witness, even after the loss of its disks.
   */
  private boolean isWitnessed(ObjectModel object, boolean mayBeDeferred) {
    var key = ObjectKey.of(object.getId());
    byte[] body = fleet.getBucket().findBody(HistoryKeys.getHeadKey(key));
    if (body == null || object.mayBeDamaged(new Interval(world.getNowNanos()))) {
      return false;
    }
    Head head = Head.decode(key, body);
    HeadWitness witness = new BucketInspector(fleet.getBucket()).readWitness(key);
    boolean isLoggedInstead =
        mayBeDeferred
            && !interruptedHeadEtags.contains(
                fleet.getBucket().getEtag(HistoryKeys.getHeadKey(key)))
            && HeadWitness.of(head).differsOnlyInWrites(witness);
    return witness.epoch() == head.epoch()
        && (witness.lastPosition().equals(head.getLastPosition()) || isLoggedInstead);
  }

  private void damageHead(Consumer<String> damage) {
    ObjectModel object = world.drawElement(model.getObjects());
    if (world.drawChance(0.5)) {
      clients.sendWrite(object);
      coroutines.sleepBetween(50, 1000);
    }
    if (isWitnessed(object, true)) {
      log.print("the head of %s is damaged", object.getId());
      log.countPath("head_damaged");
      object.recordDamage(world.getNowNanos());
      damage.accept(HistoryKeys.getHeadKey(ObjectKey.of(object.getId())));
      if (faults.containsKey(Operation.CRASH) && world.drawChance(0.5)) {
        crashNodes();
      }
    }
  }

  private void rollBackHead(String key) {
    List<byte[]> bodies = earlierHeads.getOrDefault(key, List.of()).reversed();
    int count = Math.min(bodies.size(), world.drawChance(0.5) ? 3 : 30);
    fleet
        .getBucket()
        .replaceKeys(
            key, count == 0 ? Map.of() : Map.of(key, world.drawElement(bodies.subList(0, count))));
  }

  private void loseWitness() {
    ObjectModel object = world.drawElement(model.getObjects());
    if (isWitnessed(object, false)) {
      log.print("the witness of %s is lost", object.getId());
      fleet.getBucket().replaceKeys("witnesses/" + ObjectKey.of(object.getId()), Map.of());
    }
  }
}
