import { performance } from 'node:perf_hooks';

/** A time slice cannot end inside a task, so the worker's other objects wait this long or longer. */
const LONG_TASK_MILLIS = 10;
const WINDOW_MILLIS = 5000;
/** What an object's long tasks need within a window. One migration or import stays below it. */
const MIN_TASK_COUNT = 5;
const MIN_TOTAL_MILLIS = 1000;

function readCpuMillis(): number {
  const { user, system } = process.cpuUsage();
  return (user + system) / 1000;
}

/**
 * Detects an object that keeps delaying its neighbours. Only CPU time counts, because any task is
 * long on a machine without a free CPU. Reading that costs a system call, so a long task opens a window.
 */
export class LongTaskMeter {
  #window: { readonly endMillis: number; taskCount: number; totalMillis: number } | undefined;
  #startCpuMillis = 0;

  startTask(): void {
    if (this.#window !== undefined && performance.now() > this.#window.endMillis) {
      this.#window = undefined;
    } else if (this.#window !== undefined) {
      this.#startCpuMillis = readCpuMillis();
    }
  }

  /** Returns true for the task with which a window reaches both minimums. */
  finishTask(taskMillis: number): boolean {
    const window = this.#window;
    if (taskMillis < LONG_TASK_MILLIS) {
      return false;
    } else if (window === undefined) {
      this.#window = { endMillis: performance.now() + WINDOW_MILLIS, taskCount: 0, totalMillis: 0 };
      return false;
    }
    const cpuMillis = Math.min(taskMillis, readCpuMillis() - this.#startCpuMillis);
    if (cpuMillis >= LONG_TASK_MILLIS) {
      window.taskCount++;
      window.totalMillis += cpuMillis;
    }
    const isDetected = window.taskCount >= MIN_TASK_COUNT && window.totalMillis >= MIN_TOTAL_MILLIS;
    this.#window = isDetected ? undefined : window;
    return isDetected;
  }
}
