package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code restore} after the rollback of a deploy that has migrated the object. */
class SchemaRollbackTest extends DamageFixture {
  private final Position beforeMigration;
  private final Position afterMigration;

  private static final class MigratingObject extends ScriptedObject {
    MigratingObject(ObjectContext context) {
      super(context);
    }

    @Override
    public void onMigrate(int fromVersion) {
      runScript(ObjectFleet.toBytes("append migrations " + fromVersion), null);
    }
  }

  SchemaRollbackTest() {
    objects = new ObjectFleet(1, ActorConfig.createDefault(), createDefinition(1));
    beforeMigration = objects.post(FIRST, "put a 1").position();
    deployVersion(2, false);
    afterMigration = objects.post(FIRST, "put b 2").position();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAStateOfTheRunningVersion(boolean killsNodes) {
    if (killsNodes) {
      // An owner without a tail stays in the head after the drain of its log.
      objects.runFor(Duration.ofMinutes(2));
      deployVersion(2, false);
      objects.get(FIRST, "get");
    }
    deployVersion(1, killsNodes);
    assertThat(objects.readHead(FIRST).owner() != null).isEqualTo(killsNodes);
    assertThat(objects.get(FIRST, "get").body()).contains("has schema version 2");

    checkCommand(createRestore(beforeMigration));

    assertThat(classifyHead().witness().lastPosition().sequence())
        .isGreaterThan(afterMigration.sequence());
    checkRepairedState("a=1");
    assertThat(presentPosition(afterMigration)).isEqualTo(200);
    assertThat(objects.post(FIRST, "put c 3").status()).isEqualTo(200);
    deployVersion(2, false);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 c=3 migrations=1");
  }

  @Test
  void refusesAStateOfTheLaterVersion() {
    deployVersion(1, false);
    String etag = getBucket().getEtag(HEAD_KEY);

    checkFailure(createRestore(afterMigration), "choose a position before its migration");

    assertThat(getBucket().getEtag(HEAD_KEY)).isEqualTo(etag);
  }

  @Test
  void keepsTheLaterStateInTheHistory() {
    deployVersion(1, false);
    checkCommand(createRestore(beforeMigration));
    deployVersion(2, false);

    checkCommand(createRestore(afterMigration));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 migrations=1");
  }

  @Test
  void refusesAStateOfTheLaterVersionForARunningObject() {
    deployVersion(1, false);
    checkCommand(createRestore(beforeMigration));

    checkFailure(createRestore(afterMigration), "choose a position before its migration");

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void movesARestoredLaterStateToANodeThatRunsItsVersion() {
    deployVersion(1, false);
    checkCommand(createRestore(beforeMigration));
    objects.get(FIRST, "get");
    objects.fleet.setApplicationFactory(_ -> Application.of(createDefinition(2)));
    SimulatedNode upgraded = objects.fleet.addNode("zone-0");
    objects.runFor(Duration.ofSeconds(5));

    checkCommand(createRestore(afterMigration));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 migrations=1");
    assertThat(objects.findOwner(FIRST)).isSameAs(upgraded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stampsNoRestoreBeforeTheLastWrite(boolean isRollback) {
    if (isRollback) {
      deployVersion(1, false);
    }
    long earlierMillis = objects.world.getWallMillis() - Duration.ofMinutes(30).toMillis();
    objects.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(-3_600_000));

    checkCommand(createRestore(beforeMigration));

    var access = new BucketAccess(getBucket());
    var history = new History(KEY, objects.readHead(FIRST).manifest());
    ObjectState state =
        access.read(callback -> HistoryVerifier.verify(access.store, history, callback));
    assertThat(state.getTimeMillis()).isGreaterThan(earlierMillis);
  }

  /**
   * The rollback restores the ETag that the slow restore expects, whose epoch is the higher one.
   */
  @Test
  void hidesNoEpochThatTheBucketHasRolledBackUnderTheRestore() {
    deployVersion(1, false);
    Map<String, byte[]> earlierHead = getBucket().copyKeys(HEAD_KEY);
    SimulatedNode slow = objects.fleet.getNodes().getFirst();
    slow.getLoop().setWallOffsetMillis(1500);
    slow.getBucketFaults().conflictingPrefix = HEAD_KEY;
    var results = new ArrayList<ObjectCommand.Result>();
    slow.submitCommand(FIRST, createRestore(beforeMigration), results::add);
    objects.runFor(Duration.ofMillis(200));
    slow.getBucketFaults().unavailablePrefix = HEAD_KEY;
    objects
        .fleet
        .getNodes()
        .getLast()
        .submitCommand(FIRST, createRestore(beforeMigration), _ -> {});
    objects.runFor(Duration.ofMillis(200));
    getBucket().replaceKeys(HEAD_KEY, earlierHead);

    slow.getBucketFaults().clear();
    objects.waitUntil("the restore has ended", () -> !results.isEmpty());

    assertThat(results).singleElement().isInstanceOf(ObjectCommand.Failed.class);
    assertThat(classifyHead()).isInstanceOf(HeadStatus.Damaged.class);
  }

  @Test
  void heirReleasesAHeadOnlyOnceTheWitnessHasItsEpoch() {
    deployVersion(1, false);
    objects.fleet.setApplicationFactory(_ -> Application.of(createDefinition(2)));
    SimulatedNode owner = objects.fleet.addNode("zone-0");
    SimulatedNode target = objects.fleet.addNode("zone-0");
    objects.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    nodes.forEach(node -> node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX);
    activateOn(owner);
    objects.waitUntil("the claim is stored", () -> objects.readHead(FIRST).owner() != null);
    // The only other node with version 2 misses the offer, so no heir can host the object.
    Runnable resume = target.suspend(false);
    owner.kill();
    objects.runFor(Duration.ofMillis(500));
    resume.run();

    var answers = objects.submit(target, FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofSeconds(1));
    assertThat(objects.readHead(FIRST).owner()).isNotNull();
    assertThat(objects.getEventCount("heir_released_object")).isZero();
    nodes.forEach(node -> node.getBucketFaults().clear());
    objects.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(objects.getEventCount("heir_released_object")).isOne();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 migrations=1");
  }

  private static ObjectCommand createRestore(Position position) {
    return new ObjectCommand.Restore(new HistoryPoint.AtPosition(position));
  }

  private static ObjectDefinition createDefinition(int schemaVersion) {
    return new ObjectDefinition("test", schemaVersion, MigratingObject::new, null, null);
  }

  private void deployVersion(int schemaVersion, boolean killsNodes) {
    objects.fleet.setApplicationFactory(_ -> Application.of(createDefinition(schemaVersion)));
    for (SimulatedNode node : objects.fleet.getNodes()) {
      if (killsNodes) {
        node.kill();
      } else {
        node.shutDown(() -> {});
      }
    }
    objects.waitUntil("all nodes have stopped", () -> objects.fleet.getRunningNodes().isEmpty());
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.fleet.runUntilSettled(Duration.ofMinutes(5));
    objects.runFor(Duration.ofSeconds(30));
  }
}
