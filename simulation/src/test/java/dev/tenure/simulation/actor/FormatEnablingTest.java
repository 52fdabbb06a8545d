package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An upgraded cluster keeps the previous format until an operation needs the latest. */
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
  void firstErasureEnablesTheLatestFormat(ObjectCommand command) {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);
    objects.post(FIRST, "put a 1");

    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(StoredFormats.readEnabledFormat(objects)).isEqualTo(LATEST_FORMAT);
  }

  @ParameterizedTest
  @MethodSource("listErasures")
  void refusedErasureNeitherRunsNorEnablesTheFormatLater(ObjectCommand command) {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, LATEST_FORMAT);
    SimulatedNode limited = objects.fleet.getNodes().getLast();
    StoredFormats.restartNode(objects, limited, PREVIOUS_FORMAT);
    objects.post(FIRST, "put a 1");

    assertThat(objects.executeCommand(FIRST, command).toString())
        .contains("needs stored format", "REFUSED");

    StoredFormats.restartNode(objects, limited, LATEST_FORMAT);
    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isEqualTo(PREVIOUS_FORMAT);
  }

  @Test
  void selfDeletionWaitsForTheLastNodeAndKeepsItsAppliedWork() {
    StoredFormats.restartWithFormat(objects, PREVIOUS_FORMAT, PREVIOUS_FORMAT);
    objects.request(FIRST, "POST", "put a 1", "key", null);
    assertThat(objects.post(FIRST, "delete-object").status()).isEqualTo(200);
    objects.runFor(Duration.ofMinutes(2));
    assertThat(objects.getEventCount("format_awaited")).isPositive();
    assertThat(objects.get(FIRST, "get").body()).startsWith("object_deleted");
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isEqualTo(PREVIOUS_FORMAT);

    StoredFormats.restartOneByOne(objects, LATEST_FORMAT);

    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).isTombstone());
    assertThat(objects.request(FIRST, "POST", "put a 1", "key", null).body())
        .startsWith("deduplication_expired");
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
  }
}
