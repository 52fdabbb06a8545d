package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle object gives up its memory, and keeps its claim for the claim timeout. */
class KeptClaimTest {
  private static final Duration AFTER_IDLE_TIMEOUT = Duration.ofSeconds(15);

  private ObjectFleet objects = startFleet(1L << 30);

  @ParameterizedTest
  @ValueSource(ints = {10, 3_000_000})
  void reopensInABucketOutage(int byteCount) {
    Position written = objects.post(FIRST, "fill p " + byteCount + ";put a 1").position();
    objects.runFor(AFTER_IDLE_TIMEOUT);
    assertThat(objects.getEventCount("object_hibernated")).isOne();

    objects.setUnavailablePrefix("");
    ObjectFleet.Answer answer = objects.post(FIRST, "require a;put b 2");

    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    assertThat(answer.position()).isEqualTo(new Position(written.epoch(), written.sequence() + 1));
  }

  @Test
  void spreadsTheReleasesOverTheLastQuarterOfTheTimeout() {
    List<ObjectId> ids = writeObjects(40);

    objects.runFor(Duration.ofSeconds(290));
    assertThat(countOwned(ids)).isEqualTo(40);
    objects.runFor(Duration.ofSeconds(55));
    assertThat(countOwned(ids)).isBetween(10L, 30L);
    objects.runFor(Duration.ofSeconds(60));
    assertThat(countOwned(ids)).isZero();
  }

  @Test
  void releasesTheObjectsBeyondItsBound() {
    objects = startFleet(4 << 20);
    List<ObjectId> ids = writeObjects(100);

    objects.runFor(AFTER_IDLE_TIMEOUT);

    assertThat(countOwned(ids)).isBetween(3L, 3L * 8);
  }

  @Test
  void keepsTheClaimOfAnObjectThatIsEvicted() {
    objects = startFleet(8 << 20);
    var positions = new LinkedHashMap<ObjectId, Position>();
    for (int index = 0; objects.getEventCount("object_hibernated") == 0; index++) {
      assertThat(objects.getEventCount("object_released")).isZero();
      var id = new ObjectId("test", "large-" + index);
      positions.put(id, objects.post(id, "fill p 900000").position());
      objects.runFor(Duration.ofMillis(400));
    }
    assertThat(positions).as("the objects written before any idle timeout").hasSizeLessThan(24);

    objects.runFor(Duration.ofSeconds(1));

    positions.forEach((id, last) -> assertThat(objects.get(id, "get").position()).isEqualTo(last));
    assertThat(objects.getEventCount("object_claimed")).isEqualTo(positions.size());
    assertThat(objects.getEventCount("image_used")).isPositive();
  }

  @Test
  void releasesAnObjectWithoutWrites() {
    objects.get(FIRST, "get");

    objects.runFor(AFTER_IDLE_TIMEOUT);

    assertThat(objects.readHead(FIRST).owner()).isNull();
  }

  @Test
  void releasesItsClaimsInADrain() {
    List<ObjectId> ids = writeObjects(40);
    objects.runFor(AFTER_IDLE_TIMEOUT);

    objects.fleet.getReadyNodes().forEach(node -> node.shutDown(() -> {}));
    objects.runFor(Duration.ofSeconds(10));

    assertThat(countOwned(ids)).isZero();
  }

  private static ObjectFleet startFleet(long memoryLimitBytes) {
    return new ObjectFleet(
        1,
        ActivationConfig.create(Duration.ofSeconds(10), null, memoryLimitBytes, 1 << 30)
            .withClaimTimeout(Duration.ofSeconds(400)),
        ActorConfig.createDefault(),
        ObjectDefinition.of("test", ScriptedObject::new));
  }

  private List<ObjectId> writeObjects(int count) {
    List<ObjectId> ids =
        IntStream.range(0, count).mapToObj(index -> new ObjectId("test", "idle-" + index)).toList();
    ids.forEach(id -> objects.post(id, "put a 1"));
    return ids;
  }

  private long countOwned(List<ObjectId> ids) {
    return ids.stream().filter(id -> objects.readHead(id).owner() != null).count();
  }
}
