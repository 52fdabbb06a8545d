package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.Volume;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A running object has an image, so a restart on the same disk reads none of its blobs. */
class ImageRefreshTest {
  private static final int CHECKPOINT_BYTES = 100_000;

  /** It makes a checkpoint due, which stores a chunk. */
  private static final String LARGE_WRITE = "fill ballast " + CHECKPOINT_BYTES;

  private static final Duration REFRESH_TIME = Duration.ofSeconds(5);

  private ObjectFleet objects = startFleet(1L << 30);

  @Test
  void readsNoBlobAfterAPowerLossOfAllNodes() {
    List<ObjectId> ids = createIds(30);
    for (int round = 0; round < 12; round++) {
      ids.forEach(id -> objects.post(id, LARGE_WRITE + ";append rounds x"));
    }
    objects.runFor(REFRESH_TIME);
    ids.forEach(id -> objects.post(id, "put tail 1"));

    assertRestartReadsNoBlob(ids, "require ballast;require tail");
  }

  /** The prefetch knows only the head, which does not contain the image's position. */
  @Test
  void usesAnImageThatEndsInTheTail() {
    objects.post(FIRST, LARGE_WRITE);
    objects.waitUntil("a chunk is stored", () -> objects.getEventCount("checkpoint") > 0);
    Position imaged = objects.post(FIRST, "put imaged 1").position();
    objects.runFor(REFRESH_TIME);
    objects.post(FIRST, "put later 1");
    assertThat(listImages(FIRST)).singleElement().asString().contains("-" + imaged + "-");

    assertRestartReadsNoBlob(List.of(FIRST), "require ballast;require imaged;require later");
  }

  @Test
  void storesTheImageOfAnObjectThatWasOnlyLoadedFromTheBucket() {
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(REFRESH_TIME);
    objects.findOwner(FIRST).kill();
    objects.waitUntil("a node has taken over", () -> objects.get(FIRST, "get").status() == 200);
    objects.runFor(Duration.ofSeconds(30));

    assertRestartReadsNoBlob(List.of(FIRST), "require ballast");
  }

  @Test
  void replacesAnImageThatPrecedesARestore() {
    Position first = objects.post(FIRST, LARGE_WRITE).position();
    objects.post(FIRST, "remove ballast;fill other " + CHECKPOINT_BYTES);
    objects.runFor(REFRESH_TIME);
    objects.executeCommand(FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(first)));
    objects.get(FIRST, "get");
    objects.runFor(REFRESH_TIME);

