package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Pending;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continuations whose node is over its budget, and has no memory for a copy of their input. */
class ContinuationInputTest {
  private static final int INPUT_BYTES = 70_000;
  private static final int CALL_COUNT = 340;

  private final List<String> outcomes = new ArrayList<>();
  private final ObjectFleet fleet = ObjectFleet.start(Caller::new);
  private final MemoryBudget budget;
  private final Reservation filled;
  private Consumer<ObjectContext> operation = _ -> {};

  private final class Caller extends ScriptedObject {
    Caller(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      if (ObjectFleet.toText(request.body()).equals("count-replies")) {
        return countReplies(new ArrayList<>());
      }
      if (!ObjectFleet.toText(request.body()).equals("start")) {
        return super.onRequest(request);
      }
      operation.accept(context);
      return Response.noContent();
    }

    private Response countReplies(List<byte[]> replies) {
      return context
          .call(SECOND, new byte[0])
          .respondWith(
              reply -> {
                recordReply(reply);
                replies.add(reply);
                return replies.size() < 2
                    ? countReplies(replies)
                    : Response.text(200, replies.size() + " ".repeat(INPUT_BYTES));
              });
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] payload) {
      return new byte[INPUT_BYTES];
    }
  }

  ContinuationInputTest() {
    fleet.post(FIRST, "fill a " + INPUT_BYTES);
    budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    filled = new Reservation(budget, MemoryPurpose.HANDLER);
    // The simulated heap never fills, so another handler has to hold the overcommit.
    assertThat(budget.tryStartOvercommit()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void runsEveryContinuationOfABurstOfReplies(String method) {
    startOperation(
        method,
        context -> {
          for (int index = 0; index < CALL_COUNT; index++) {
            context.call(SECOND, new byte[0]).whenDone(this::recordReply, this::recordFailure);
          }
        });
    fleet.runFor(Duration.ofSeconds(15));

    assertThat(outcomes).hasSize(CALL_COUNT).containsOnly("0");
  }

  @Test
  void doesNotRunAContinuationOfAReadAgain() {
    startOperation(
        "GET",
        context -> {
          for (int index = 0; index < 2; index++) {
            context
                .call(SECOND, new byte[0])
                .whenDone(
                    reply -> {
                      recordReply(reply);
                      if (outcomes.size() > 1) {
                        context.broadcastToTag("nobody", reply);
                      }
                    },
                    this::recordFailure);
          }
        });
    fleet.runFor(Duration.ofSeconds(3));
    releaseMemory();

    assertThat(outcomes).containsExactly("0", "0");
  }

  @Test
  void startsAReadAgainWhoseResponderHadNoMemory() {
    fleet.post(FIRST, "count-in-field");
    var answers = fleet.submit(FIRST, "GET", "count-replies", null, null);
    fleet.waitUntil(
        "the continuation waits", () -> fleet.getEventCount("handler_waited_for_memory") > 0);

    releaseMemory();

    assertThat(answers).singleElement().matches(answer -> answer.body().trim().equals("2"));
    assertThat(fleet.post(FIRST, "count-in-field").body()).as("the same instance").isEqualTo("2");
  }

  @Test
  void keepsAnObjectWhoseContinuationWaitsForTheCopyOfAHistoryPage() {
    startHistoryRead();
    fleet.runFor(Duration.ofSeconds(3));
    budget.requestEviction(budget.getLimitBytes());
    fleet.runFor(Duration.ofSeconds(6));
    releaseMemory();

    assertThat(outcomes).containsExactly("page", "page");
  }

  @Test
  void runsTheFailureContinuationAfterTheWaitForMemoryTimesOut() {
    startHistoryRead();
    fleet.runFor(Duration.ofSeconds(12));

    assertThat(outcomes).containsExactly("page", "overloaded");
  }

  @Test
  void runsTheFailureContinuationOfACopyAfterTheWaitForMemoryTimesOut() {
    fleet.post(SECOND, "fill a " + INPUT_BYTES);
    fleet.post(FIRST, "clear");
    var writes = new Reservation(budget, MemoryPurpose.WRITE);
    writes.resizeTo(budget.getCapacityBytes(MemoryPurpose.WRITE));

    startOperation(
        "POST",
        context ->
            context.copyFrom(SECOND).whenDone(_ -> outcomes.add("copied"), this::recordFailure));
    fleet.waitUntil("the copy waits", () -> fleet.getEventCount("handler_waited_for_memory") > 0);
    fleet.runFor(Duration.ofSeconds(12));

    assertThat(outcomes).containsExactly("overloaded");
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
  }

  private void startHistoryRead() {
    startOperation(
        "POST",
        context -> {
          for (int index = 0; index < 2; index++) {
            context
                .getHistory()
                .readWrites(0, 10)
                .whenDone(_ -> recordResult("page"), this::recordFailure);
          }
        });
    fleet.waitUntil(
        "the continuation waits", () -> fleet.getEventCount("handler_waited_for_memory") > 0);
  }

  private void startOperation(String method, Consumer<ObjectContext> started) {
    operation = started;
    fleet.submit(FIRST, method, "start", null, null);
  }

  private void recordReply(byte[] reply) {
    recordResult(Byte.toString(reply[0]));
  }

  /** The first result starts the shortage. */
  private void recordResult(String result) {
    if (outcomes.isEmpty()) {
      filled.resizeTo(budget.getLimitBytes());
    }
    outcomes.add(result);
  }

  private void recordFailure(Pending.Failure failure) {
    outcomes.add(failure.code());
  }

  private void releaseMemory() {
    fleet.findOwner(FIRST).getLoop().runTask(filled::release);
    fleet.runFor(Duration.ofSeconds(1));
  }
}
