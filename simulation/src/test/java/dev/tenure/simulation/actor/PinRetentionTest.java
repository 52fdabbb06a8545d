package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.DataDirectory;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retention keeps every pinned state, or does not cut the history. */
class PinRetentionTest {
  private ObjectFleet objects = startFleet(Duration.ofSeconds(30));

  private static final class Document extends ScriptedObject {
    Document(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = ObjectFleet.toText(request.body()).split(" ", -1);
      return switch (words[0]) {
        case "pin" -> {
          context.getHistory().pin("approved", Position.parse(words[1]));
          yield Response.noContent();
        }
        case "read" ->
            context
                .getHistory()
                .readStateAt(Position.parse(words[1]))
                .respondWith(
                    state ->
                        Response.text(200, state.storage().get("title", Codec.STRING).orElse("")));
        default -> super.onRequest(request);
      };
    }
  }

  @Test
  void keepsAPinThatIsSetWhileTheCheckpointUploads() {
    Position position = writeExpiredVersion();
    startBlockedCheckpoint(HistoryKeys.BLOB_PREFIX);

    objects.post(FIRST, "pin " + position);
    finishCheckpoint();

    assertThat(objects.get(FIRST, "read " + position).body()).isEqualTo("approved");
  }

  @Test
  void stateIsNotReadableOnceTheHeadThatRemovesItIsSent() {
    Position position = writeExpiredVersion();
    startBlockedCheckpoint(HistoryKeys.HEAD_PREFIX);

    objects.post(FIRST, "pin " + position);
    int statusAfterPin = objects.get(FIRST, "read " + position).status();
    finishCheckpoint();

    assertThat(objects.get(FIRST, "read " + position).status()).isEqualTo(statusAfterPin);
  }

  @Test
  void purgeBeforeAnExpiredTimeErasesStoredAnswersAndKeepsLaterPins() {
    objects.request(FIRST, "POST", "put title secret;get", "key", null);
    objects.runFor(Duration.ofSeconds(2));
    var point = new HistoryPoint.AtTime(objects.world.getWallMillis() - 1000);
    Position position = writeExpiredVersion();
    objects.post(FIRST, "pin " + position);
    causeCheckpoint();
    finishCheckpoint();

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Purge(point)))
        .isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.request(FIRST, "POST", "put title secret;get", "key", null).body())
        .doesNotContain("secret");
    assertThat(objects.get(FIRST, "read " + position).body()).isEqualTo("approved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeBeforeAnExpiredTimeErasesOnlyEarlierKeptWrites(boolean isWriteEarlier) {
    objects.post(FIRST, "put title first");
    long beforeWriteMillis = objects.world.getWallMillis() + 1000;
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "append kept 1"));
    long afterWriteMillis = objects.world.getWallMillis() - 1000;
    objects.post(FIRST, "put title second");
    objects.returnDisk(disk);
    writeExpiredVersion();
    causeCheckpoint();
    finishCheckpoint();
    var point = new HistoryPoint.AtTime(isWriteEarlier ? afterWriteMillis : beforeWriteMillis);

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Purge(point)))
        .isInstanceOf(ObjectCommand.Done.class);

    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(isWriteEarlier ? "" : "kept=1");
  }

  /** The nodes outvote the store: ahead of it, or behind it until their clocks are corrected. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHistoryThatIsRecentByTheStoresClock(boolean wereClocksBehind) {
    objects = startFleet(Duration.ofHours(1));
    setWallOffset(wereClocksBehind ? Duration.ofHours(-2) : Duration.ZERO);
    Position position = writeExpiredVersion();
    setWallOffset(wereClocksBehind ? Duration.ZERO : Duration.ofHours(2));

    causeCheckpoint();
    objects.runFor(Duration.ofSeconds(10));
    assertThat(objects.get(FIRST, "read " + position).body()).isEqualTo("approved");

    objects.runFor(Duration.ofHours(1));
    causeCheckpoint();
    finishCheckpoint();
    assertThat(objects.get(FIRST, "read " + position).status()).isNotEqualTo(200);
  }

  @Test
  void keepsHistoryThatIsRecentByTheMachinesOutvotedClock() {
    objects.fleet.getNodes().forEach(node -> node.getLoop().setOutvotedOffsetMillis(-600_000));
    Position position = writeExpiredVersion();

    causeCheckpoint();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.get(FIRST, "read " + position).body()).isEqualTo("approved");
  }

  private void setWallOffset(Duration offset) {
    objects.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(offset.toMillis()));
  }

  private static ObjectFleet startFleet(Duration retention) {
    return new ObjectFleet(
        1,
        ActivationConfig.create(Duration.ofHours(1), retention, 1 << 30, 1 << 30),
        ActorConfig.createDefault(),
        ObjectDefinition.of("test", Document::new));
  }

  /** Returns a position that the next checkpoint with a snapshot removes. */
  private Position writeExpiredVersion() {
    Position position = objects.post(FIRST, "put title approved").position();
    causeCheckpoint();
    objects.post(FIRST, "put title draft");
    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.get(FIRST, "read " + position).body()).isEqualTo("approved");
    return position;
  }

  private void startBlockedCheckpoint(String conflictingPrefix) {
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().conflictingPrefix = conflictingPrefix);
    causeCheckpoint();
  }

  private void causeCheckpoint() {
    objects.post(FIRST, "fill large 1000000;".repeat(9) + "clear");
    objects.runFor(Duration.ofSeconds(2));
  }

  private void finishCheckpoint() {
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.readHead(FIRST).manifest().cut()).isNotNull();
  }
}
