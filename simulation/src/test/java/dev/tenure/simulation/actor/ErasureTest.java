package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.History;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.HostEnvironment;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.ServerFrame;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Purges, pins and {@code onDelete}. A value counts as erased when no bucket object or file holds
 * it.
 */
class ErasureTest {
  private static final String SECRET = "a-deleted-comment";
  private static final String PUT_SECRET = "put comment " + SECRET.repeat(2);

  private final ObjectFleet objects = startFleet(Duration.ofSeconds(60));

  @ObjectType(value = "test", schemaVersion = 3)
  static final class Document extends ScriptedObject {
    Document(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = ObjectFleet.toText(request.body()).split(" ", -1);
      History history = context.getHistory();
      switch (words[0]) {
        case "erase" -> {
          storage.delete("comment");
          history.purge();
        }
        case "vote" -> {
          storage.append("votes", ObjectFleet.toBytes("x"));
          return Response.noContent();
        }
        case "erase-and-throw" -> {
          history.purge();
          throw new IllegalStateException("thrown on purpose");
        }
        case "purge-before" -> history.purgeBefore(Position.parse(words[1]));
        case "pin" -> history.pin(words[1], context.getPosition());
        case "unpin" -> history.unpin(words[1]);
        case "read" -> {
          return history
              .readStateAt(Position.parse(words[1]))
              .respondWith(
                  state ->
                      Response.text(
                          200,
                          state.schemaVersion()
                              + " "
                              + state.storage().get("title", Codec.STRING).orElse("")));
        }
        default -> {
          return super.onRequest(request);
        }
      }
      return Response.text(200, history.getPins().keySet().toString());
    }

    @Override
    public void onOpen(Connection connection) {
      super.onOpen(connection);
      if (storage.containsKey("attaches-secret")) {
        connection.setAttachment(ObjectFleet.toBytes(SECRET));
      }
    }

    @Override
    public void onClose(Connection connection) {
      storage.delete("online");
    }

    @Override
    public void onDelete() {
      storage.get("on-delete").ifPresent(script -> runScript(script, null));
    }
  }

  @Test
  void storesNoAttachmentThatOnOpenHasSet() {
    objects.post(FIRST, "put attaches-secret 1");

    var answer = (ServerFrame.Confirm) objects.connect(FIRST, "client").send("put online 1;get");
    objects.runFor(Duration.ofSeconds(5));

    assertThat(answer.reply()).asString().contains("online=1");
    assertThat(findCopies()).isEmpty();
  }

  @Test
  void purgeErasesEveryCopyOfAnIdleFleetWithinTheStatedTimes() {
    objects.post(FIRST, "fill large 100000;put title kept;" + PUT_SECRET);
    waitUntilReleased();
    assertThat(findCopies()).contains("history", "image", "journal");

    objects.post(FIRST, "erase");

    objects.runFor(Duration.ofSeconds(5));
    assertThat(findCopies()).doesNotContain("heads", "history", "image");
    objects.runFor(Duration.ofMinutes(45));
    assertThat(findCopies()).isEmpty();
    assertThat(objects.get(FIRST, "get").body()).contains("title=kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeErasesStoredRepliesAndStillAppliesNoRepeat(boolean keepsLaterHistory) {
    String script = "append count x;" + PUT_SECRET + ";get";
    assertThat(objects.request(FIRST, "POST", script, "key", null).body()).contains(SECRET);
    objects.connect(FIRST, "client").send(script);
    Position cleared = objects.post(FIRST, "put comment none").position();
    if (keepsLaterHistory) {
      for (int count = 0; count < 3; count++) {
        objects.post(FIRST, "fill large 2000000");
        objects.runFor(Duration.ofSeconds(15));
      }
    }

    objects.post(FIRST, keepsLaterHistory ? "purge-before " + cleared : "erase");
    objects.runFor(Duration.ofSeconds(5));

    assertThat(findCopies()).doesNotContain("heads", "history", "image");
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(objects.request(FIRST, "POST", script, "key", null).body())
          .contains("reply_erased", "applied", "purge")
          .doesNotContain(SECRET);
      TestSocket resending = objects.connect(FIRST, "client");
      resending.startSend(script);
      assertThat(resending.waitFor(ServerFrame.Close.class).error().message()).contains("purge");
      objects.restartOwner(FIRST);
    }
    assertThat(objects.post(FIRST, "put large 0;get").body()).contains("count=xx ");
    objects.runFor(Duration.ofMinutes(45));
    assertThat(findCopies()).isEmpty();
  }

