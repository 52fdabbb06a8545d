import { setInterval } from 'node:timers';
import { Worker } from 'node:worker_threads';

/** Indexes into the memory that the worker shares with the watchdog's thread. */
export const PROGRESS_INDEX = 0;
export const GENERATION_INDEX = 1;
export const LIMIT_INDEX = 2;
export const RESIDENT_INDEX = 3;

export interface WatchdogOptions {
  readonly memory: Float64Array;
  readonly faultPath: string;
  readonly timeoutMillis: number;
  readonly maxMemoryBytes: number;
}

const memory = new Float64Array(new SharedArrayBuffer(4 * Float64Array.BYTES_PER_ELEMENT));
let progress = 0;
let maxMemoryBytes = Infinity;

/** `generation` is 0 between the tasks of objects. */
export function recordRunningGeneration(generation: number): void {
  memory[GENERATION_INDEX] = generation;
  recordProgress();
}

/** Restarts the handler timeout. */
export function recordProgress(): void {
  memory[PROGRESS_INDEX] = ++progress;
}

/** Returns the limit that applies while the node's other workers hold nothing. */
export function getMaxMemoryBytes(): number {
  return maxMemoryBytes;
}

export function setMemoryLimit(byteCount: number): void {
  memory[LIMIT_INDEX] = byteCount;
}

/** Returns the resident share of the current limit, as the watchdog has last sampled it. */
export function getMemoryUsage(): number {
  return (memory[RESIDENT_INDEX] ?? 0) / (memory[LIMIT_INDEX] ?? Infinity);
}

export function startWatchdog(options: Omit<WatchdogOptions, 'memory'>): void {
  maxMemoryBytes = options.maxMemoryBytes;
  setMemoryLimit(maxMemoryBytes);
  const workerData: WatchdogOptions = { ...options, memory };
  new Worker(new URL('watchdog.mjs', import.meta.url), { workerData }).unref();
  setInterval(() => recordRunningGeneration(0), options.timeoutMillis / 10).unref();
}
