/** Logs the runtime's errors at a bounded rate, because every client's request can cause one. */
import { setTimeout } from 'node:timers';
import { runOutsideObject } from './task-scheduler.js';

const INTERVAL_MILLIS = 10_000;
const MAX_COUNT_PER_INTERVAL = 100;

let errorCount = 0;

function endInterval(): void {
  const omittedCount = errorCount - MAX_COUNT_PER_INTERVAL;
  if (omittedCount > 0) {
    console.error(`${omittedCount} further errors within ${INTERVAL_MILLIS} ms were not logged`);
  }
  errorCount = 0;
}

/** Takes the parameters of `console.error`. */
export function logError(...parameters: unknown[]): void {
  if (++errorCount === 1) {
    runOutsideObject(() => setTimeout(endInterval, INTERVAL_MILLIS).unref());
  }
  if (errorCount <= MAX_COUNT_PER_INTERVAL) {
    console.error(...parameters);
  }
}