  @Test
  void handlerPurgeErasesStoredRepliesInThePreviousFormat() {
    String script = PUT_SECRET + ";get";
    StoredFormats.restartWithFormat(objects, FormatVersion.MIN_ENABLED, FormatVersion.V6);
    objects.request(FIRST, "POST", script, "key", null);

    assertThat(objects.post(FIRST, "erase").status()).isEqualTo(200);

    objects.waitUntil("the purge is done", () -> objects.getEventCount("history_purged") > 0);
    assertThat(findCopies()).doesNotContain("heads", "history");
    assertThat(objects.request(FIRST, "POST", script, "key", null).body())
        .contains("reply_erased")
        .doesNotContain(SECRET);
  }

  @Test
  void purgeKeepsAnswersWithoutContentAndLaterOnes() {
    Answer voted = objects.request(FIRST, "POST", "vote", "vote", null);
    ServerFrame confirmed = objects.connect(FIRST, "client").send("put title one");
    Position cut = objects.post(FIRST, "get").position();
    Answer later = objects.request(FIRST, "POST", "get", "later", null);

    objects.post(FIRST, "purge-before " + cut);
    objects.runFor(Duration.ofSeconds(5));
    objects.restartOwner(FIRST);

    assertThat(objects.request(FIRST, "POST", "vote", "vote", null)).isEqualTo(voted);
    assertThat(objects.request(FIRST, "POST", "get", "later", null)).isEqualTo(later);
    assertThat(objects.connect(FIRST, "client").send("put title one"))
        .usingRecursiveComparison()
        .isEqualTo(confirmed);
  }

  @Test
  void purgeErasesSegmentsAndJournalsThatABusyObjectShares() {
    objects.post(FIRST, PUT_SECRET);
    objects.post(FIRST, "erase");

    for (int second = 0; second <= 45 * 60; second += 30) {
      for (int index = 0; index < 12; index++) {
        objects.post(new ObjectId("test", "busy-" + index), "put a 1");
      }
      objects.runFor(Duration.ofSeconds(30));
      if (second == 20 * 60) {
        assertThat(findCopies()).doesNotContain("logs");
      }
    }

    assertThat(findCopies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50, 90, 140, 200})
  void confirmedPurgeIsFinishedWithoutAClientAfterACrash(int crashDelayMillis) {
    objects.post(FIRST, "fill large 100000;" + PUT_SECRET);
    SimulatedNode owner = objects.findOwner(FIRST);

    objects.post(FIRST, "erase");
    objects.runFor(Duration.ofMillis(crashDelayMillis));
    owner.kill();
    objects.runFor(Duration.ofMinutes(2));

    assertThat(findCopies()).doesNotContain("heads", "history", "logs");
  }

  @Test
  void purgeThatTakesLongerThanTheIdleTimeoutIsNotRestarted() {
    var fleet = startFleet(Duration.ofMillis(10));
    List<SimulatedNode> nodes = fleet.fleet.getNodes();
    nodes.forEach(node -> node.getBucketFaults().unavailablePrefix = LossRecord.PREFIX);

    fleet.post(FIRST, "erase");
    fleet.runFor(Duration.ofSeconds(30));
    nodes.forEach(node -> node.getBucketFaults().clear());
    fleet.waitUntil("the purge is done", () -> fleet.getEventCount("history_purged") > 0);

    assertThat(fleet.getEventCount("object_claimed")).isEqualTo(1);
  }

  @Test
  void purgeKeepsLaterStatesAndClientsPositionsAndNeedsACommit() {
    Position first = objects.post(FIRST, "put title one").position();
    Position second = objects.post(FIRST, "put title two").position();
    objects.post(FIRST, "put title three");
    objects.post(FIRST, "erase-and-throw");
    objects.runFor(Duration.ofSeconds(5));
    assertThat(readTitleAt(first)).isEqualTo("3 one");

    objects.post(FIRST, "purge-before " + second);
    objects.runFor(Duration.ofSeconds(5));
    objects.restartOwner(FIRST);

    assertThat(readTitleAt(first)).startsWith("not_found");
    assertThat(readTitleAt(second)).isEqualTo("3 two");
    assertThat(objects.request(FIRST, "GET", "get", null, first).body()).isEqualTo("title=three");
    assertThat(objects.post(FIRST, "purge-before 9.99").status()).isEqualTo(500);
  }

  @Test
  void retentionKeepsAPinnedStateAndAnOperatorsPurgeDoesNot() {
    Position unpinned = objects.post(FIRST, "put title draft").position();
    objects.post(FIRST, "pin draft");
    Position pinned = objects.post(FIRST, "put title release;" + PUT_SECRET).position();
    objects.post(FIRST, "pin release");
    assertThat(objects.post(FIRST, "unpin draft").body()).isEqualTo("[release]");
    for (int round = 0; round < 4; round++) {
      objects.post(FIRST, "fill large 2000000;clear");
      waitUntilReleased();
    }
    assertThat(readTitleAt(unpinned)).startsWith("not_found");
    assertThat(readTitleAt(pinned)).isEqualTo("3 release");

    ObjectCommand.Result result =
        runCommand(new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));

