package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge and a restore of an object whose state fits in its node's memory only once. */
class LargeObjectHistoryTest {
  private static final long MEMORY_BYTES = 64 << 20;

  private final ObjectFleet objects =
      new ObjectFleet(
          1, ActorConfig.createDefault(), ObjectDefinition.of("test", LargeObject::new));

  LargeObjectHistoryTest() {
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.setMemoryBudgetBytes(MEMORY_BYTES);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
  }

  @Test
  void purgeFinishes() {
    Position purged = objects.post(FIRST, "put title secret").position();
    fillObject();
    objects.post(FIRST, "put title kept");

    ObjectCommand.Result result =
        objects.executeCommand(
            FIRST, new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));

    assertThat(result).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.readHead(FIRST).manifest().getStart().sequence())
        .isGreaterThan(purged.sequence());
    objects.runFor(Duration.ofMinutes(1));
    assertThat(readSmallKeys()).isEqualTo("title=kept");
    assertThat(objects.getEventCount("history_purged")).isEqualTo(1);
  }

  @Test
  void restoreSucceeds() {
    fillObject();
    Position good = objects.post(FIRST, "put title good").position();
    objects.post(FIRST, "put title mistake;put other mistake");

    ObjectCommand.Result result =
        objects.executeCommand(FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(good)));

    assertThat(result).isInstanceOf(ObjectCommand.Done.class);
    assertThat(readSmallKeys()).isEqualTo("title=good");
  }

  @Test
  void restoreKeepsTheDeduplicationState() {
    fillObject();
    Position good = objects.post(FIRST, "put title good").position();
    var answers = objects.submit(FIRST, "POST", "put title mistake", "request-key", null);
    objects.waitUntil("the request is answered", () -> !answers.isEmpty());

    objects.executeCommand(FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(good)));
    objects.runFor(Duration.ofSeconds(5));
    var repeats = objects.submit(FIRST, "POST", "put title mistake", "request-key", null);
    objects.waitUntil("the repeat is answered", () -> !repeats.isEmpty());

    assertThat(objects.getEventCount("state_dropped_for_history")).isEqualTo(1);
    assertThat(readSmallKeys()).isEqualTo("title=good");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreSurvivesEvictionDuringItsRead(boolean hasUndeliveredMessage) {
    fillObject();
    Position good = objects.post(FIRST, "put title good").position();
    objects.post(FIRST, "put title mistake;put other mistake");
    if (hasUndeliveredMessage) {
      objects.post(FIRST, "send second throw");
    }
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(FIRST);
    var command = new ObjectCommand.Restore(new HistoryPoint.AtPosition(good));
    var results = new ArrayList<ObjectCommand.Result>();

    owner.getBucketFaults().unavailablePrefix = HistoryKeys.BLOB_PREFIX;
    owner
        .getLoop(FIRST)
        .runTask(
            () ->
                owner
                    .getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .execute(FIRST, command, results::add));
    objects.runFor(Duration.ofMillis(100));
    requestEviction(owner);
    objects.runFor(Duration.ofSeconds(3));
    owner.getBucketFaults().clear();
    objects.waitUntil("the command has ended", () -> !results.isEmpty());

    assertThat(results).singleElement().isInstanceOf(ObjectCommand.Done.class);
    assertThat(readSmallKeys()).isEqualTo("title=good");
  }

  @Test
  void restoresHibernatingObject() {
    assertThat(restoreAfterHibernation("put title mistake;put other mistake"))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(readSmallKeys()).isEqualTo("title=good");
  }

  @Test
  void refusesToRestoreHibernatingObjectThatHasDeletedItself() {
    assertThat(restoreAfterHibernation("delete-object").toString()).contains("has deleted itself");
  }

  private ObjectCommand.Result restoreAfterHibernation(String lastScript) {
    fillObject();
    Position good = objects.post(FIRST, "put title good").position();
    objects.post(FIRST, "send second throw;" + lastScript);
    objects.runFor(Duration.ofSeconds(5));
    requestEviction(objects.findOwner(FIRST));
    objects.waitUntil(
        "the object hibernates", () -> objects.getEventCount("object_hibernated") > 0);

    return objects.executeCommand(
        FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(good)));
  }

  private static void requestEviction(SimulatedNode node) {
    MemoryBudget budget = node.getCore().getContext().memory().getBudget();
    budget.requestEviction(budget.getMaxStateBytes());
  }

  private void fillObject() {
    for (int index = 0; index < 100; index++) {
      assertThat(
              objects
                  .post(FIRST, "fill large%d %d".formatted(index, MEMORY_BYTES * 42 / 10_000))
                  .status())
          .isEqualTo(200);
      objects.runFor(Duration.ofMillis(200));
    }
  }

  private String readSmallKeys() {
    return objects.get(FIRST, "get-small").body();
  }

  private static final class LargeObject extends ScriptedObject {
    LargeObject(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      if (!ObjectFleet.toText(request.body()).equals("get-small")) {
        return super.onRequest(request);
      }
      return Response.text(
          200,
          "title="
              + storage.get("title", Codec.STRING).orElse("")
              + storage.get("other", Codec.STRING).orElse("")
              + (storage.get("large99").isPresent() ? "" : " without large99"));
    }
  }
}