    assertRestartReadsNoBlob(List.of(FIRST), "require ballast");
    assertThat(objects.post(FIRST, "require other").body()).contains("missing_key");
  }

  /** The image of a release is written while the next activation reads the previous image. */
  @Test
  void usesTheImageThatReplacesTheOneBeingRead() {
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(REFRESH_TIME);
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.getDirectory().getImages().maxLatencyMillis = 300);

    for (int round = 0; round < 100; round++) {
      objects.post(FIRST, "append rounds x");
      objects.executeCommand(FIRST, new ObjectCommand.Release());
      long usedCount = objects.getEventCount("image_used");

      assertThat(objects.post(FIRST, "require ballast").status()).isEqualTo(200);

      assertThat(objects.getEventCount("image_unreadable")).isZero();
      assertThat(objects.getEventCount("image_used")).isEqualTo(usedCount + 1);
      objects.runFor(REFRESH_TIME);
    }
  }

  @Test
  void readsTheBucketInPlaceOfADamagedImage() {
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(REFRESH_TIME);
    Volume disk = objects.findOwner(FIRST).getDirectory().getImages();
    disk.flipBit(listImages(FIRST).getFirst(), 40);

    restartNodes();

    assertThat(objects.post(FIRST, "require ballast").status()).isEqualTo(200);
    assertThat(objects.getEventCount("image_unreadable")).isOne();
  }

  @Test
  void storesNoUncommittedWrite() {
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(REFRESH_TIME);
    SimulatedNode owner = objects.findOwner(FIRST);
    reportFullDisk(owner);
    objects.runFor(Duration.ofSeconds(59));
    objects.setUnavailablePrefix("logs/");
    objects.fleet.getNodes().forEach(n -> n.getDirectory().getJournal().maxLatencyMillis = 1e6);

    var answers = objects.submit(owner, FIRST, "POST", "put uncommitted 1", null, null);
    objects.runFor(Duration.ofSeconds(2));

    assertThat(answers).isEmpty();
    assertThat(listImages(FIRST)).isEmpty();
  }

  @Test
  void leavesNoImageOfADeletedObject() {
    objects.post(FIRST, LARGE_WRITE);
    objects.findOwner(FIRST).getDirectory().getImages().maxLatencyMillis = 2000;
    objects.waitUntil("a chunk is stored", () -> objects.getEventCount("checkpoint") > 0);
    objects.runFor(Duration.ofMillis(300));

    objects.post(FIRST, "delete-object");
    objects.runFor(Duration.ofSeconds(10));

    assertThat(listImages(FIRST)).isEmpty();
  }

  @Test
  void replacesTheImageAfterAPurge() {
    objects.post(FIRST, LARGE_WRITE + ";put secret 1");
    objects.runFor(REFRESH_TIME);
    List<String> earlierImages = listImages(FIRST);

    objects.post(FIRST, "remove secret;purge");
    objects.runFor(REFRESH_TIME);

    assertThat(listImages(FIRST)).hasSize(1).doesNotContainAnyElementsOf(earlierImages);
    assertRestartReadsNoBlob(List.of(FIRST), "require ballast");
  }

  @Test
  void leavesANearlyFullDiskToTheJournal() {
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(REFRESH_TIME);
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getDirectory().getImages().capacityBytes = 100 << 20;

    reportFullDisk(owner);
    objects.runFor(Duration.ofMinutes(3));
    assertThat(listImages(FIRST)).isEmpty();

    owner.getDirectory().getImages().clearFaults();
    objects.runFor(Duration.ofSeconds(65));
    assertThat(listImages(FIRST)).hasSize(1);
  }

  @Test
  void doesNotRewriteImagesThatExceedTheCapacityInALoop() {
    objects = startFleet(1 << 20);
    var incompressible = new byte[200_000];
    new Random(1).nextBytes(incompressible);
    String write = "put ballast " + Base64.getEncoder().encodeToString(incompressible);
    createIds(30).forEach(id -> objects.post(id, write));

    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.getEventCount("image_refreshed")).isBetween(3L, 30L);
  }

  @Test
  void rewritesALargeStateOnlyAfterProportionalWrites() {
    objects.post(FIRST, "fill a 3000000;fill b 3000000");
    objects.runFor(REFRESH_TIME);
    assertThat(objects.getEventCount("image_refreshed")).isOne();

    for (int round = 0; round < 12; round++) {
      objects.post(FIRST, LARGE_WRITE);
      objects.runFor(Duration.ofSeconds(2));
    }

    assertThat(objects.getEventCount("image_refreshed")).isEqualTo(2);
  }

  private void assertRestartReadsNoBlob(List<ObjectId> ids, String script) {
    restartNodes();

    ids.forEach(id -> assertThat(objects.post(id, script).status()).as("%s", id).isEqualTo(200));

    assertThat(objects.fleet.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getTraffic().getBucketRequestCounts())
                    .doesNotContainKey("GET history"));
  }

  private void restartNodes() {
    List<SimulatedNode> nodes = objects.fleet.getRunningNodes();
    nodes.forEach(SimulatedNode::losePower);
    objects.fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    nodes.forEach(SimulatedNode::start);
    objects.waitUntil("the nodes are ready", () -> nodes.stream().allMatch(SimulatedNode::isReady));
  }

  private List<String> listImages(ObjectId id) {
    return objects.fleet.getNodes().stream()
        .flatMap(node -> node.getDirectory().getImages().listFiles().stream())
        .filter(name -> name.startsWith(ObjectKey.of(id).toString()))
        .toList();
  }

  private static void reportFullDisk(SimulatedNode node) {
    node.getLoop(FIRST).runTask(node.getCore().getShard(FIRST).getObjectHost()::handleDiskFull);
  }

  private static List<ObjectId> createIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> new ObjectId("test", "o" + index)).toList();
  }

  /** No object becomes idle, so each image is that of a running one. */
  private static ObjectFleet startFleet(long imageCapacityBytes) {
    ActivationConfig defaults = ActivationConfig.createDefault();
    return new ObjectFleet(
        1,
        new ActivationConfig(
            Duration.ofHours(1),
            Duration.ofHours(1),
            defaults.locateTimeout(),
            defaults.maintenanceInterval(),
            defaults.drainDelay(),
            null,
            CHECKPOINT_BYTES,
            defaults.memoryLimitBytes(),
            imageCapacityBytes,
            HistoryConfig.createDefault(),
            defaults.placement()),
        ActorConfig.createDefault(),
        ObjectDefinition.of("test", ScriptedObject::new));
  }
}