    assertThat(result).isInstanceOf(ObjectCommand.Done.class);
    assertThat(findCopies()).doesNotContain("heads", "history");
    assertThat(objects.post(FIRST, "unpin other").body()).isEqualTo("[]");
  }

  @Test
  void readOfACollectedBlobWaitsUntilTheOwnerKnowsThatItsPurgeWasApplied() {
    Position purged = objects.post(FIRST, "fill large 100000;put title old").position();
    waitUntilReleased();
    BucketStore bucket = objects.fleet.getBucket();
    List<String> oldKeys = List.copyOf(bucket.listKeys("history/"));
    objects.post(FIRST, "put title new");
    BucketFaults faults = objects.findOwner(FIRST).getBucketFaults();
    faults.appliedThenFailedRate = 1;
    objects.post(FIRST, "erase");
    objects.waitUntil("it is purged", () -> objects.readHead(FIRST).manifest().cut() != null);
    faults.unavailablePrefix = "heads/";
    var kept = new HashMap<>(bucket.copyKeys("history/"));
    oldKeys.forEach(kept::remove);
    bucket.replaceKeys("history/", kept);
    objects.fleet.getWorld().schedule(Duration.ofSeconds(1).toNanos(), faults::clear);

    assertThat(readTitleAt(purged)).startsWith("not_found");
  }

  @Test
  void onDeleteOfAReleasedObjectSendsItsMessagesBeforeTheErasure() {
    objects.post(FIRST, PUT_SECRET + ";put on-delete send second put deleted first");
    waitUntilReleased();

    assertThat(runCommand(new ObjectCommand.RequestDeletion()))
        .isInstanceOf(ObjectCommand.Done.class);

    assertThat(findCopies()).doesNotContain("heads", "history");
    assertThat(objects.get(SECOND, "get").body()).isEqualTo("deleted=first");
    assertThat(runCommand(new ObjectCommand.RequestDeletion()))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  @Test
  void onDeleteCanRefuseUnlessTheDeletionIsForced() {
    objects.post(FIRST, "put on-delete refuse");

    assertThat(runCommand(new ObjectCommand.RequestDeletion()).toString()).contains("no coffee");
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("on-delete=refuse");
    assertThat(runCommand(new ObjectCommand.Delete())).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
  }

  private static ObjectFleet startFleet(Duration idleTimeout) {
    return new ObjectFleet(
        1,
        ActivationConfig.create(idleTimeout, Duration.ofMinutes(1), 1 << 30, 1 << 30),
        ActorConfig.createDefault(),
        ObjectDefinition.fromClass(Document.class, HostEnvironment.EMPTY));
  }

  private String readTitleAt(Position position) {
    return objects.get(FIRST, "read " + position).body();
  }

  private void waitUntilReleased() {
    objects.waitUntil("it is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofSeconds(2));
  }

  private ObjectCommand.Result runCommand(ObjectCommand command) {
    var results = new ArrayList<ObjectCommand.Result>();
    SimulatedNode node = objects.fleet.getReadyNodes().getFirst();
    node.getLoop(FIRST)
        .post(
            0,
            () ->
                node.getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .execute(FIRST, command, results::add));
    objects.waitUntil("the command is answered", () -> !results.isEmpty());
    return results.getFirst();
  }

  /** Returns the bucket prefixes and the kinds of file that hold the secret. */
  private Set<String> findCopies() {
    var copies = new TreeSet<String>();
    BucketStore bucket = objects.fleet.getBucket();
    bucket.listKeys("").stream()
        .filter(key -> containsSecret(bucket.findBody(key)))
        .forEach(key -> copies.add(key.substring(0, key.indexOf('/'))));
    for (SimulatedNode node : objects.fleet.getNodes()) {
      Map.of("journal", node.getDirectory().getJournal(), "image", node.getDirectory().getImages())
          .forEach(
              (kind, volume) -> {
                if (volume.copyFiles().values().stream().anyMatch(ErasureTest::containsSecret)) {
                  copies.add(kind);
                }
              });
    }
    return copies;
  }

  private static boolean containsSecret(byte[] stored) {
    String text = new String(stored, StandardCharsets.ISO_8859_1);
    if (!text.startsWith("TN")) {
      return text.contains(SECRET);
    }
    ByteReader content =
        new Envelope("stored object", text.substring(0, 4), Integer.MAX_VALUE).unwrap("", stored);
    return containsSecret(content.readRaw(content.getRemaining()));
  }
}
