package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.Readiness;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R17: the cluster's prefix is deleted, is rolled back, or holds another cluster. */
class LostBucketTest {
  /** One renewal interval, and time for the read. */
  private static final Duration DETECTION_TIME = Duration.ofMillis(3500);

  private final ObjectFleet objects = ObjectFleet.start(Subscriber::new);
  private final BucketStore bucket = objects.fleet.getBucket();
  private final List<SimulatedNode> nodes = objects.fleet.getNodes();

  private static final class Subscriber extends ScriptedObject {
    Subscriber(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      connection.subscribe("");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesAndChangesNothingUntilThePrefixIsBack(boolean isReplaced) {
    Position before = objects.post(FIRST, "put a 1").position();
    TestSocket writer = objects.connect(FIRST, "writer");
    writer.waitFor(ServerFrame.Synced.class);
    objects.runFor(Duration.ofSeconds(5));
    Map<String, byte[]> keys = bucket.copyKeys("");
    byte[] otherCluster = Json.encode(new ClusterIdentity(new UUID(1, 2), 1));

    bucket.replaceKeys("", isReplaced ? Map.of(ClusterIdentity.KEY, otherCluster) : Map.of());
    objects.runFor(DETECTION_TIME);
    var changedKeys = new ArrayList<String>();
    bucket.addObserver((key, _, _) -> changedKeys.add(key));
    long number = writer.startSend("put b 2");
    var creator = new TestSocket(objects, nodes.getFirst(), SECOND, createHello(Position.START));
    objects.runFor(Duration.ofMinutes(12));

    assertThat(writer.getFrames(ServerFrame.Confirm.class)).isEmpty();
    assertThat(creator.getFrames(ServerFrame.Welcome.class)).isEmpty();
    assertThat(changedKeys).isEmpty();
    assertAllNodesPaused();

    bucket.replaceKeys("", keys);

    assertThat(writer.waitForAnswer(number))
        .isInstanceOfSatisfying(
            ServerFrame.Confirm.class,
            confirm -> assertThat(confirm.position().epoch()).isEqualTo(before.epoch()));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @Test
  void confirmsWritesOnlyUntilItDetectsTheDeletedPrefix() {
    TestSocket writer = objects.connect(FIRST, "writer");
    writer.waitFor(ServerFrame.Synced.class);
    bucket.replaceKeys("", Map.of());

    writer.startSend("put a 1");
    objects.runFor(DETECTION_TIME);
    assertThat(writer.getFrames(ServerFrame.Confirm.class)).hasSize(1);
    writer.startSend("put b 2");
    objects.runFor(DETECTION_TIME);

    assertThat(writer.getFrames(ServerFrame.Confirm.class)).hasSize(1);
    assertAllNodesPaused();
  }

  @Test
  void pausesIfTheBucketIsDeleted() {
    nodes.forEach(node -> node.getBucketFaults().isBucketMissing = true);

    objects.runFor(DETECTION_TIME);

    assertAllNodesPaused();
  }

  @Test
  void pausesAfterARollbackAndLosesNothingOnceThatIsUndone() {
    Map<String, byte[]> earlierKeys = bucket.copyKeys("");
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofSeconds(10));
    Map<String, byte[]> laterKeys = bucket.copyKeys("");

    bucket.replaceKeys("", earlierKeys);
    objects.runFor(DETECTION_TIME);
    assertAllNodesPaused();
    objects.runFor(Duration.ofMinutes(12));
    assertAllNodesPaused();

    nodes.forEach(SimulatedNode::kill);
    bucket.replaceKeys("", laterKeys);
    nodes.forEach(SimulatedNode::start);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void pausesAfterARollbackToBeforeItsStart() {
    stopNodes();
    Map<String, byte[]> earlierKeys = bucket.copyKeys("");
    startEmptyNodes();

    bucket.replaceKeys("", earlierKeys);
    objects.runFor(DETECTION_TIME);

    assertAllNodesPaused();
  }

  @Test
  void reportsADamagedIdentityAndKeepsServing() {
    bucket.corruptBody(ClusterIdentity.KEY);
    objects.runFor(DETECTION_TIME);

    assertThat(objects.getEventCount("cluster_identity_damaged")).isPositive();
    assertThat(objects.post(FIRST, "put a 1").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesThePositionsOfTheClusterThatItReplaces(boolean startsFromEarlierCopy) {
    objects.post(FIRST, "fill large 1000");
    stopNodes();
    Map<String, byte[]> earlierCopy = bucket.copyKeys("");
    startEmptyNodes();
    Position old = objects.post(FIRST, "put old 1").position();
    stopNodes();
    bucket.replaceKeys("", startsFromEarlierCopy ? earlierCopy : Map.of());
    startEmptyNodes();
    objects.post(FIRST, "fill large 1000");
    objects.post(FIRST, "put new 1");
    objects.post(FIRST, "put new 2");

    assertThat(objects.request(FIRST, "GET", "get", null, old).status()).isEqualTo(409);
    objects.connect(FIRST, createHello(old)).waitFor(ServerFrame.Diverged.class);
    TestSocket mirror = objects.connect(FIRST, createHello(Position.START, old));
    mirror.waitFor(ServerFrame.Synced.class);
    assertThat(mirror.getFrames(ServerFrame.State.class)).isNotEmpty();
    assertThat(bucket.listKeys(LossReport.PREFIX))
        .as("reports of writes that this cluster confirmed")
        .hasSize(startsFromEarlierCopy ? 1 : 0);
  }

  private void assertAllNodesPaused() {
    assertThat(objects.getEventCount("bucket_lost")).isEqualTo(nodes.size());
    for (SimulatedNode node : nodes) {
      assertThat(node.getCore().getReadiness()).isEqualTo(Readiness.BUCKET_LOST);
      assertThat(node.getLogStatus().paused()).isTrue();
    }
  }

  private static ClientFrame.Hello createHello(Position lastPosition, Position... mirrors) {
    List<ClientFrame.Mirror> presented =
        Stream.of(mirrors).map(position -> new ClientFrame.Mirror("", position)).toList();
    return new ClientFrame.Hello("client", "", lastPosition, 0, 0, presented);
  }

  private void stopNodes() {
    for (SimulatedNode node : nodes) {
      node.shutDown(() -> {});
      objects.waitUntil(node + " has stopped", () -> !node.isRunning());
    }
  }

  private void startEmptyNodes() {
    nodes.forEach(node -> node.setDirectory(objects.fleet.createDataDirectory()));
    nodes.forEach(SimulatedNode::start);
    objects.waitUntilSettled();
  }
}
