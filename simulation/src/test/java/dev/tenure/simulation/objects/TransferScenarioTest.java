package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R19: a move whose one head write is interrupted by a fault. */
class TransferScenarioTest {
  private static final ObjectId ID = NoteFleet.getId(0);

  private final NoteFleet notes = new NoteFleet(3);
  private final Position written = notes.put(ID, "a", "1");

  @Test
  void targetStartsTheTransferredEpochWithoutTheNotice() {
    long epoch = transferWithoutNotice().epoch();

    assertThat(notes.get(ID, "a")).isEqualTo("1");
    assertThat(notes.put(ID, "a", "2")).isEqualTo(new Position(epoch, written.sequence() + 1));
    assertThat(notes.getEventCount("late_claim")).isZero();
  }

  @Test
  void targetClaimsAgainOnceTheOfferHasExpired() {
    long epoch = transferWithoutNotice().epoch();
    notes.fleet.runFor(Duration.ofSeconds(21));

    assertThat(notes.get(ID, "a")).isEqualTo("1");
    assertThat(notes.put(ID, "a", "2").epoch()).isGreaterThan(epoch);
    assertThat(notes.getEventCount("late_claim")).isOne();
  }

  @Test
  void objectIsTakenOverFromATargetThatDiesBeforeItStarts() {
    Head head = transferWithoutNotice();
    notes.fleet.getReadyNodes().stream()
        .filter(node -> node.getLogStatus().incarnation().equals(head.owner()))
        .findFirst()
        .orElseThrow()
        .kill();
    notes.fleet.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);

    assertThat(notes.get(ID, "a")).isEqualTo("1");
    assertThat(notes.access.readHead(ID).head().claim().losses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostHeadOfATransferWaitsForTheNotice(boolean isRequestedOnTarget) {
    SimulatedNode owner = notes.findOwner(ID);
    notes.fleet.runFor(Duration.ofSeconds(2));
    owner.shutDown(() -> {});
    notes.waitUntil(
        "the epoch has risen", () -> notes.access.readHead(ID).head().epoch() > written.epoch());
    IncarnationId targetId = notes.access.readHead(ID).head().owner();
    List<SimulatedNode> others =
        notes.fleet.getNodes().stream().filter(node -> node != owner).toList();
    int targetIndex = others.getFirst().getLogStatus().incarnation().equals(targetId) ? 0 : 1;
    SimulatedNode requester = others.get(isRequestedOnTarget ? targetIndex : 1 - targetIndex);
    notes
        .fleet
        .getNetwork()
        .blockLinks(List.of(owner.getIndex()), List.of(others.get(targetIndex).getIndex()));
    notes.fleet.getBucket().replaceKeys(HistoryKeys.getHeadKey(ObjectKey.of(ID)), Map.of());
    notes.fleet.runFor(Duration.ofMillis(50));

    ObjectHost<Actor> host = requester.getCore().getShard(ID).getObjectHost();
    var finalHop = new ObjectDirectory.Hints(2, List.of(), true);
    requester.getLoop(ID).runTask(() -> host.locate(ID, finalHop, _ -> {}));
    notes.fleet.runFor(Duration.ofMillis(450));
    notes.fleet.getNetwork().unblockLinks();
    notes.fleet.runFor(Duration.ofSeconds(3));

    assertThat(others)
        .filteredOn(node -> node.getCore().getShard(ID).getObjectHost().findResident(ID) != null)
        .containsExactly(others.get(targetIndex));
    assertThat(notes.get(ID, "a")).isEqualTo("1");
  }

  @Test
  void writeOfNewerCodeAfterThePreparationPreventsTheTransfer() {
    notes.waitUntilReleased();
    notes.fleet.setApplicationFactory(_ -> NoteFleet.createApplication(2));
    SimulatedNode upgraded = notes.fleet.addNode("zone-0");
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    ObjectHost<Actor> host = upgraded.getCore().getShard(ID).getObjectHost();
    var finalHop = new ObjectDirectory.Hints(2, List.of(), true);
    upgraded.getLoop(ID).runTask(() -> host.locate(ID, finalHop, _ -> {}));
    notes.waitUntil("the object is resident", () -> host.findResident(ID) != null);
    var write =
        new Invocation.Http(
            Principal.ANONYMOUS, "PUT", "/a", "", List.of(), new byte[1], null, null);
    upgraded.setEventListener(
        eventName -> {
          if (eventName.equals("checkpoint")) {
            host.findResident(ID).invoke(write, _ -> {});
          }
        });

    notes.shutDown(upgraded);

    Head head = notes.access.readHead(ID).head();
    assertThat(notes.getEventCount("object_handed_over")).isOne();
    assertThat(head.schemaVersion()).isEqualTo(2);
    assertThat(head.owner()).isNull();
  }

  @Test
  void objectKeepsRunningIfAnOutageStartsWhileTheTargetPrepares() {
    SimulatedNode owner = notes.findOwner(ID);
    List<SimulatedNode> others =
        notes.fleet.getNodes().stream().filter(node -> node != owner).toList();
    owner.shutDown(() -> {});
    notes.waitUntil("the head is written", () -> notes.getEventCount("checkpoint") > 0);
    notes
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.HANG);
    List<Runnable> resumptions = others.stream().map(node -> node.suspend(false)).toList();
    notes.fleet.runFor(Duration.ofMillis(100));
    resumptions.forEach(Runnable::run);
    notes.fleet.runFor(Duration.ofSeconds(5));

    assertThat(notes.put(ID, "a", "2").epoch()).isEqualTo(written.epoch());

    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    notes.waitUntil("the owner has stopped", () -> !owner.isRunning());
    assertThat(notes.getEventCount("object_transferred")).isOne();
    assertThat(notes.get(ID, "a")).isEqualTo("2");
  }

  @Test
  @ExpectedFailure(message = "elements: [Failed[error=HostError[code=unavailable, outcome=REFUSED")
  void objectKeepsRunningIfAnOutageStartsAfterItHasStoppedForTheTransfer() {
    SimulatedNode owner = notes.findOwner(ID);
    ObjectHost<Actor> host = owner.getCore().getShard(ID).getObjectHost();
    owner.shutDown(() -> {});
    notes.waitUntil("the object has stopped", () -> host.findResident(ID) == null);
    notes
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.ERROR);

    var outcomes = new ArrayList<InvocationResult.Final>();
    notes.submit(ID, "PUT", "a", "2", null, outcomes::add);
    notes.fleet.runFor(Duration.ofSeconds(15));

    assertThat(outcomes)
        .as("a write during the outage is confirmed")
        .hasExactlyElementsOfTypes(InvocationResult.Answered.class);
  }

  /** Drains the owner, and kills it as soon as the bucket holds the head of the transfer. */
  private Head transferWithoutNotice() {
    SimulatedNode owner = notes.findOwner(ID);
    owner.shutDown(() -> {});
    notes.waitUntil(
        "the epoch has risen", () -> notes.access.readHead(ID).head().epoch() > written.epoch());
    owner.kill();
    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(notes.getEventCount("object_transferred")).isZero();
    return notes.access.readHead(ID).head();
  }
}
