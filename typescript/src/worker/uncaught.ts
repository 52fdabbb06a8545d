/** Logs and counts the exceptions that no handler's result reports. */
import { logError } from './error-log.js';
import type { GateOwner } from './input-gate.js';
import { RefusedError } from './refused-error.js';

let recordEntryFailure: (() => void) | undefined;

export function setEntryFailureListener(listener: () => void): void {
  recordEntryFailure = listener;
}

/** @param owner the object whose code has thrown, or undefined for the entry */
export function reportUncaught(label: string, error: unknown, owner: GateOwner | undefined): void {
  logError(label, error, owner);
  if (owner === undefined) {
    recordEntryFailure?.();
  } else if (!(error instanceof RefusedError)) {
    owner.recordFailure();
  }
}
