/** Runs the integrity checks of a worker in short batches, because each blocks the event loop. */
import { performance } from 'node:perf_hooks';
import { setImmediate, setTimeout } from 'node:timers';

/** A batch starts no check after this time. A pause takes several iterations of the event loop. */
const BATCH_MILLIS = 100;
/** The pause after a batch has up to this many intervals, which together are as long as the batch. */
const MAX_INTERVAL_COUNT = 4;
/** An interval in which the event loop's utilization is below this ends the pause. */
const IDLE_UTILIZATION = 0.2;

/** The first is running, or is followed by its pause. */
const checks: (() => void)[] = [];

function runBatch(): void {
  const startMillis = performance.now();
  checks[0]?.();
  while (checks.length > 1 && performance.now() - startMillis < BATCH_MILLIS) {
    checks.shift();
    checks[0]?.();
  }
  pauseChecks((performance.now() - startMillis) / MAX_INTERVAL_COUNT, MAX_INTERVAL_COUNT);
}

function pauseChecks(intervalMillis: number, intervalCount: number): void {
  const start = performance.eventLoopUtilization();
  setTimeout(() => {
    const { utilization } = performance.eventLoopUtilization(start);
    if (intervalCount > 1 && utilization >= IDLE_UTILIZATION) {
      pauseChecks(intervalMillis, intervalCount - 1);
      return;
    }
    checks.shift();
    if (checks.length > 0) {
      setImmediate(runBatch);
    }
  }, intervalMillis);
}

/** `check` must not throw. */
export function enqueueCheck(check: () => void): void {
  if (checks.push(check) === 1) {
    setImmediate(runBatch);
  }
}
