package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Routers on one manual clock and a lossy network, with one object whose owner the test sets. */
final class FakeFleet {
  private static final long AMPLE_BUDGET_BYTES = 4L << 30;

  static final ObjectId OBJECT_ID = new ObjectId("board", "a");
  private static final long NETWORK_DELAY_NANOS = 200_000;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);

  private record Event(long timeNanos, long order, Runnable task) {}

  final SplittableRandom random;
  final List<FakeNode> nodes = new ArrayList<>();
  final FakeObject object = new FakeObject(this);
  final Set<IncarnationId> revoked = new HashSet<>();
  final List<String> events = new ArrayList<>();
  FakeNode owner;
  BiPredicate<FakeNode, FakeNode> isBlocked = (_, _) -> false;
  UnaryOperator<byte[]> frameFilter = UnaryOperator.identity();
  double lossRate;
  long sentBytes;
  int largestFrameBytes;

  private final PriorityQueue<Event> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::order));
  private long nowNanos;
  private long nextOrder;

  FakeFleet(long seed, RoutingConfig config) {
    this(seed, config, AMPLE_BUDGET_BYTES);
  }

  /** The first node, which is a gateway, has {@code gatewayBudgetBytes}. */
  FakeFleet(long seed, RoutingConfig config, long gatewayBudgetBytes) {
    random = new SplittableRandom(seed);
    for (int index = 0; index < 3; index++) {
      nodes.add(
          new FakeNode(
              this, "node-" + index, config, index == 0 ? gatewayBudgetBytes : AMPLE_BUDGET_BYTES));
    }
    owner = nodes.get(1);
  }

  public long getMonotonicNanos() {
    return nowNanos;
  }

  public Cancellable schedule(long delayNanos, Runnable task) {
    var event = new Event(nowNanos + delayNanos, nextOrder++, task);
    queue.add(event);
    return () -> queue.remove(event);
  }

  public void deferFlush(Runnable task) {
    defer(task);
  }

  public void defer(Runnable task) {
    schedule(0, task);
  }

  void transmit(FakeNode sender, Peer target, PeerNetwork.Lane lane, byte[] frame) {
    FakeNode receiver =
        nodes.stream().filter(node -> node.getLocalPeer().equals(target)).findAny().orElseThrow();
    sentBytes += frame.length;
    largestFrameBytes = Math.max(largestFrameBytes, frame.length);
    if (!isBlocked.test(sender, receiver) && random.nextDouble() >= lossRate) {
      schedule(
          NETWORK_DELAY_NANOS,
          () ->
              receiver.messenger.handleFrame(
                  sender.getLocalPeer(), lane, frameFilter.apply(frame)));
    }
  }

  /** Cuts the owner off without a word, as a pause or a power loss does. */
  void silenceOwner() {
    FakeNode silent = owner;
    isBlocked = (sender, receiver) -> sender.equals(silent) || receiver.equals(silent);
  }

  /** Revokes the owner's lease, and makes the last node the owner. */
  void failOver(boolean isNoticeDelivered) {
    IncarnationId incarnation = owner.member.incarnation();
    revoked.add(incarnation);
    owner = nodes.getLast();
    if (isNoticeDelivered) {
      nodes.forEach(node -> node.listener.handleLeaseRevoked(incarnation));
    }
  }

  /** Runs events until {@code condition} holds, and returns the time that has passed. */
  Duration runUntil(BooleanSupplier condition) {
    long startNanos = nowNanos;
    while (!condition.getAsBoolean()) {
      Event event = queue.poll();
      if (event == null || event.timeNanos() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("the condition did not become true; events: " + events);
      }
      nowNanos = event.timeNanos();
      event.task().run();
    }
    return Duration.ofNanos(nowNanos - startNanos);
  }

  void runFor(Duration duration) {
    var hasElapsed = new AtomicBoolean();
    schedule(duration.toNanos(), () -> hasElapsed.set(true));
    runUntil(hasElapsed::get);
  }

  boolean isIdle() {
    return queue.isEmpty();
  }
}
