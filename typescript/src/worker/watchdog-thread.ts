/** Kills the worker if its event loop stalls or its memory exceeds the limit, and names the cause. */
import { writeFileSync } from 'node:fs';
import { workerData } from 'node:worker_threads';
import {
  GENERATION_INDEX,
  LIMIT_INDEX,
  PROGRESS_INDEX,
  RESIDENT_INDEX,
  type WatchdogOptions,
} from './watchdog.js';

const SAMPLE_INTERVAL_MILLIS = 20;
/** The share of the memory limit that a task must have allocated to be reported as the cause. */
const CAUSAL_MEMORY_SHARE = 1 / 8;

const { memory, faultPath, timeoutMillis, maxMemoryBytes } = workerData as WatchdogOptions;
let task = { progress: memory[PROGRESS_INDEX], sampleCount: 0, residentBytes: 0 };

function killWorker(kind: 'timeout' | 'memory', generation: number | undefined): void {
  try {
    writeFileSync(faultPath, JSON.stringify({ kind, generation }));
  } finally {
    process.kill(process.pid, 'SIGKILL');
  }
}

setInterval(() => {
  const residentBytes = (memory[RESIDENT_INDEX] = process.memoryUsage.rss());
  const generation = memory[GENERATION_INDEX];
  const progress = memory[PROGRESS_INDEX];
  if (progress !== task.progress) {
    task = { progress, sampleCount: 0, residentBytes };
  }
  // Samples are counted instead of time, so that a pause of the whole process is not a timeout.
  if (++task.sampleCount * SAMPLE_INTERVAL_MILLIS > timeoutMillis) {
    killWorker('timeout', generation);
  } else if (residentBytes > (memory[LIMIT_INDEX] ?? maxMemoryBytes)) {
    const isCause = residentBytes - task.residentBytes > maxMemoryBytes * CAUSAL_MEMORY_SHARE;
    killWorker('memory', isCause ? generation : 0);
  }
}, SAMPLE_INTERVAL_MILLIS);
