/**
 * Shares the worker's thread between its objects. Their tasks run in rounds, between which the event
 * loop polls its input. See journal/decisions/script-fairness.md.
 *
 * Invariant: a task's microtasks, and nothing else, run between its start and its finish. Node drains
 * them between two immediates, and the immediates of a round are adjacent.
 */
import { AsyncResource } from 'node:async_hooks';
import { performance } from 'node:perf_hooks';
import { setImmediate } from 'node:timers';

/** An object starts no further task after this time, and neither does a round. */
const SLICE_MILLIS = 2;
const MAX_ROUND_TASK_COUNT = 128;
/** The other objects may run for this multiple of a slow object's slice before its next one. */
const FAST_TIME_FACTOR = 4;

/** The tasks of one object. */
export interface TaskSource {
  /** An estimate, which is 0 exactly if no task can start. */
  countRunnableTasks(): number;
  startNextTask(): void;
  /** `taskMillis` includes the task's microtasks. */
  finishTask(taskMillis: number): void;
}

/** Has no value of any `AsyncLocalStorage`, including those of the application. */
const emptyScope = new AsyncResource('TaskScheduler');

/** Node's own timers and sockets that `action` creates do not belong to the current object. */
export function runOutsideObject<Value>(action: () => Value): Value {
  return emptyScope.runInAsyncScope(action);
}

/** The sources that have tasks, in the order of their slices. */
const fastSources = new Set<TaskSource>();
/** Likewise, but these have used up their last slice. */
const slowSources = new Set<TaskSource>();
const slowMarks = new WeakSet<TaskSource>();
const roundEndActions: (() => void)[] = [];

/** The source whose slice is running. It is in neither set. */
let sliceSource: TaskSource | undefined;
let sliceMillis = 0;
/** What the fast sources may still use while a slow one waits. */
let fastBudgetMillis = 0;
let isTaskRunning = false;
let taskStartMillis = 0;
let roundMillis = 0;
let isRoundOver = false;
let isRoundScheduled = false;

/** Makes the tasks of `source` run, and never inside this call. */
export function scheduleTasks(source: TaskSource): void {
  if (source !== sliceSource) {
    (slowMarks.has(source) ? slowSources : fastSources).add(source);
    requestRound();
  }
}

/** Runs `action` once, after the tasks that can start in this iteration of the event loop. */
export function runAfterTasks(action: () => void): void {
  roundEndActions.push(action);
  requestRound();
}

function requestRound(): void {
  if (!isRoundScheduled) {
    isRoundScheduled = true;
    // The running callback may add further tasks, such as the other events of a frame.
    runOutsideObject(() => process.nextTick(scheduleRound));
  }
}

function scheduleRound(): void {
  let taskCount = sliceSource?.countRunnableTasks() ?? 0;
  for (const sources of [fastSources, slowSources]) {
    for (const source of sources) {
      if (taskCount >= MAX_ROUND_TASK_COUNT) {
        break;
      }
      taskCount += Math.max(1, source.countRunnableTasks());
    }
  }
  for (let index = Math.min(taskCount, MAX_ROUND_TASK_COUNT); index > 0; index--) {
    setImmediate(runStep);
  }
  setImmediate(endRound);
}

function runStep(): void {
  if (!isRoundOver) {
    const nowMillis = finishRunningTask();
    const source = roundMillis < SLICE_MILLIS ? selectSource() : undefined;
    isRoundOver = source === undefined;
    if (source !== undefined) {
      [isTaskRunning, taskStartMillis] = [true, nowMillis];
      source.startNextTask();
    }
  }
}

function endRound(): void {
  try {
    finishRunningTask();
  } finally {
    roundMillis = 0;
    isRoundOver = isRoundScheduled = false;
    if (sliceSource !== undefined || fastSources.size > 0 || slowSources.size > 0) {
      requestRound();
    }
    roundEndActions.splice(0).forEach((action) => action());
  }
}

/** Returns the current time. */
function finishRunningTask(): number {
  const source = sliceSource;
  if (!isTaskRunning || source === undefined) {
    return performance.now();
  }
  isTaskRunning = false;
  try {
    source.finishTask(performance.now() - taskStartMillis);
  } finally {
    const taskMillis = performance.now() - taskStartMillis;
    sliceMillis += taskMillis;
    roundMillis += taskMillis;
    taskStartMillis += taskMillis;
    if (sliceMillis >= SLICE_MILLIS || source.countRunnableTasks() === 0) {
      endSlice(source);
    }
  }
  return taskStartMillis;
}

function endSlice(source: TaskSource): void {
  if (sliceMillis >= SLICE_MILLIS) {
    slowMarks.add(source);
    fastBudgetMillis = FAST_TIME_FACTOR * sliceMillis;
  } else {
    slowMarks.delete(source);
    fastBudgetMillis -= sliceMillis;
  }
  sliceSource = undefined;
  sliceMillis = 0;
  if (source.countRunnableTasks() > 0) {
    scheduleTasks(source);
  }
}

/** A slow source only starts a round, so that the output of the others does not wait for it. */
function selectSource(): TaskSource | undefined {
  if (sliceSource?.countRunnableTasks() === 0) {
    endSlice(sliceSource);
  }
  while (sliceSource === undefined) {
    const prefersSlow = slowSources.size > 0 && (fastSources.size === 0 || fastBudgetMillis <= 0);
    const sources = prefersSlow ? slowSources : fastSources;
    const source = sources.values().next().value;
    if (source === undefined || (prefersSlow && roundMillis > 0)) {
      return undefined;
    }
    sources.delete(source);
    sliceSource = source.countRunnableTasks() > 0 ? source : undefined;
  }
  return sliceSource;
}
