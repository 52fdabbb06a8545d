package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An object that a node has let grow stays usable on nodes of that size. */
class LargeObjectTest {
  private static final long BUDGET_BYTES = 20_000_000;
  private static final long NO_MEMORY_LIMIT = 4L << 30;

  private final List<Integer> receivedSizes = new ArrayList<>();
  private ObjectFleet fleet;

  private final class LargeObject extends ScriptedObject {
    LargeObject(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = ObjectFleet.toText(request.body()).split(" ", 3);
      switch (words[0]) {
        case "delete" -> storage.delete(words[1]);
        case "block" -> {
          storage.put("abandoned", new byte[1]);
          fleet.waitUntil("the turn is abandoned", () -> fleet.getEventCount("turn_abandoned") > 0);
        }
        case "contains" -> {
          return Response.text(200, String.valueOf(storage.containsKey(words[1])));
        }
        case "reply" -> {
          return Response.text(200, "x".repeat(Integer.parseInt(words[1])));
        }
        case "send-sizes" ->
            listSizes(Integer.parseInt(words[1]), Integer.parseInt(words[2]))
                .forEach(size -> context.send(SECOND, new byte[size]));
        default -> {
          return super.onRequest(request);
        }
      }
      return Response.text(200, "");
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      receivedSizes.add(payload.length);
    }
  }

  @Test
  void loadsAFullObjectWhoseDeduplicationStateHasGrown() {
    startFleet(BUDGET_BYTES, NO_MEMORY_LIMIT, 105, FIRST);
    fillWithValuesAndKeys();
    fleet.waitUntil("the object is released", () -> fleet.findResidentOwner(FIRST).isEmpty());

    assertThat(fleet.get(FIRST, "contains 0").body()).isEqualTo("true");
  }

  @Test
  void deletesFromAFullObjectWithAKeyAndFromANewSocket() {
    startFleet(BUDGET_BYTES, NO_MEMORY_LIMIT, 105, FIRST);
    fleet.post(FIRST, "put small 1");
    fillWithValuesAndKeys();

    assertThat(fleet.post(FIRST, "delete small").body()).isEmpty();
    assertThat(fleet.post(FIRST, "put other 1").status()).isNotEqualTo(200);
    assertThat(fleet.get(FIRST, "contains other").body()).isEqualTo("false");
    assertThat(fleet.connect(FIRST, "new").send("clear")).isInstanceOf(ServerFrame.Confirm.class);
  }

  @Test
  void resumesAfterATimeoutWithoutASecondCopyOfTheState() {
    startFleet(BUDGET_BYTES, NO_MEMORY_LIMIT, 90, FIRST);
    fleet.get(FIRST, "contains 0");
    SimulatedNode owner = fleet.findOwner(FIRST);
    // After one slow turn, the next ones run off the loop.
    owner.getLoop().setSlowTurnRate(1);
    fleet.get(FIRST, "contains 0");
    owner.getLoop().setSlowTurnRate(0);

    assertThat(requestOnce("block", null).body()).startsWith("handler_timeout");
    assertThat(fleet.get(FIRST, "contains abandoned").body()).isEqualTo("false");
    assertThat(fleet.get(FIRST, "contains 89").body()).isEqualTo("true");
  }

  /** The last rows have more messages than one batch, which is all that a hibernation keeps. */
  @ParameterizedTest
  @CsvSource({
    "true, false, 1, 10",
    "true, true, 1, 20000",
    "false, false, 1, 10",
    "false, true, 1, 20000",
    "true, false, 5, 600000",
    "true, true, 2, 4000000"
  })
  void deliversBetweenObjectsThatDoNotFitTogether(
      boolean hasMemoryLimit, boolean hasSocket, int messageCount, int messageBytes) {
    startFleet(
        hasMemoryLimit ? 1 << 30 : BUDGET_BYTES,
        hasMemoryLimit ? 6_000_000 : NO_MEMORY_LIMIT,
        70,
        FIRST,
        SECOND);
    for (SimulatedNode node : fleet.fleet.getNodes().subList(1, 3)) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(MemoryPurpose.STATE, budget.getLimitBytes() / 100 * 64);
    }
    fleet.get(FIRST, "contains 0");
    if (hasSocket) {
      fleet.connect(FIRST, "client").waitFor(ServerFrame.Welcome.class);
    }

    assertThat(fleet.post(FIRST, "send-sizes " + messageCount + " " + messageBytes).body())
        .isEmpty();
    fleet.fleet.runUntil(
        "all messages have arrived",
        () -> receivedSizes.size() >= messageCount,
        Duration.ofMinutes(3));
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(receivedSizes).isEqualTo(listSizes(messageCount, messageBytes));
  }

  private static List<Integer> listSizes(int count, int firstSize) {
    return IntStream.range(firstSize, firstSize + count).boxed().toList();
  }

  /** Stores {@code valueCount} values of 100 kB in each object, and then sets the budget. */
  private void startFleet(
      long budgetBytes, long memoryLimitBytes, int valueCount, ObjectId... objectIds) {
    fleet =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofMinutes(1), null, memoryLimitBytes, 0),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", LargeObject::new));
    for (ObjectId objectId : objectIds) {
      String script =
          IntStream.range(0, valueCount)
              .mapToObj(index -> "fill " + index + " 100000")
              .collect(Collectors.joining(";"));
      assertThat(fleet.post(objectId, script).body()).isEmpty();
    }
    fleet.runFor(Duration.ofSeconds(70));
    fleet.fleet.setMemoryBudgetBytes(budgetBytes);
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntilSettled();
  }

  /** Adds values, and then stored answers, until the node refuses each. */
  private void fillWithValuesAndKeys() {
    int count = 0;
    while (requestOnce("fill added-" + count + " 100000", null).status() == 200) {
      count++;
    }
    while (requestOnce("reply 1000", "answer-" + count).status() == 200) {
      count++;
    }
  }

  private Answer requestOnce(String command, String key) {
    List<Answer> answers = fleet.submit(FIRST, "POST", command, key, null);
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
