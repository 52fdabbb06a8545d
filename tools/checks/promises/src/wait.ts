import { setTimeout as sleep } from 'node:timers/promises';

/** Far above any documented duration: it detects a wait that never ends, not a slow one. */
const TIMEOUT_MILLIS = 150_000;

export async function waitUntil(
  description: string,
  isSatisfied: () => boolean | Promise<boolean>,
): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MILLIS;
  while (!(await isSatisfied())) {
    if (performance.now() > deadline) {
      throw new Error(`timeout of ${TIMEOUT_MILLIS} ms while waiting until ${description}`);
    }
    await sleep(200);
  }
}

/** Runs three of the `tasks` at a time. */
export async function runTasks(tasks: (() => Promise<void>)[]): Promise<void> {
  const runWorker = async () => {
    for (let task = tasks.shift(); task; task = tasks.shift()) await task();
  };
  await Promise.all([runWorker(), runWorker(), runWorker()]);
}

export function logStep(message: string): void {
  const time = new Date().toISOString().slice(11, 23);
  console.log(`${time} ${(performance.now() / 1000).toFixed(1).padStart(6)} s  ${message}`);
}
