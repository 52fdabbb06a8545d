package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.core.storage.maintenance.ObjectRepair.Outcome;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The steps of scenarios in which the bucket loses keys of {@link ObjectFleet#FIRST} (R18). */
abstract class DamageFixture {
  static final ObjectKey KEY = ObjectKey.of(FIRST);
  static final String HEAD_KEY = HistoryKeys.getHeadKey(KEY);
  static final String BLOB_PREFIX = HistoryKeys.getBlobPrefix(KEY);
  static final HistoryPoint ALL_WRITES = new HistoryPoint.AtSequence(Long.MAX_VALUE);

  /** An object is released so soon that the log's floor has not passed its earlier epochs. */
  ObjectFleet objects = startFleet(1, Duration.ofMillis(300));

  static ObjectFleet startFleet(long seed, Duration idleTimeout) {
    return new ObjectFleet(
        seed,
        ActivationConfig.create(idleTimeout, null, 4L << 30, 0),
        ActorConfig.createDefault(),
        ObjectDefinition.of("test", ScriptedObject::new));
  }

  BucketStore getBucket() {
    return objects.fleet.getBucket();
  }

  void deleteKeys(String... prefixes) {
    List.of(prefixes).forEach(prefix -> getBucket().replaceKeys(prefix, Map.of()));
  }

  Position writeInNewEpoch(String commands) {
    waitForRelease();
    ObjectFleet.Answer answer = objects.post(FIRST, commands);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer.position();
  }

  /** Adds more than a head holds inline, and waits until the records are in a chunk. */
  Position writeChunk(String commands) {
    Position position = writeInNewEpoch("fill p 100000;put p 0;" + commands);
    waitForRelease();
    return position;
  }

  void waitForRelease() {
    objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofMillis(200));
  }

  /** Starts an activation that placement does not pass on. */
  void activateOn(SimulatedNode node) {
    activateOn(node, FIRST);
  }

  void activateOn(SimulatedNode node, ObjectId id) {
    var hints = new Hints(2, List.of(), true);
    node.getLoop(id)
        .runTask(() -> node.getCore().getShard(id).getObjectHost().locate(id, hints, _ -> {}));
  }

  void waitForWitness() {
    objects.waitUntil(
        "the witness has caught up",
        () -> {
          HeadStatus status = classifyHead();
          Head head = status.stored().head();
          return status.witness().epoch() == head.epoch()
              && Objects.equals(status.witness().owner(), head.owner());
        });
  }

  /** Removes the keys once the floor has passed the records, and returns the head. */
  Map<String, byte[]> loseReleasedKeys(String... prefixes) {
    waitForRelease();
    objects.runFor(Duration.ofSeconds(20));
    Map<String, byte[]> head = getBucket().copyKeys(HEAD_KEY);
    deleteKeys(prefixes);
    return head;
  }

  void killOwnerAndDrain(Map<String, byte[]> remainingHead, String... otherLostPrefixes) {
    objects.findOwner(FIRST).kill();
    getBucket().replaceKeys(HEAD_KEY, remainingHead);
    deleteKeys(otherLostPrefixes);
    waitForDrain();
  }

  void waitForDrain() {
    objects.waitUntil("the log is drained", () -> objects.getEventCount("log_drained") >= 1);
  }

  HeadStatus classifyHead() {
    var access = new BucketAccess(getBucket());
    return access.read(new HeadCheck(access.store, KEY)::classifyHead);
  }

  /** Also checks that the request leaves the head and the blobs as they are. */
  void checkRefusal() {
    Map<String, byte[]> head = getBucket().copyKeys(HEAD_KEY);
    List<String> blobKeys = listBlobKeys();
    assertThat(objects.post(FIRST, "put refused 1").body()).startsWith("corrupt_data");
    assertThat(getBucket().copyKeys(HEAD_KEY)).containsExactlyEntriesOf(head);
    assertThat(listBlobKeys()).isEqualTo(blobKeys);
  }

  /** Runs on a node's loop, so that the logs which it waits for make progress. */
  ObjectRepair.Result repairObject(boolean acceptsLoss) {
    SimulatedNode node = objects.fleet.getReadyNodes().getFirst();
    NodeContext context = node.getCore().getShard(FIRST).getContext();
    var store = new HistoryStore(context.backgroundBucket(), context.scheduler(), context.random());
    var installer = new HeadInstaller(store, context.identity(), new OwnerResolver(store, 10_000));
    var repair = new ObjectRepair(store, HistoryConfig.createDefault(), installer, KEY, FIRST);
    var results = new ArrayList<HistoryResult<ObjectRepair.Result>>();
    node.getLoop(FIRST).runTask(() -> repair.repairObject(acceptsLoss, results::add));
    objects.waitUntil("the repair has ended", () -> !results.isEmpty());
    return switch (results.getFirst()) {
      case HistoryResult.Success<ObjectRepair.Result>(var result) -> result;
      case HistoryResult.Failure<ObjectRepair.Result> failure ->
          throw new IllegalStateException(failure.message());
    };
  }

  void checkCompleteRepair(String expectedState) {
    assertThat(repairObject(false).outcome()).isEqualTo(Outcome.REPAIRED);
    assertThat(listSalvagedPositions()).as("the salvage after the repair").isEmpty();
    checkRepairedState(expectedState);
  }

  void checkRepairWithLoss(String expectedState) {
    assertThat(repairObject(false).outcome()).isEqualTo(Outcome.LOSS_NOT_ACCEPTED);
    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");
    assertThat(repairObject(true).outcome()).isEqualTo(Outcome.REPAIRED_WITH_LOSS);
    checkRepairedState(expectedState);
  }

  /** A node repeats the error of a damaged blob for a second. */
  void checkRepairedState(String expectedState) {
    var access = new BucketAccess(getBucket());
    var history = new History(KEY, objects.readHead(FIRST).manifest());
    access.<ObjectState>read(callback -> HistoryVerifier.verify(access.store, history, callback));
    objects.runFor(Duration.ofSeconds(2));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState);
  }

  void checkAppliedSalvage(boolean isForced, String expectedState) {
    checkCommand(new ObjectCommand.ApplySalvage(isForced, List.of()));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState);
  }

  void checkCommand(ObjectCommand command) {
    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);
  }

  void checkFailure(ObjectCommand command, String expectedMessage) {
    assertThat(objects.executeCommand(FIRST, command))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains(expectedMessage));
  }

  int presentPosition(Position position) {
    return objects.request(FIRST, "GET", "get", null, position).status();
  }

  List<String> listBlobKeys() {
    return List.copyOf(getBucket().listKeys(BLOB_PREFIX));
  }

  List<Position> listSalvagedPositions() {
    return SalvageSegments.listStoredPositions(getBucket());
  }
}
