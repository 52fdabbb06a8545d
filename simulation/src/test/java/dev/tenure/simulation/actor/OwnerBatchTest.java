package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.wire.PeerProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R18: the cost of asking every peer for each new name, and the answers across protocols. */
class OwnerBatchTest extends DamageFixture {
  private static final int NODE_COUNT = 9;
  private static final int NAME_COUNT = 200;
  private static final String BATCH_FRAMES = "frames OWNER_BATCH";

  private final SimulatedNode creator;
  private final SimulatedNode peer;
  private final List<ObjectId> ids =
      IntStream.range(0, NAME_COUNT)
          .mapToObj(index -> new ObjectId(FIRST.type(), "new-" + index))
          .toList();

  OwnerBatchTest() {
    objects = ObjectFleet.start(ScriptedObject::new);
    IntStream.range(3, NODE_COUNT).forEach(index -> objects.fleet.addNode("zone-" + index % 3));
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(10));
    creator = objects.fleet.getNodes().getFirst();
    peer =
        objects.fleet.getNodes().stream()
            .filter(node -> !node.equals(creator) && !sharesLog(node, creator))
            .findFirst()
            .orElseThrow();
    objects.fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
  }

  @Test
  void asksEachPeerForManyNamesAtOnceOnAnOpenConnection() {
    createObjects();

    assertThat(getCount(creator, BATCH_FRAMES)).isBetween(1L, NAME_COUNT * (NODE_COUNT - 1) / 10L);
    assertThat(sumCounts("frames OWNER_SEARCH")).isZero();
    assertThat(sumCounts("connections opened")).isZero();
  }

  @Test
  void sendsASlowPeerFewerBatchesThanAnyOther() {
    var faults = new FrameFaults();
    faults.delayNanos = Duration.ofMillis(200).toNanos();
    objects.fleet.getNetwork().setFrameFaults(peer.getIndex(), faults);

    for (ObjectId id : ids) {
      activateOn(creator, id);
      objects.runFor(Duration.ofMillis(20));
    }
    waitForClaims();

    assertThat(getCount(peer, BATCH_FRAMES)).isBetween(1L, NAME_COUNT / 10L);
    assertThat(getCount(creator, BATCH_FRAMES)).isLessThan(NAME_COUNT * (NODE_COUNT - 1L));
    assertThat(objects.getEventCount("owner_search_detour")).isLessThanOrEqualTo(3);
    assertThat(getCount(creator, "bucket GET heads")).isEqualTo(NAME_COUNT);
    assertThat(sumCounts("bucket GET permits")).isZero();
    assertThat(sumCounts("connections opened")).isZero();
  }

  @Test
  void repeatsNoAnsweredQuestionAndNoReadWhileAPeerIsStalled() {
    Runnable resume = peer.suspend(false);
    ids.forEach(id -> activateOn(creator, id));
    objects.runFor(Duration.ofSeconds(1));
    SimulatedNode other = objects.fleet.getFollowers(creator).getFirst();
    long answerCount = getCount(other, BATCH_FRAMES);
    long detourCount = objects.getEventCount("owner_search_detour");

    for (int second = 0; second < 20; second++) {
      ids.forEach(id -> activateOn(creator, id));
      objects.runFor(Duration.ofSeconds(1));
    }
    assertThat(getBucket().listKeys("heads/")).isEmpty();
    detourCount = objects.getEventCount("owner_search_detour") - detourCount;
    resume.run();
    waitForClaims();

    assertThat(detourCount).isLessThanOrEqualTo(30);
    // Its only further frames are those of detours, and the replies to earlier ones.
    assertThat(getCount(other, BATCH_FRAMES) - answerCount).isLessThanOrEqualTo(detourCount + 3);
    assertThat(getCount(creator, "bucket GET heads")).isEqualTo(NAME_COUNT);
    assertThat(objects.getEventCount("owner_hint_requested")).isZero();
  }

  @Test
  void namesTheSilentPeerAndForgetsANameThatNoRequestNeeds() {
    peer.suspend(false);

    var answers = new ArrayList<ObjectDirectory.Location<Actor>>();
    ObjectHost<Actor> host = creator.getCore().getShard(FIRST).getObjectHost();
    var hints = new ObjectDirectory.Hints(2, List.of(), true);
    creator.getLoop(FIRST).runTask(() -> host.locate(FIRST, hints, answers::add));
    objects.runFor(Duration.ofSeconds(16));

    assertThat(answers).singleElement().asString().contains("node " + peer, "does not answer");
    assertThat(objects.getEventCount("activation_abandoned")).isOne();
    assertThat(host.getStatus().activatingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {PeerProtocol.V4, PeerProtocol.V5})
  void createsObjectsBeyondABrokenLink(int othersProtocol) {
    objects.fleet.getNodes().stream()
        .filter(node -> !node.equals(creator) && !node.equals(peer))
        .forEach(node -> restartWithProtocol(node, othersProtocol));
    blockLink(creator, peer);

    createObjects();

    assertThat(objects.getEventCount("owner_search_detour")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "4, 5, false",
    "5, 4, false",
    "5, 5, false",
    "4, 5, true",
    "5, 4, true",
    "5, 5, true"
  })
  void findsOneOwnerAmongManyNewNames(
      int creatorProtocol, int ownerProtocol, boolean isLinkBroken) {
    restartWithProtocol(creator, creatorProtocol);
    restartWithProtocol(peer, ownerProtocol);
    ObjectId owned = ids.get(NAME_COUNT / 2);
    activateOn(peer, owned);
    objects.runFor(Duration.ofSeconds(1));
    deleteKeys("heads/", HeadWitness.PREFIX);
    // Otherwise the owner's next head would refuse the claim, whatever its answer is.
    peer.getBucketFaults().unwritablePrefix = "heads/";
    if (isLinkBroken) {
      blockLink(creator, peer);
    }

    createObjects();
    objects.runFor(Duration.ofSeconds(1));

    assertThat(ids).filteredOn(id -> !isResident(creator, id)).containsExactly(owned);
    assertThat(isResident(peer, owned)).isTrue();
  }

  private boolean sharesLog(SimulatedNode first, SimulatedNode second) {
    return objects.fleet.getFollowers(first).contains(second)
        || objects.fleet.getFollowers(second).contains(first);
  }

  private void restartWithProtocol(SimulatedNode node, int protocol) {
    node.kill();
    node.setPeerProtocol(protocol);
    node.start();
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(5));
  }

  private void blockLink(SimulatedNode first, SimulatedNode second) {
    List<Integer> machines = List.of(first.getIndex(), second.getIndex());
    objects.fleet.getNetwork().blockLinks(machines, machines);
  }

  private void createObjects() {
    ids.forEach(id -> activateOn(creator, id));
    waitForClaims();
  }

  private void waitForClaims() {
    objects.fleet.runUntil(
        "all names are claimed",
        () -> objects.getEventCount("object_claimed") >= NAME_COUNT,
        Duration.ofSeconds(3));
  }

  private static boolean isResident(SimulatedNode node, ObjectId id) {
    return node.getCore().getShard(id).getObjectHost().findResident(id) != null;
  }

  private static long getCount(SimulatedNode node, String kind) {
    return node.getTraffic().getCounts().getOrDefault(kind, 0L);
  }

  private long sumCounts(String kind) {
    return objects.fleet.getNodes().stream().mapToLong(node -> getCount(node, kind)).sum();
  }
}
