import { setInterval } from 'node:timers';
import { Worker } from 'node:worker_threads';

/** Indexes into the memory that the watchdog's thread samples. */
export const PROGRESS_INDEX = 0;
export const GENERATION_INDEX = 1;

export interface WatchdogOptions {
  readonly memory: Float64Array;
  readonly faultPath: string;
  readonly timeoutMillis: number;
  readonly maxMemoryBytes: number;
}

const memory = new Float64Array(new SharedArrayBuffer(2 * Float64Array.BYTES_PER_ELEMENT));
let progress = 0;

/** `generation` is 0 between the tasks of objects. */
export function recordRunningGeneration(generation: number): void {
  memory[GENERATION_INDEX] = generation;
  memory[PROGRESS_INDEX] = ++progress;
}

export function startWatchdog(options: Omit<WatchdogOptions, 'memory'>): void {
  const workerData: WatchdogOptions = { ...options, memory };
  new Worker(new URL('watchdog.mjs', import.meta.url), { workerData }).unref();
  setInterval(() => recordRunningGeneration(0), options.timeoutMillis / 10).unref();
}
