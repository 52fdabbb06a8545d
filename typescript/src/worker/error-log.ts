/** Logs the runtime's errors at a bounded rate, because every client's request can cause one. */
import { setTimeout } from 'node:timers';
import { writeRecord } from './console.js';
import type { GateOwner } from './input-gate.js';
import { runOutsideObject } from './task-scheduler.js';

const INTERVAL_MILLIS = 10_000;
const MAX_COUNT_PER_INTERVAL = 100;

let errorCount = 0;

function endInterval(): void {
  const omittedCount = errorCount - MAX_COUNT_PER_INTERVAL;
  if (omittedCount > 0) {
    writeRecord('error', undefined, [
      `${omittedCount} further errors within ${INTERVAL_MILLIS} ms were not logged`,
    ]);
  }
  errorCount = 0;
}

/** @param owner the object that has failed, or undefined for the entry */
export function logError(label: string, error: unknown, owner?: GateOwner): void {
  if (++errorCount === 1) {
    runOutsideObject(() => setTimeout(endInterval, INTERVAL_MILLIS).unref());
  }
  if (errorCount <= MAX_COUNT_PER_INTERVAL) {
    // The node of the object that has thrown it has its ERROR record.
    const isRemote = error instanceof Error && Reflect.get(error, 'remote') === true;
    writeRecord(isRemote ? 'warn' : 'error', owner, [
      label,
      isRemote ? `from an object: ${error.message}` : error,
    ]);
  }
}
