package dev.tenure.core.session.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Principal;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InvocationRoutingTest {
  private record Result(InvocationResult.Final outcome, String ownerName) {
    /** Returns the error as "CODE OUTCOME". */
    String describeError() {
      HostError error = ((InvocationResult.Failed) outcome).error();
      return error.code() + " " + error.outcome().getWireName();
    }
  }

  private final FakeFleet fleet = new FakeFleet(1, RoutingConfig.createDefault());
  private final FakeObject object = fleet.object;
  private final FakeNode gateway = fleet.nodes.getFirst();

  private CompletableFuture<Result> submitRequest(String method, String idempotencyKey) {
    var result = new CompletableFuture<Result>();
    gateway.router.submitRequest(
        FakeFleet.OBJECT_ID,
        null,
        new Invocation.Http(
            Principal.ANONYMOUS, method, "", "", List.of(), new byte[1], idempotencyKey, null),
        (outcome, ownerName) ->
            assertThat(result.complete(new Result(outcome, ownerName))).isTrue());
    return result;
  }

  private Result waitForResult(CompletableFuture<Result> result) {
    fleet.runUntil(result::isDone);
    return result.join();
  }

  private CompletableFuture<Result> submitUnansweredRequest(String method, String idempotencyKey) {
    object.isAnswering = false;
    var result = submitRequest(method, idempotencyKey);
    fleet.runUntil(() -> !object.invocations.isEmpty());
    object.isAnswering = true;
    return result;
  }

  @Test
  void keepsLargeRequestsAndTheirLinkCopiesWithinThePoolOfInput() {
    var small = new FakeFleet(1, RoutingConfig.createDefault(), 100_000_000);
    FakeNode node = small.nodes.getFirst();
    var usedBytes = new LongSummaryStatistics();
    int requestCount = 30;

    List<InvocationResult.Final> outcomes = submitLargeRequests(node, requestCount);
    small.runUntil(
        () -> {
          usedBytes.accept(node.budget.getUsedBytes(MemoryPurpose.REQUEST));
          return outcomes.size() == requestCount;
        });
    small.runUntil(small::isIdle);

    // The last request is admitted before its copy is counted.
    assertThat(usedBytes.getMax())
        .isLessThan(node.budget.getCapacityBytes(MemoryPurpose.REQUEST) + 2_000_000);
    assertThat(outcomes)
        .filteredOn(InvocationResult.Answered.class::isInstance)
        .hasSizeGreaterThan(10);
    assertThat(node.budget.getUsedBytes(MemoryPurpose.REQUEST)).isLessThan(200_000);
    assertThat(node.budget.getExpectedCopyBytes()).isZero();
  }

  @Test
  void leavesTheMemoryOfCopiesToTheLoadThatRequestsWaitFor() {
    var small = new FakeFleet(1, RoutingConfig.createDefault(), 100_000_000);
    FakeNode node = small.nodes.getFirst();
    node.lookupFailureDelay = Duration.ofSeconds(5);

    List<InvocationResult.Final> outcomes = submitLargeRequests(node, 30);

    assertThat(outcomes).hasSizeBetween(1, 20);
    assertThat(node.budget.canReserve(MemoryPurpose.LOAD, 48_000_000)).isTrue();
  }

  /** Returns the list that receives the outcomes. Each request has 1 MB. */
  private static List<InvocationResult.Final> submitLargeRequests(FakeNode node, int requestCount) {
    var request =
        new Invocation.Http(
            Principal.ANONYMOUS, "POST", "", "", List.of(), new byte[1_000_000], null, null);
    var outcomes = new ArrayList<InvocationResult.Final>();
    for (int index = 0; index < requestCount; index++) {
      node.router.submitRequest(
          FakeFleet.OBJECT_ID, null, request, (outcome, _) -> outcomes.add(outcome));
    }
    return outcomes;
  }

  /** The frames are the probe, its acknowledgement, the request and the outcome. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void answersAfterATruncatedFrame(int truncatedIndex) {
    var frameIndex = new AtomicInteger();
    fleet.frameFilter =
        frame ->
            frameIndex.getAndIncrement() == truncatedIndex
                ? Arrays.copyOf(frame, frame.length - 1)
                : frame;

    Result result = waitForResult(submitRequest("PUT", "key"));

    assertThat(result.outcome()).isInstanceOf(InvocationResult.Answered.class);
    assertThat(frameIndex).hasValueGreaterThan(truncatedIndex + 1);
  }

  @Test
  void followsARedirectAndCachesTheOwner() {
    gateway.redirectTarget = fleet.nodes.getLast();

    assertThat(waitForResult(submitRequest("PUT", null)).ownerName()).isEqualTo("node-1");
    assertThat(waitForResult(submitRequest("PUT", null)).ownerName()).isEqualTo("node-1");

    assertThat(fleet.nodes).extracting(node -> node.lookupCount).containsExactly(1, 0, 1);
  }

  @Test
  void backsOffInARedirectLoopAndRefusesAtTheDeadline() {
    fleet.nodes.get(1).redirectTarget = fleet.nodes.get(2);
    fleet.nodes.get(2).redirectTarget = fleet.nodes.get(1);

    assertThat(waitForResult(submitRequest("PUT", null)).describeError())
        .isEqualTo("unavailable refused");

    assertThat(gateway.lookupCount).isLessThan(100);
    assertThat(object.invocations).isEmpty();
  }

  @Test
  void refusesAtTheDeadlineIfEverySlowLookupFailed() {
    gateway.redirectTarget = fleet.nodes.getLast();
    fleet.nodes.getLast().lookupFailureDelay = Duration.ofSeconds(2);

    for (int count = 0; count < 10; count++) {
      assertThat(waitForResult(submitRequest("PUT", null)).describeError())
          .isEqualTo("unavailable refused");
    }
  }

  @Test
  void neverRepeatsAWriteWithoutAnIdempotencyKey() {
    var result = submitUnansweredRequest("POST", null);
    fleet.silenceOwner();
    fleet.failOver(true);

    assertThat(waitForResult(result).describeError()).isEqualTo("outcome_unknown unknown");
    assertThat(object.invocations).hasSize(1);
  }

  @Test
  void repeatsAWriteWithAnIdempotencyKeyAtTheNextOwner() {
    var result = submitUnansweredRequest("POST", "key");
    fleet.silenceOwner();
    fleet.failOver(true);

    assertThat(waitForResult(result).ownerName()).isEqualTo("node-2");
    assertThat(object.invocations).hasSize(2);
  }

  @Test
  void doesNotReportRefusedAfterAnInterruptedAttempt() {
    var result = submitUnansweredRequest("POST", "key");
    fleet.isBlocked = (_, _) -> true;
    fleet.failOver(true);

    assertThat(waitForResult(result).describeError()).isEqualTo("unavailable unknown");
  }

  @Test
  void holdsAWriteBackFromAnOwnerWhoseConnectionBroke() {
    waitForResult(submitRequest("GET", null));
    fleet.silenceOwner();
    gateway.messenger.handleConnectionLost(
        fleet.owner.getLocalPeer(), PeerNetwork.Lane.INTERACTIVE);

    var result = submitRequest("POST", null);
    fleet.runFor(Duration.ofMillis(200));
    fleet.failOver(true);

    assertThat(waitForResult(result).ownerName()).isEqualTo("node-2");
    assertThat(object.invocations).hasSize(2);
  }

  @Test
  void reportsAnUnknownOutcomeWhenTheOwnerMissesTheDeadline() {
    assertThat(waitForResult(submitUnansweredRequest("POST", null)).describeError())
        .isEqualTo("deadline_exceeded unknown");
    assertThat(gateway.router.getStatus().heldInputBytes()).isZero();
  }

  @Test
  void appliesEachRequestOnceWhenFramesAreLost() {
    fleet.lossRate = 0.3;

    for (int index = 0; index < 100; index++) {
      assertThat(waitForResult(submitRequest("POST", null)).outcome())
          .isInstanceOf(InvocationResult.Answered.class);
    }

    assertThat(object.invocations).hasSize(100);
  }

  @Test
  void splitsAResponseThatExceedsAPeerFrame() {
    object.responseBody = new byte[PeerNetwork.MAX_FRAME_BYTES + 12_345];
    fleet.random.nextBytes(object.responseBody);

    var answered = (InvocationResult.Answered) waitForResult(submitRequest("GET", null)).outcome();

    assertThat(Arrays.mismatch(answered.body(), object.responseBody)).isEqualTo(-1);
    assertThat(fleet.largestFrameBytes).isLessThan(1 << 20);
  }
}
