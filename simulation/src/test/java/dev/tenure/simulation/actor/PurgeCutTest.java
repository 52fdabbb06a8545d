package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Write;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Where a purge of a part of the history ends. */
class PurgeCutTest {
  private static final int KEY_COUNT = 4;

  private static final class Replaying extends ScriptedObject {
    Replaying(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = toText(request.body()).split(" ", 2);
      return switch (words[0]) {
        case "copy" -> context.copyFrom(FIRST).respondWith(_ -> Response.noContent());
        case "count-changes" -> addChangedKeys(Long.parseLong(words[1]), new HashSet<>(), 0);
        case "list-changes" -> addChangedKeys(Long.parseLong(words[1]), new ArrayList<>(), 0);
        case "count-keys" ->
            context
                .getHistory()
                .readStateAtSequence(Long.parseLong(words[1]))
                .respondWith(state -> Response.text(200, "" + state.storage().getKeyCount()));
        case "replay" -> {
          long sequence = Long.parseLong(words[1]);
          yield context
              .getHistory()
              .readStateAtSequence(sequence)
              .respondWith(
                  state ->
                      addChangedKeys(sequence, new HashSet<>(), state.storage().getKeyCount()));
        }
        default -> super.onRequest(request);
      };
    }

    /** A set ignores a key that is listed again where another replay has started. */
    private Response addChangedKeys(
        long afterSequence, Collection<String> keys, long initialCount) {
      return context
          .getHistory()
          .readWrites(afterSequence, 1)
          .respondWith(
              page -> {
                if (page.isEmpty()) {
                  return Response.text(200, "" + (initialCount + keys.size()));
                }
                page.getFirst().changes().forEach(change -> keys.add(((Write.Put) change).key()));
                return addChangedKeys(page.getFirst().position().sequence(), keys, initialCount);
              });
    }
  }

  @Test
  void replaysAWholeCopyAfterAPurgeInsideIt() {
    ObjectFleet objects = copyLargeKeys();
    for (int sequence = 0; sequence <= KEY_COUNT; sequence++) {
      assertThat(objects.get(SECOND, "replay " + sequence).body()).isEqualTo("" + KEY_COUNT);
    }

    objects.restartOwner(SECOND);

    var purge = new ObjectCommand.Purge(new HistoryPoint.AtSequence(2));
    assertThat(objects.executeCommand(SECOND, purge)).isInstanceOf(ObjectCommand.Done.class);

    long startSequence = objects.readHead(SECOND).manifest().getStart().sequence();
    assertThat(objects.get(SECOND, "replay " + startSequence).body())
        .as("the keys of the replay after the purge")
        .isEqualTo("" + KEY_COUNT);
    objects.restartOwner(SECOND);
    assertThat(objects.get(SECOND, "count-changes " + startSequence).body())
        .as("the keys of a replay whose state an earlier owner has read")
        .isEqualTo("" + KEY_COUNT);
  }

  @Test
  void replaysEachKeyOfACopyOnceAfterAPurgeInsideIt() {
    ObjectFleet objects = copyLargeKeys();
    assertThat(objects.get(SECOND, "count-keys 0").body()).isEqualTo("0");
    assertThat(objects.get(SECOND, "list-changes 0").body()).isEqualTo("" + KEY_COUNT);

    var purge = new ObjectCommand.Purge(new HistoryPoint.AtSequence(2));
    assertThat(objects.executeCommand(SECOND, purge)).isInstanceOf(ObjectCommand.Done.class);

    long startSequence = objects.readHead(SECOND).manifest().getStart().sequence();
    int keyCount = Integer.parseInt(objects.get(SECOND, "count-keys " + startSequence).body());
    assertThat(objects.get(SECOND, "list-changes " + startSequence).body())
        .isEqualTo("" + (KEY_COUNT - keyCount));
  }

  private static ObjectFleet copyLargeKeys() {
    ObjectFleet objects = ObjectFleet.start(Replaying::new);
    for (int index = 0; index < KEY_COUNT; index++) {
      objects.post(FIRST, "fill large-" + index + " 1100000");
    }
    objects.post(SECOND, "copy");
    return objects;
  }

  @Test
  void replaysFromInsideACopyAfterAChangeOfOwnerAndAnotherReader() {
    ObjectFleet objects = copyLargeKeys();
    assertThat(objects.get(SECOND, "count-keys 2").body()).isEqualTo("0");

    objects.restartOwner(SECOND);
    objects.get(SECOND, "count-changes 0");

    assertThat(objects.get(SECOND, "count-changes 2").body()).isEqualTo("" + KEY_COUNT);
  }

  @Test
  void erasesAnAnswerBeforeAnExpiredTimeAndKeepsALaterSalvagedFirstWrite() {
    var objects =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofSeconds(20), Duration.ofSeconds(30), 4L << 30, 0),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    objects.request(FIRST, "POST", "put a secret;get", "key", null);
    objects.runFor(Duration.ofSeconds(1));
    long purgeMillis = objects.world.getWallMillis();
    objects.runFor(Duration.ofSeconds(1));
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofMinutes(1));
    BucketStore bucket = objects.fleet.getBucket();
    // Without its head, witness and blobs, the name equals a new one.
    var lostKeys = new TreeMap<String, Map<String, byte[]>>();
    for (String prefix : new String[] {HistoryKeys.HEAD_PREFIX, "witnesses/", "history/"}) {
      lostKeys.put(prefix, bucket.copyKeys(prefix));
      bucket.replaceKeys(prefix, Map.of());
    }
    assertThat(objects.post(FIRST, "put later 1").position().sequence()).isOne();
    lostKeys.descendingMap().forEach(bucket::replaceKeys);
    for (int index = 0; index < 4; index++) {
      objects.runFor(Duration.ofMinutes(1));
      objects.post(FIRST, "fill b 2000000;put b 3");
    }
    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.readHead(FIRST).manifest().getStart().sequence()).isGreaterThan(2);

    var purge = new ObjectCommand.Purge(new HistoryPoint.AtTime(purgeMillis));
    assertThat(objects.executeCommand(FIRST, purge)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.request(FIRST, "POST", "put a secret;get", "key", null).body())
        .as("the answer to the repeat")
        .doesNotContain("secret");
    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=3 later=1");
  }
}
