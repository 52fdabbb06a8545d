package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure reaches the writes that appear after it, whatever has happened to the head. */
class ErasureLimitTest {
  private static final ObjectKey KEY = ObjectKey.of(FIRST);

  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  static List<ObjectCommand> listErasures() {
    return List.of(
        new ObjectCommand.Delete(),
        new ObjectCommand.RequestDeletion(),
        new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));
  }

  @ParameterizedTest
  @MethodSource("listErasures")
  void reportsSuccessOnlyOnceTheWitnessHasTheLimit(ObjectCommand command) {
    var write = new WriteRecord.Stamp(objects.post(FIRST, "put a 1").position(), Long.MAX_VALUE);
    objects.runFor(Duration.ofSeconds(2));
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX);

    assertThat(objects.executeCommand(FIRST, command).toString()).contains("outcome_unknown");
    assertThat(objects.readHead(FIRST).erasureLimit().covers(write)).isTrue();
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);

    bucket.replaceKeys(HistoryKeys.getHeadKey(KEY), Map.of());
    var access = new BucketAccess(bucket);
    ErasureLimit limit =
        access.read(
            callback ->
                HeadWitness.readErasureLimit(
                    access.store,
                    KEY,
                    found -> callback.accept(new HistoryResult.Success<>(found))));
    assertThat(limit.covers(write)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryKeepsALateWriteOnlyIfItWasNotDeleted(boolean isDeleted) {
    objects.post(FIRST, "put a 1");

    var lost = new ArrayList<Position>();
    DataDirectory disk =
        objects.loseWrites(FIRST, () -> lost.add(objects.post(FIRST, "put secret 1").position()));
    objects.get(FIRST, "get");
    waitUntilReleased();
    Head backedUp = objects.readHead(FIRST);
    if (isDeleted) {
      assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
          .isInstanceOf(ObjectCommand.Done.class);
    }
    installHead(backedUp);

    objects.returnDisk(disk);

    assertThat(bucket.listKeys(SalvageBlob.PREFIX + KEY + "/" + lost.getFirst().epoch()))
        .hasSize(isDeleted ? 0 : 1);
  }

  @Test
  void purgeOfTheEarlierFormatErasesALateWrite() {
    objects.post(FIRST, "put a 1");
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "put secret 1"));
    objects.executeCommand(
        FIRST, new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));
    waitUntilReleased();
    String headKey = HistoryKeys.getHeadKey(KEY);
    bucket.replaceKeys(
        headKey,
        Map.of(headKey, objects.readHead(FIRST).toBaselineFormat().encode(KEY, new UUID(1, 1))));
    bucket.replaceKeys(HeadWitness.PREFIX, Map.of());

    objects.returnDisk(disk);

    assertThat(objects.readHead(FIRST).erasureLimit().purgedPosition())
        .isNotEqualTo(Position.START);
    assertThat(bucket.listKeys(SalvageBlob.PREFIX)).isEmpty();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  private void installHead(Head content) {
    var access = new BucketAccess(bucket);
    var installer =
        new HeadInstaller(
            access.store,
            ClusterIdentity.decode(bucket.getBody(ClusterIdentity.KEY)),
            new OwnerResolver(access.store, 0));
    HeadInstaller.Target target =
        access.read(callback -> installer.prepareTarget(KEY, FIRST, callback));
    access.<StoredHead>read(
        callback -> installer.installFork(target, content, _ -> false, callback));
  }

  private void waitUntilReleased() {
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
    objects.runFor(Duration.ofSeconds(2));
  }
}
