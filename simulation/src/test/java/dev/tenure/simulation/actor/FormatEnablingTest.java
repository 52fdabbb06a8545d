package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.bucket.Json;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An upgraded cluster keeps the previous format until an operator enables the latest. */
class FormatEnablingTest {
  private static final int PREVIOUS_FORMAT = FormatVersion.MIN_ENABLED;
  private static final int LATEST_FORMAT = SupportedVersions.LOCAL.maxFormat();

  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  static List<ObjectCommand> listErasures() {
    return List.of(
        new ObjectCommand.Delete(),
        new ObjectCommand.RequestDeletion(),
        new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)),
        new ObjectCommand.Purge(new HistoryPoint.AtTime(1)));
  }

  @Test
  void writesOnlyThePreviousFormatWithoutAnErasure() {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);

    objects.request(FIRST, "POST", "fill a 2000000;send second put b 1", "key", null);
    objects.restartOwner(FIRST);
    objects.post(FIRST, "put a 1");
    StoredFormats.restartOneByOne(objects, LATEST_FORMAT);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("b=1");
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isEqualTo(PREVIOUS_FORMAT);
  }

  @ParameterizedTest
  @MethodSource("listErasures")
  void erasesInThePreviousFormat(ObjectCommand command) {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);
    objects.post(FIRST, "put a 1");

    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);

    objects.runFor(Duration.ofMinutes(1));
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isEqualTo(PREVIOUS_FORMAT);
  }

  @Test
  void selfDeletionFinishesInThePreviousFormatAndKeepsItsAppliedWork() {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);
    objects.request(FIRST, "POST", "put a 1", "key", null);

    assertThat(objects.post(FIRST, "delete-object").status()).isEqualTo(200);

    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).isTombstone());
    assertThat(objects.request(FIRST, "POST", "put a 1", "key", null).body())
        .startsWith("deduplication_expired");
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isEqualTo(PREVIOUS_FORMAT);
  }

  @Test
  void checkerRefusesAnItemOfAFormatThatIsNotEnabled() {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);

    assertThatThrownBy(
            () -> objects.fleet.getBucket().put("item", null, Json.encode("value", LATEST_FORMAT)))
        .hasMessageContaining("item has format " + LATEST_FORMAT);
  }

  @Test
  void runningNodesAdoptAnEnabledFormat() {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);
    assertThat(listAdoptedFormats()).containsOnly(PREVIOUS_FORMAT);

    StoredFormats.storeEnabledFormat(objects, LATEST_FORMAT);
    objects.runFor(Duration.ofSeconds(13));

    assertThat(listAdoptedFormats()).containsOnly(LATEST_FORMAT);
  }

  private List<Integer> listAdoptedFormats() {
    return objects.fleet.getNodes().stream()
        .map(node -> node.getCore().getContext().enabledFormat().getVersion())
        .toList();
  }
}
