package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tenure.api.Codec;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances with waiting continuations, on nodes whose budget is used up. */
class AllowanceTest {
  private static final String LARGE_TEXT = "x".repeat(4_000_000);
  private static final String LARGE_WRITE = "fill a 8000000;put a done";
  private static final int REPLY_BYTES = 4_000_000;

  private final ObjectFleet fleet = ObjectFleet.start(Caller::new);
  private final MemoryBudget ownerBudget =
      fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
  private final List<MemoryBudget> budgets =
      fleet.fleet.getNodes().stream()
          .map(node -> node.getCore().getContext().memory().getBudget())
          .toList();
  private ObjectId neighbor;
  private long peakWriteBytes;
  private int callerInstanceCount;
  private int earlierWaiterCount;
  private Duration reserveHoldTime = Duration.ZERO;
  private Consumer<Caller> blockedAction = Caller::writeLargeValue;

  private final class Caller extends ScriptedObject {
    Caller(ObjectContext context) {
      super(context);
      callerInstanceCount += context.getId().equals(FIRST) ? 1 : 0;
    }

    @Override
    public Response onRequest(Request request) {
      switch (toText(request.body())) {
        case "poll" -> pollTarget();
        case "write-behind-replies" -> {
          callTarget(this::writeBehindReplies);
          for (long sum = 0; sum < 2 * ownerBudget.getAllowanceBytes(); sum += REPLY_BYTES) {
            context.call(SECOND, toBytes("reply")).whenDone(_ -> {}, _ -> {});
          }
        }
        case "write-later" -> callTarget(this::writeLargeValue);
        case "block-and-write" -> {
          fleet.runFor(Duration.ofMillis(200));
          ownerBudget.addBytes(MemoryPurpose.ALLOWANCE, ownerBudget.getAllowanceBytes());
          releaseAllowanceLater();
          for (int index = 0; index < earlierWaiterCount; index++) {
            var _ =
                ownerBudget.reserveLater(
                    MemoryPurpose.ALLOWANCE,
                    ownerBudget.getAllowanceBytes(),
                    _ -> releaseAllowanceLater());
          }
          blockedAction.accept(this);
        }
        case "block" -> {
          boolean hadAllowance = ownerBudget.getUsedBytes(MemoryPurpose.ALLOWANCE) > 0;
          fleet.runFor(Duration.ofMillis(200));
          return Response.text(
              200, hadAllowance + " " + ownerBudget.getUsedBytes(MemoryPurpose.ALLOWANCE));
        }
        default -> {
          return super.onRequest(request);
        }
      }
      return Response.noContent();
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] payload) {
      return toText(payload).equals("reply")
          ? new byte[REPLY_BYTES]
          : super.onCall(caller, payload);
    }

    /** Replies arrive while it blocks. The node then fills, and a neighbor takes the allowance. */
    private void writeBehindReplies() {
      fleet.runFor(Duration.ofSeconds(3));
      addHandlerBytes(ownerBudget.getLimitBytes());
      fleet.submit(neighbor, "GET", "get", null, null);
      fleet.runFor(Duration.ofSeconds(1));
      writeLargeValue();
    }

    private void releaseAllowanceLater() {
      fleet.world.schedule(
          reserveHoldTime.toNanos(),
          () -> ownerBudget.addBytes(MemoryPurpose.ALLOWANCE, -ownerBudget.getAllowanceBytes()));
    }

    private void writeLargeValue() {
      runScript(toBytes(LARGE_WRITE), null);
      for (MemoryBudget budget : budgets) {
        peakWriteBytes = Math.max(peakWriteBytes, budget.getUsedBytes(MemoryPurpose.WRITE));
      }
    }

    private void passValue(String method, byte[] value) {
      switch (method) {
        case "put" -> context.getStorage().put("a", value);
        case "put-text" -> context.getStorage().put("a", LARGE_TEXT, Codec.STRING);
        case "socket-text" -> context.getConnections().iterator().next().sendText(LARGE_TEXT);
        case "append" -> context.getStorage().append("a", value);
        case "append-text" -> context.getStorage().append("a", Codec.STRING.encode(LARGE_TEXT));
        case "broadcast" -> context.broadcast(value);
        case "send" -> context.send(new ObjectId("test", "receiver"), value);
        case "call" -> context.call(SECOND, value).whenDone(_ -> {}, _ -> {});
        case "socket" -> context.getConnections().iterator().next().send(value);
        default -> throw new IllegalArgumentException(method);
      }
    }

    private void pollTarget() {
      callTarget(this::pollTarget);
    }

