package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits invocations and enforces their deadlines. All have the same timeout, so arrival order is
 * deadline order and one timer serves them all. One whose streamed body makes progress gets
 * another.
 *
 * <p>Thread: the shard.
 */
final class InvocationTable {
  private final RoutingContext context;
  private final LinkTable links;
  private final LinkedHashSet<RoutedInvocation> pending = new LinkedHashSet<>();

  /** The pending invocations of each object that were overdue at the last scan. */
  private final Map<ObjectId, Integer> overdueCounts = new HashMap<>();

  private final long timeoutNanos;
  private long lastScanNanos;
  private boolean isTimerScheduled;

  InvocationTable(RoutingContext context, LinkTable links) {
    this.context = context;
    this.links = links;
    timeoutNanos = context.config.requestTimeout().toNanos();
    lastScanNanos = context.scheduler.getMonotonicNanos();
  }

  void submit(
      ObjectId objectId,
      @Nullable ObjectKey objectKey,
      Invocation invocation,
      OutcomeCallback callback) {
    if (!context.admission.tryAdmitInput(invocation.body(), () -> isStalled(objectId))) {
      callback.handleOutcome(new InvocationResult.Failed(InputBudget.EXHAUSTED, null), "");
      return;
    }
    var routed =
        new RoutedInvocation(context, links, this, objectId, objectKey, invocation, callback);
    pending.add(routed);
    context.inputBudget.add(InputBudget.getCost(invocation.body()));
    scheduleTimer();
    routed.findOwner();
    routed.updateExpectedCopy();
  }

  /** Whether an invocation of the object is overdue, as of a recent scan. */
  private boolean isStalled(ObjectId objectId) {
    long nowNanos = context.scheduler.getMonotonicNanos();
    if (nowNanos - lastScanNanos >= InputBudget.STALL_NANOS) {
      lastScanNanos = nowNanos;
      overdueCounts.clear();
      for (RoutedInvocation routed : pending) {
        if (nowNanos - routed.startNanos < InputBudget.STALL_NANOS) {
          break;
        }
        overdueCounts.merge(routed.objectId, 1, Integer::sum);
      }
    }
    return overdueCounts.containsKey(objectId);
  }

  private long getRemainingNanos(RoutedInvocation routed) {
    return routed.startNanos + timeoutNanos - context.scheduler.getMonotonicNanos();
  }

  void remove(RoutedInvocation routed) {
    if (pending.remove(routed)) {
      removeOverdueCount(routed);
      context.inputBudget.add(-InputBudget.getCost(routed.getInvocation().body()));
    }
  }

  private void removeOverdueCount(RoutedInvocation routed) {
    if (lastScanNanos - routed.startNanos >= InputBudget.STALL_NANOS) {
      overdueCounts.computeIfPresent(routed.objectId, (_, count) -> count > 1 ? count - 1 : null);
    }
  }

  void handleWithdrawal() {
    SlicedVisit.forEach(
        context.scheduler,
        List.copyOf(pending),
        routed -> {
          if (context.cluster.isWithdrawn()) {
            routed.handleWithdrawal();
          }
        });
  }

  int size() {
    return pending.size();
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !pending.isEmpty()) {
      isTimerScheduled = true;
      long delayNanos = getRemainingNanos(pending.getFirst());
      context.scheduler.schedule(Math.max(0, delayNanos), this::expireInvocations);
    }
  }

  private void expireInvocations() {
    while (!pending.isEmpty() && getRemainingNanos(pending.getFirst()) <= 0) {
      RoutedInvocation routed = pending.getFirst();
      if (routed.takeUploadProgress()) {
        removeOverdueCount(routed);
        routed.startNanos = context.scheduler.getMonotonicNanos();
        pending.addLast(routed);
      } else {
        routed.handleDeadline();
      }
    }
    isTimerScheduled = false;
    scheduleTimer();
  }
}
