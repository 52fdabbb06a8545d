import { performance } from 'node:perf_hooks';

/** A time slice cannot end inside a task, so the worker's other objects wait this long or longer. */
const LONG_TASK_MILLIS = 10;
/** The share of the worker's time that an object's long tasks may take. */
const TOLERATED_SHARE = 0.2;
/** An object has to exceed that share by this time, in this many tasks. One migration is too few. */
const MIN_EXCESS_MILLIS = 1000;
const MIN_TASK_COUNT = 5;
/** Reading the CPU time is a system call, so it precedes only this many tasks after a long one. */
const SAMPLE_COUNT = 8;

function readCpuMillis(): number {
  const { user, system } = process.cpuUsage();
  return (user + system) / 1000;
}

/**
 * Detects an object that keeps delaying its neighbours. Only CPU time counts, because any task is
 * long on a machine without a free CPU.
 */
export class LongTaskMeter {
  #remainingSampleCount = 0;
  #startCpuMillis: number | undefined;
  #lastEndMillis = 0;
  #taskCount = 0;
  #excessMillis = 0;

  startTask(): void {
    this.#startCpuMillis = this.#remainingSampleCount > 0 ? readCpuMillis() : undefined;
  }

  /** Returns true for the task that reaches both minimums, which then apply again. */
  finishTask(taskMillis: number): boolean {
    if (taskMillis < LONG_TASK_MILLIS) {
      this.#remainingSampleCount = Math.max(0, this.#remainingSampleCount - 1);
      return false;
    }
    this.#remainingSampleCount = SAMPLE_COUNT;
    const cpuMillis =
      this.#startCpuMillis === undefined ? 0 : readCpuMillis() - this.#startCpuMillis;
    return cpuMillis >= LONG_TASK_MILLIS && this.#addLongTask(Math.min(taskMillis, cpuMillis));
  }

  #addLongTask(taskMillis: number): boolean {
    const nowMillis = performance.now();
    const allowedMillis = TOLERATED_SHARE * (nowMillis - taskMillis - this.#lastEndMillis);
    this.#lastEndMillis = nowMillis;
    if (this.#excessMillis <= allowedMillis) {
      this.#taskCount = this.#excessMillis = 0;
    } else {
      this.#excessMillis -= allowedMillis;
    }
    this.#excessMillis += (1 - TOLERATED_SHARE) * taskMillis;
    const isDetected =
      ++this.#taskCount >= MIN_TASK_COUNT && this.#excessMillis >= MIN_EXCESS_MILLIS;
    this.#excessMillis = isDetected ? 0 : this.#excessMillis;
    return isDetected;
  }
}
