/**
 * Finds the instance that fills the worker over many tasks, before the watchdog has to kill it.
 * Allocation only selects a suspect. The evidence is the memory that ending the suspect frees.
 */
import { setImmediate } from 'node:timers';
import { getHeapStatistics, setFlagsFromString } from 'node:v8';
import { runInNewContext } from 'node:vm';
import { runOutsideObject } from './input-gate.js';
import { getMaxMemoryBytes, getMemoryUsage } from './watchdog.js';

/** Shares of the worker's current limit. */
const ACCOUNTING_USAGE = 0.6;
const COLLECTION_USAGE = 0.8;

/** Shares of the configured limit. */
const COLLECTION_INTERVAL_SHARE = 1 / 32;
const DISCARDED_SHARE = 1 / 8;
const SUSPICIOUS_SHARE = 1 / 2;
const GUILTY_SHARE = 1 / 3;

/** What a worker holds besides its objects, one of which may take half of the limit. */
const RUNTIME_BYTES = 32 << 20;

/** A worker whose module variables leak would otherwise reset instances without end. */
const MAX_FAILED_SUSPECT_COUNT = 4;

export interface Suspect {
  readonly generation: number;
  /** Ends the instance, and drops the worker's references to it. */
  close(reason: string): void;
}

/** Tells the node about an instance that has been closed. */
type ResetReporter = (generation: number, message: string, isGuilty: boolean) => void;

const allocatedBytes = new Map<Suspect, number>();
let taskStartBytes: number | undefined;
let collectedBytes = 0;
let discardedBytes = 0;
let failedSuspectCount = 0;
let isCheckScheduled = false;
let collectGarbage: (() => void) | undefined;
let reportReset: ResetReporter | undefined;

export function startMemoryGuard(reporter: ResetReporter): void {
  reportReset = reporter;
}

export function recordTaskStart(): void {
  taskStartBytes = getMemoryUsage() > ACCOUNTING_USAGE ? measureUsedBytes() : undefined;
}

export function recordTaskEnd(suspect: Suspect): void {
  if (taskStartBytes === undefined) {
    return;
  }
  const usedBytes = measureUsedBytes();
  const addedBytes = Math.max(0, usedBytes - taskStartBytes);
  allocatedBytes.set(suspect, (allocatedBytes.get(suspect) ?? 0) + addedBytes);
  collectedBytes = Math.min(collectedBytes, usedBytes);
  const hasGrown = usedBytes - collectedBytes > getMaxMemoryBytes() * COLLECTION_INTERVAL_SHARE;
  if (hasGrown && getMemoryUsage() > COLLECTION_USAGE && !isCheckScheduled) {
    isCheckScheduled = true;
    runOutsideObject(() => setImmediate(checkMemory));
  }
}

export function forgetSuspect(suspect: Suspect): void {
  allocatedBytes.delete(suspect);
}

/** An idle worker would never collect a state that it has dropped, and the node's budget counts it. */
export function recordDiscardedState(byteCount: number): void {
  discardedBytes += byteCount;
  if (discardedBytes > getMaxMemoryBytes() * DISCARDED_SHARE) {
    discardedBytes = 0;
    runOutsideObject(() => setImmediate(measureLiveBytes));
  }
}

function measureUsedBytes(): number {
  const statistics = getHeapStatistics();
  return statistics.used_heap_size + statistics.external_memory;
}

function measureLiveBytes(): number {
  if (collectGarbage === undefined) {
    setFlagsFromString('--expose-gc');
    collectGarbage = runInNewContext('gc') as () => void;
  }
  // The second collection waits until the first has freed the arrays' memory.
  collectGarbage();
  collectGarbage();
  return (collectedBytes = measureUsedBytes());
}

function checkMemory(): void {
  const liveBytes = measureLiveBytes();
  const isSuspicious = liveBytes - RUNTIME_BYTES > getMaxMemoryBytes() * SUSPICIOUS_SHARE;
  failedSuspectCount = isSuspicious ? failedSuspectCount : 0;
  const generation =
    isSuspicious && failedSuspectCount < MAX_FAILED_SUSPECT_COUNT ? closeSuspect() : undefined;
  if (generation === undefined) {
    isCheckScheduled = false;
    return;
  }
  // The instance's queued callbacks refer to it until they have run.
  setImmediate(() => {
    const freedBytes = Math.max(0, liveBytes - measureLiveBytes());
    const isGuilty = freedBytes > getMaxMemoryBytes() * GUILTY_SHARE;
    failedSuspectCount += isGuilty ? 0 : 1;
    isCheckScheduled = false;
    const message = `it held ${freedBytes} of the ${liveBytes} bytes in its worker, near --worker-memory of ${getMaxMemoryBytes()} bytes`;
    reportReset?.(generation, message, isGuilty);
  });
}

/** Returns the generation of the instance that has allocated most. */
function closeSuspect(): number | undefined {
  const [suspect] = [...allocatedBytes].sort(([, left], [, right]) => right - left).at(0) ?? [];
  suspect?.close('its worker needed the memory');
  return suspect?.generation;
}
