package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The continuation of a GET needs memory that other handlers hold. */
class ReadShortageTest {
  private static final int LARGE_BYTES = 1_000_000;

  private final ObjectFleet fleet = ObjectFleet.start(Reader::new);
  private final MemoryBudget budget =
      fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
  private final Reservation filled = new Reservation(budget, MemoryPurpose.HANDLER);
  private long filledBytes = budget.getCapacityBytes(MemoryPurpose.HANDLER);
  private long broadcastCount = 1;

  private final class Reader extends ScriptedObject {
    private boolean isRefreshing;

    Reader(ObjectContext context) {
      super(context);
    }

    private void sendBroadcasts() {
      for (int index = 0; index < broadcastCount; index++) {
        context.broadcastToTag("nobody", new byte[LARGE_BYTES]);
      }
    }

    private void pollTarget() {
      context.call(SECOND, toBytes("get")).whenDone(_ -> pollTarget(), _ -> pollTarget());
    }

    @Override
    public Response onRequest(Request request) {
      return switch (toText(request.body())) {
        case "respond" -> {
          fillPool();
          yield context
              .call(SECOND, toBytes("get"))
              .respondWith(_ -> Response.bytes(200, new byte[LARGE_BYTES]));
        }
        case "count" -> {
          fillPool();
          var count = new AtomicInteger();
          context
              .call(SECOND, toBytes("get"))
              .whenDone(
                  _ -> {
                    sendBroadcasts();
                    count.incrementAndGet();
                  },
                  _ -> {});
          yield context
              .call(SECOND, toBytes("get"))
              .respondWith(
                  _ ->
                      context
                          .call(SECOND, toBytes("get"))
                          .respondWith(_ -> Response.text(200, count.toString())));
        }
        case "refresh" -> {
          fillPool();
          isRefreshing = true;
          context.call(SECOND, toBytes("get")).whenDone(_ -> sendBroadcasts(), _ -> {});
          context
              .call(SECOND, toBytes("get"))
              .whenDone(_ -> isRefreshing = false, _ -> isRefreshing = false);
          yield Response.noContent();
        }
        case "refresh-and-allocate" -> {
          if (!isRefreshing) {
            context
                .call(SECOND, toBytes("get"))
                .whenDone(_ -> isRefreshing = false, _ -> isRefreshing = false);
            isRefreshing = true;
          }
          yield Response.bytes(200, storage.get("large").orElseThrow());
        }
        case "flag-and-allocate" -> {
          boolean wasRefreshing = isRefreshing;
          isRefreshing = true;
          sendBroadcasts();
          isRefreshing = wasRefreshing;
          yield Response.text(200, "done");
        }
        case "store-large" -> {
          storage.put("large", new byte[LARGE_BYTES]);
          yield Response.noContent();
        }
        case "poll" -> {
          pollTarget();
          yield Response.noContent();
        }
        case "is-refreshing" -> Response.text(200, Boolean.toString(isRefreshing));
        default -> super.onRequest(request);
      };
    }
  }

  @Test
  void restartedReadUsesTheMemoryThatItHasWaitedFor() {
    var answers = fleet.submit(FIRST, "GET", "respond", null, null);

    for (int count = 0; count < 3; count++) {
      fleet.runFor(Duration.ofSeconds(1));
      fleet.findOwner(FIRST).getLoop().runTask(filled::release);
    }

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
  }

  @Test
  void continuationOfAReadExceedsItsPoolAndKeepsTheInstance() {
    fleet.post(FIRST, "count-in-field");

    assertThat(submitCountAndWait().body()).isEqualTo("1");
    assertThat(fleet.post(FIRST, "count-in-field").body()).isEqualTo("2");
  }

  @Test
  void droppedContinuationFailsItsRead() {
    exceedBudgetAndAllowance();

    assertThat(submitCountAndWait().status()).isEqualTo(503);
  }

  @Test
  void keepsTheInstanceOfAReadOnANodeThatIsOverItsBudget() {
    fleet.post(FIRST, "count-in-field");
    filledBytes = budget.getLimitBytes();

    submitCountAndWait();
    fleet.findOwner(FIRST).getLoop().runTask(filled::release);

    assertThat(fleet.post(FIRST, "count-in-field").body())
        .as("the count in the instance")
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldDoesNotOutliveADroppedContinuation(boolean isBudgetExhausted) {
    if (isBudgetExhausted) {
      exceedBudgetAndAllowance();
    }

    assertThat(fleet.request(FIRST, "GET", "refresh", null, null).status()).isEqualTo(204);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.findOwner(FIRST).getLoop().runTask(filled::release);

    assertThat(fleet.request(FIRST, "GET", "is-refreshing", null, null).body()).isEqualTo("false");
  }

  @Test
  void fieldDoesNotOutliveTheContinuationOfARolledBackRead() {
    checkFieldAfterShortage("refresh-and-allocate");
  }

  @Test
  void fieldDoesNotOutliveARolledBackReadWithoutAContinuation() {
    checkFieldAfterShortage("flag-and-allocate");
  }

  @Test
  void readBesideAContinuationWaitsWhileOutputHoldsTheBudget() {
    fleet.post(FIRST, "poll");
    var output = new Reservation(budget, MemoryPurpose.OUTPUT);
    output.resizeTo(budget.getLimitBytes());
    assertThat(fleet.get(FIRST, "flag-and-allocate").body())
        .as("the read that takes the reserve")
        .isEqualTo("done");

    var answers = fleet.submit(FIRST, "GET", "flag-and-allocate", null, null);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(answers).isEmpty();
    fleet.findOwner(FIRST).getLoop().runTask(output::release);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
  }

  private void checkFieldAfterShortage(String command) {
    fleet.post(FIRST, "store-large");
    fleet.findOwner(FIRST).getLoop().runTask(this::fillPool);

    var answers = fleet.submit(FIRST, "GET", command, null, null);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.findOwner(FIRST).getLoop().runTask(filled::release);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
    assertThat(fleet.request(FIRST, "GET", "is-refreshing", null, null).body())
        .as("the field after the shortage")
        .isEqualTo("false");
  }

  private ObjectFleet.Answer submitCountAndWait() {
    var answers = fleet.submit(FIRST, "GET", "count", null, null);
    fleet.waitUntil("the read is answered", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void exceedBudgetAndAllowance() {
    filledBytes = budget.getLimitBytes();
    broadcastCount = budget.getAllowanceBytes() / LARGE_BYTES + 1;
  }

  private void fillPool() {
    filled.resizeTo(filledBytes);
  }
}
