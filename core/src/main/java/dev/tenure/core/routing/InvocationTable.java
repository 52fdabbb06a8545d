package dev.tenure.core.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.endpoint.Invocation;
import dev.tenure.core.endpoint.Outcome;
import java.util.LinkedHashSet;

/**
 * Admits invocations and enforces their deadlines. All have the same timeout, so arrival order is
 * deadline order and one timer serves them all.
 *
 * <p>Thread: the loop.
 */
final class InvocationTable {
  private final RoutingContext context;
  private final LinkedHashSet<RoutedInvocation> pending = new LinkedHashSet<>();
  private boolean isTimerScheduled;

  InvocationTable(RoutingContext context) {
    this.context = context;
  }

  void submit(ObjectId objectId, Invocation invocation, Router.OutcomeCallback callback) {
    if (context.inputBudget.isExhausted()) {
      context.events.recordEvent("gateway_overloaded");
      callback.handleOutcome(new Outcome.Failed(InputBudget.EXHAUSTED, null), "");
      return;
    }
    var routed = new RoutedInvocation(context, this, objectId, invocation, callback);
    pending.add(routed);
    context.inputBudget.add(InputBudget.getCost(invocation.body()));
    scheduleTimer();
    routed.findOwner();
  }

  void remove(RoutedInvocation routed) {
    if (pending.remove(routed)) {
      context.inputBudget.add(-InputBudget.getCost(routed.invocation.body()));
    }
  }

  int size() {
    return pending.size();
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !pending.isEmpty()) {
      isTimerScheduled = true;
      long delayNanos = pending.getFirst().deadlineNanos - context.scheduler.getMonotonicNanos();
      context.scheduler.schedule(Math.max(0, delayNanos), this::expireInvocations);
    }
  }

  private void expireInvocations() {
    long nowNanos = context.scheduler.getMonotonicNanos();
    while (!pending.isEmpty() && pending.getFirst().deadlineNanos - nowNanos <= 0) {
      pending.getFirst().handleDeadline();
    }
    isTimerScheduled = false;
    scheduleTimer();
  }
}