    private void callTarget(Runnable continuation) {
      context.call(SECOND, toBytes("get")).whenDone(_ -> continuation.run(), _ -> {});
    }
  }

  @Test
  void runsABurstOfWritingContinuationsWithinOneAllowance() {
    List<ObjectId> ids =
        IntStream.range(0, 18).mapToObj(index -> new ObjectId("test", "" + index)).toList();
    addHandlerBytes(ownerBudget.getLimitBytes());

    ids.forEach(id -> fleet.submit(id, "POST", "write-later", null, null));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(ids).map(id -> fleet.get(id, "get").body()).containsOnly("a=done");
    assertThat(peakWriteBytes).isLessThanOrEqualTo(ownerBudget.getAllowanceBytes());
    assertThat(budgets).allMatch(budget -> budget.getUsedBytes(MemoryPurpose.ALLOWANCE) == 0);
  }

  @ParameterizedTest
  @CsvSource({"GET, get", "POST, " + LARGE_WRITE})
  void keepsTheInstanceThroughALargeHandlerBesideAContinuation(String method, String script) {
    fleet.post(FIRST, "fill a 8000000;count-in-field");
    fleet.post(FIRST, "poll");
    addHandlerBytes(ownerBudget.getLimitBytes());

    var answers = fleet.submit(FIRST, method, script, null, null);
    fleet.runFor(Duration.ofMillis(300));
    addHandlerBytes(-ownerBudget.getLimitBytes());
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().status()).isEqualTo(200);
    assertThat(fleet.post(FIRST, "count-in-field").body()).isEqualTo("2");
  }

  @Test
  void waitsForTheReserveOnlyWithAContinuationAndUntilTheTimeout() {
    fleet.post(FIRST, "write-later");
    fleet.runFor(Duration.ofSeconds(1));
    addHandlerBytes(ownerBudget.getLimitBytes());
    ownerBudget.addBytes(MemoryPurpose.ALLOWANCE, ownerBudget.getAllowanceBytes());
    fleet.post(FIRST, "put a 1");
    assertThat(fleet.getEventCount("handler_waited_for_memory")).isZero();
    fleet.post(FIRST, "poll");

    var answers = fleet.submit(FIRST, "GET", "get", null, null);
    fleet.runFor(Duration.ofSeconds(9));
    assertThat(answers).isEmpty();
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(answers).extracting(ObjectFleet.Answer::body).containsExactly("a=1");
  }

  @Test
  void takesTheAllowanceFromABlockedHandler() {
    fleet.post(FIRST, "poll");
    fleet.findOwner(FIRST).getLoop().setSlowTurnRate(1);

    assertThat(fleet.post(FIRST, "block").body()).isEqualTo("true 0");
  }

  /** Another turn takes the reserve while the handler blocks. A new instance counts from 1. */
  @ParameterizedTest
  @CsvSource({"9900, 2", "10100, 1"})
  void waitsOnItsThreadForTheAllowanceThatABlockedHandlerHasLost(long holdMillis, String count) {
    assertThat(countAfterBlockedWrite(Duration.ofMillis(holdMillis))).isEqualTo(count);
    assertThat(fleet.getEventCount("handler_timed_out")).isZero();
    assertThat(fleet.getEventCount("continuation_dropped")).isEqualTo(count.equals("1") ? 1 : 0);
  }

  @Test
  void waitsBeyondTheTimeoutsWhileEarlierWaitersGetTheAllowance() {
    earlierWaiterCount = 9;

    assertThat(countAfterBlockedWrite(Duration.ofSeconds(6))).isEqualTo("2");
    assertThat(fleet.getEventCount("handler_timed_out")).isZero();
  }

  @Test
  void leavesTheQueueForTheAllowanceWhenItsNodeShutsDown() {
    earlierWaiterCount = 9;
    var stoppedWithin30Seconds = new AtomicBoolean();
    var isStopped = new AtomicBoolean();
    blockedAction =
        caller -> {
          var owner = fleet.findOwner(FIRST);
          fleet.world.schedule(0, () -> owner.shutDown(() -> isStopped.set(true)));
          fleet.world.schedule(
              Duration.ofSeconds(30).toNanos(), () -> stoppedWithin30Seconds.set(isStopped.get()));
          caller.writeLargeValue();
        };

    countAfterBlockedWrite(Duration.ofSeconds(6));

    assertThat(stoppedWithin30Seconds).isTrue();
  }

  @Test
  @ExpectedFailure(message = "with the continuation] expected: \"2\" but was: \"1\"")
  void keepsTheContinuationsOfAHandlerThatWaitsOver10SecondsForItsAllowance() {
    assertThat(countAfterBlockedWrite(Duration.ofSeconds(12)))
        .as("the count of the instance with the continuation")
        .isEqualTo("2");
  }

  /** Any number of handlers can wait, so their copies would fill the heap. */
  @ParameterizedTest
  @ValueSource(
      strings = {"put", "put-text", "append", "broadcast", "send", "call", "socket", "socket-text"})
  void copiesAnArgumentOnlyAfterTheWaitForTheAllowance(String method) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var value = new byte[LARGE_TEXT.length()];
    var allocatedBytes = new ArrayList<Long>();
    fleet.connect(FIRST, "client");
    blockedAction =
        caller -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          // The simulation runs this on the same thread, during the wait.
          fleet.world.schedule(
              0, () -> allocatedBytes.add(threads.getCurrentThreadAllocatedBytes() - startBytes));
          caller.passValue(method, value);
        };

    assertThat(countAfterBlockedWrite(Duration.ofSeconds(1))).isEqualTo("2");

    assertThat(allocatedBytes.getFirst())
        .as(KNOWN_BOUND)
        .isLessThan(value.length * 5L / 4)
        .as("bytes held during the wait")
        .isLessThan(value.length);
  }

  @Test
  @ExpectedFailure(message = "bytes held during the wait")
  void encodesTextOnlyAfterTheWaitForTheAllowance() {
    copiesAnArgumentOnlyAfterTheWaitForTheAllowance("append-text");
  }

  /** Only the turns that follow the waiting handler can free those replies. */
  @Test
  void releasesAnAllowanceWithoutWaitingForEarlierRepliesToAHandlerThatNeedsIt() {
    neighbor =
        IntStream.range(0, 30)
            .mapToObj(index -> new ObjectId("test", "" + index))
            .filter(id -> fleet.findOwner(id).equals(fleet.findOwner(FIRST)))
            .findFirst()
            .orElseThrow();
    fleet.post(neighbor, "fill a " + REPLY_BYTES);
    fleet.post(neighbor, "poll");
    fleet.findOwner(FIRST).getLoop().setSlowTurnRate(1);

    fleet.submit(FIRST, "POST", "write-behind-replies", null, null);
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(fleet.getEventCount("continuation_dropped")).isZero();
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=done");
    assertThat(fleet.getEventCount("handler_timed_out")).isZero();
    assertThat(ownerBudget.getUsedBytes(MemoryPurpose.REPLY)).isLessThan(REPLY_BYTES);
  }

  @Test
  void activatesANewInstanceInPlaceOfADroppedContinuation() {
    fleet.post(FIRST, "poll");
    ownerBudget.addBytes(MemoryPurpose.STATE, ownerBudget.getCapacityBytes(MemoryPurpose.STATE));

    fleet.submit(FIRST, "POST", LARGE_WRITE, null, null);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(fleet.getEventCount("continuation_dropped")).isOne();
    assertThat(callerInstanceCount).isEqualTo(2);
  }

  private String countAfterBlockedWrite(Duration holdTime) {
    reserveHoldTime = holdTime;
    fleet.post(FIRST, "count-in-field");
    fleet.post(FIRST, "poll");
    SimulatedProcess loop = fleet.findOwner(FIRST).getLoop();
    loop.setSlowTurnRate(1);
    addHandlerBytes(ownerBudget.getLimitBytes());

    fleet.submit(FIRST, "POST", "block-and-write", null, null);
    fleet.runFor(holdTime.multipliedBy(earlierWaiterCount).plusSeconds(15));
    addHandlerBytes(-ownerBudget.getLimitBytes());
    loop.setSlowTurnRate(0);
    return fleet.post(FIRST, "count-in-field").body();
  }

  @Test
  void discardsTheInstanceButKeepsItsWritesIfTheStateCannotGrow() {
    fleet.post(FIRST, "put a 1;count-in-field");
    fleet.post(FIRST, "poll");
    ownerBudget.addBytes(MemoryPurpose.STATE, ownerBudget.getCapacityBytes(MemoryPurpose.STATE));

    var answers = fleet.submit(FIRST, "POST", LARGE_WRITE, null, null);
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().body()).startsWith("overloaded");
    assertThat(fleet.get(FIRST, "count-in-field").body()).isEqualTo("1");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  private void addHandlerBytes(long difference) {
    budgets.forEach(budget -> budget.addBytes(MemoryPurpose.HANDLER, difference));
  }
}
