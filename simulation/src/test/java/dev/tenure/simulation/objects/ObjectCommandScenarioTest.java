package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.lifecycle.ObjectCommand.ApplySalvage;
import dev.tenure.core.object.lifecycle.ObjectCommand.Delete;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Restore;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectCommandScenarioTest {
  private static final ObjectId ID = NoteFleet.getId(0);
  private static final ObjectId OTHER_ID = NoteFleet.getId(1);

  private final NoteFleet notes = new NoteFleet(3);

  @Test
  void restoresAsANewWriteThatSubscribersSee() {
    Position good = notes.put(ID, "a", "good");
    notes.put(ID, "a", "bad");
    Position last = notes.put(ID, "b", "extra");
    SimulatedClient client = notes.subscribe(ID, new SessionListener() {});

    assertThat(notes.execute(ID, new Restore(new HistoryPoint.AtPosition(good))))
        .isEqualTo(new Done(new Position(good.epoch(), 4)));

    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(NoteFleet.readMirror(client)).isEqualTo(Map.of("a", "good"));
    assertThat(notes.request(ID, "GET", "a", "", last))
        .isInstanceOf(InvocationResult.Answered.class);
    assertThat(notes.execute(ID, new Restore(new HistoryPoint.AtPosition(last))))
        .isInstanceOf(Done.class);
    assertThat(notes.access.verify(ID)).isEqualTo(Map.of("a", "bad", "b", "extra"));
  }

  @Test
  void releasesOnlyAnObjectWithoutSockets() {
    Position last = notes.put(ID, "a", "1");
    notes.put(OTHER_ID, "a", "1");
    notes.subscribe(OTHER_ID, new SessionListener() {});
    notes.fleet.runFor(Duration.ofSeconds(1));

    assertThat(notes.execute(ID, new ObjectCommand.Release())).isEqualTo(new Done(last));
    assertThat(notes.execute(OTHER_ID, new ObjectCommand.Release()))
        .isInstanceOf(ObjectCommand.Failed.class);

    notes.fleet.runFor(Duration.ofSeconds(1));
    assertThat(notes.access.readHead(ID).head().owner()).isNull();
    assertThat(notes.access.readHead(OTHER_ID).head().owner()).isNotNull();
    assertThat(notes.get(ID, "a")).isEqualTo("1");
  }

  @Test
  void routesACommandAgainIfItsOwnerIsRevokedBeforeItIsSent() {
    Position good = notes.put(ID, "a", "good");
    notes.put(ID, "a", "bad");
    notes.findOwner(ID).losePower();

    ObjectCommand.Result result = notes.execute(ID, new Restore(new HistoryPoint.AtPosition(good)));

    assertThat(result).isInstanceOf(Done.class);
    assertThat(notes.get(ID, "a")).isEqualTo("good");
  }

  @Test
  void restoresMoreThanOneTransactionHoldsInOneHeadWrite() {
    String value = "x".repeat(2 << 20);
    IntStream.range(0, 10).forEach(index -> notes.put(ID, "k" + index, value));
    long timeMillis = notes.world.getWallMillis();
    notes.fleet.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 10).forEach(index -> notes.put(ID, "k" + index, ""));
    notes.fleet.runFor(Duration.ofSeconds(1));

    ObjectKey objectKey = ObjectKey.of(ID);
    var headSequences = new ArrayList<Long>();
    notes
        .fleet
        .getBucket()
        .addObserver(
            (key, _, body) -> {
              if (key.equals(HistoryKeys.getHeadKey(objectKey))) {
                headSequences.add(Head.decode(objectKey, body).getLastPosition().sequence());
              }
            });

    var restore = new Restore(new HistoryPoint.AtTime(timeMillis));
    var done = new AtomicReference<Done>();
    Map<String, Long> requests =
        notes.countRequests(() -> done.set((Done) notes.execute(ID, restore)));

    // The first write precedes the object's stop, and holds only its own 20 records.
    assertThat(requests).containsEntry("PUT heads", 2L);
    assertThat(headSequences).containsExactly(20L, done.get().position().sequence());
    assertThat(notes.access.verify(ID).values()).hasSize(10).containsOnly(value);
  }

  @Test
  void changesNothingForAnUnknownPositionOrObject() {
    long epoch = notes.put(ID, "a", "1").epoch();
    var restore = new Restore(new HistoryPoint.AtPosition(new Position(7, 1)));

    assertThat(notes.execute(ID, restore))
        .asString()
        .contains("position 7.1 is not in the history");
    assertThat(notes.execute(OTHER_ID, restore)).asString().contains("does not exist");

    assertThat(notes.put(ID, "a", "2")).isEqualTo(new Position(epoch, 2));
    assertThat(notes.access.readHead(OTHER_ID)).isEqualTo(StoredHead.ABSENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesAnObjectAndNeverReusesItsEpochs(boolean isResident) {
    Position old = notes.put(ID, "secret", "x".repeat(2 << 20));
    notes.waitUntilReleased();
    if (isResident) {
      notes.put(ID, "secret", "y");
    }
    long epoch = notes.access.readHead(ID).head().epoch();

    assertThat(notes.execute(ID, new Delete())).isEqualTo(new Done(Position.START));

    assertThat(notes.access.listBlobs(ID)).isEmpty();
    assertThat(notes.access.readHead(ID).head().id()).isNull();
    notes.fleet.runFor(Duration.ofSeconds(1));
    assertThat(notes.fleet.getNodes())
        .allMatch(node -> NoteFleet.getStatus(node).imageBytes() == 0);
    Position recreated = notes.put(ID, "a", "1");
    assertThat(recreated.epoch()).isGreaterThan(epoch);
    assertThat(recreated.sequence()).isEqualTo(1);
    assertThat(notes.get(ID, "secret")).isEmpty();
    assertThat(notes.request(ID, "GET", "a", "", old))
        .isEqualTo(new InvocationResult.Diverged(Position.START));
  }

  @Test
  void appliesKeptSalvagedWritesOnce() {
    loseWritesAndSalvageThem();
    assertThat(notes.get(ID, "lost")).isEmpty();

    assertThat(notes.execute(ID, new ApplySalvage(false))).isInstanceOf(Done.class);
    assertThat(notes.get(ID, "lost")).isEqualTo("salvaged");

    notes.put(ID, "lost", "overwritten");
    assertThat(notes.execute(ID, new ApplySalvage(false))).isInstanceOf(Done.class);
    assertThat(notes.get(ID, "lost")).isEqualTo("overwritten");
  }

  @Test
  void erasesOnlyTheDeletedObjectFromSalvage() {
    loseWritesAndSalvageThem();

    notes.execute(ID, new Delete());

    Set<ObjectKey> salvaged =
        notes.access.await(new SalvageStore(notes.access.store)::listObjectKeys);
    assertThat(salvaged).containsExactly(ObjectKey.of(OTHER_ID));
  }

  /** Loses every disk during a bucket outage, writes again, and then brings the disks back. */
  private void loseWritesAndSalvageThem() {
    List<ObjectId> ids = List.of(ID, OTHER_ID);
    List<SimulatedNode> nodes = notes.fleet.getNodes();
    Position kept = notes.put(ID, "a", "1");
    notes.put(OTHER_ID, "a", "1");
    notes.fleet.runFor(Duration.ofSeconds(3));
    nodes.forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.ERROR);
    ids.forEach(id -> notes.put(id, "lost", "salvaged"));
    List<DataDirectory> oldDisks = nodes.stream().map(SimulatedNode::getDirectory).toList();
    nodes.forEach(SimulatedNode::kill);
    notes.fleet.runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : nodes) {
      node.getBucketFaults().clear();
      node.setDirectory(notes.fleet.createDataDirectory());
      node.start();
    }
    notes.fleet.runFor(Duration.ofMinutes(12));
    ids.forEach(id -> notes.put(id, "a", "2"));
    assertThat(notes.access.readHead(ID).head().claim().losses())
        .extracting(LossEntry::survivingPosition)
        .containsExactly(kept);

    for (DataDirectory disk : oldDisks) {
      SimulatedNode returned = notes.fleet.addNode("zone-0");
      returned.kill();
      returned.setDirectory(disk);
      returned.start();
    }
    notes.fleet.runFor(Duration.ofMinutes(1));
    assertThat(notes.getEventCount("salvage_uploaded")).isPositive();
  }

  @Test
  void relaysCommandsAroundABrokenLink() {
    var cluster = new NoteFleet(3);
    ObjectId id = NoteFleet.getId(0);
    Position first = cluster.put(id, "a", "1");
    cluster.put(id, "a", "2");
    SimulatedNode owner = cluster.findOwner(id);
    SimulatedNode sender =
        cluster.fleet.getNodes().stream()
            .filter(node -> !node.equals(owner))
            .findFirst()
            .orElseThrow();
    List<Integer> machines = List.of(owner.getIndex(), sender.getIndex());
    cluster.fleet.getNetwork().blockLinks(machines, machines);

    assertThat(cluster.execute(id, new ObjectCommand.Restore(new HistoryPoint.AtPosition(first))))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(cluster.get(id, "a")).isEqualTo("1");
    assertThat(cluster.findOwner(id)).isSameAs(owner);
    assertThat(cluster.execute(id, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(cluster.get(id, "a")).isEmpty();
  }
}
