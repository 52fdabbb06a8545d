package dev.tenure.core.session.routing;

import dev.tenure.core.session.endpoint.InvocationResult;

/** Receives the outcome of an invocation. */
public interface OutcomeCallback {
  /** {@code ownerName} is empty if the outcome does not come from an owner. */
  void handleOutcome(InvocationResult.Final outcome, String ownerName);
}
