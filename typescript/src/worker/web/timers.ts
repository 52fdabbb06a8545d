/** Timers that fire through their object's input gate, and end with its instance. */
import { AsyncResource } from 'node:async_hooks';
import * as nativeTimers from 'node:timers';
import { getCurrentContext, runInContext, runOutsideObject } from '../input-gate.js';
import { runWhenAdmitted } from './promise.js';

type Callback = (...parameters: unknown[]) => void;
type Timer = number | NodeJS.Timeout;

/** Node.js fires a timer with a longer delay at once. */
const MAX_NATIVE_DELAY_MILLIS = 2 ** 31 - 1;

const cancellersById = new Map<number, () => void>();
let lastTimerId = 0;

/** Reaches a delay of over `MAX_NATIVE_DELAY_MILLIS` in equal steps. */
function startNativeTimer(
  isRepeating: boolean,
  callback: () => void,
  delayMillis = 0,
): NodeJS.Timeout {
  const stepCount = Math.ceil(delayMillis / MAX_NATIVE_DELAY_MILLIS);
  if (!(stepCount > 1)) {
    const start = isRepeating ? nativeTimers.setInterval : nativeTimers.setTimeout;
    return start(callback, delayMillis);
  }
  let elapsedStepCount = 0;
  const completeStep = () => {
    if (++elapsedStepCount % stepCount === 0) {
      if (!isRepeating) {
        nativeTimers.clearInterval(timer);
      }
      callback();
    }
  };
  const stepMillis = stepCount === Infinity ? MAX_NATIVE_DELAY_MILLIS : delayMillis / stepCount;
  const timer = nativeTimers.setInterval(completeStep, stepMillis);
  return timer;
}

function startTimer(isRepeating: boolean, callback: () => void, delayMillis?: number): Timer {
  const context = getCurrentContext();
  if (context === undefined) {
    return startNativeTimer(isRepeating, callback, delayMillis);
  }
  const { gate } = context.section;
  const scope = new AsyncResource('Timer');
  // An interval outlives its event, so its writes are not those of that event's principal.
  const taskContext = isRepeating ? { ...context, origin: {} } : context;
  const id = ++lastTimerId;
  let isQueued = false;
  const runCallback = () => {
    isQueued = false;
    if (cancellersById.has(id)) {
      if (!isRepeating) {
        clearTimer(id);
      }
      scope.runInAsyncScope(() => runInContext(taskContext, callback));
    }
  };
  const enqueueCallback = () => {
    if (!isQueued) {
      isQueued = true;
      gate.enqueueTask(runCallback, taskContext);
    }
  };
  const timer = runOutsideObject(() => startNativeTimer(isRepeating, enqueueCallback, delayMillis));
  let release: (() => void) | undefined = undefined;
  cancellersById.set(id, () => {
    nativeTimers.clearTimeout(timer);
    release?.();
  });
  release = context.section.trackIo(() => clearTimer(id));
  return id;
}

export function clearTimer(timer: Timer | null | undefined): void {
  if (typeof timer === 'number') {
    const cancel = cancellersById.get(timer);
    cancellersById.delete(timer);
    cancel?.();
  } else {
    nativeTimers.clearTimeout(timer ?? undefined);
  }
}

export function setTimeout(callback: Callback, delayMillis?: number, ...values: unknown[]): Timer {
  return startTimer(false, () => callback(...values), delayMillis);
}

export function setInterval(callback: Callback, delayMillis?: number, ...values: unknown[]): Timer {
  return startTimer(true, () => callback(...values), delayMillis);
}

const clearedImmediates = new WeakSet<NodeJS.Immediate>();

/** Keeps the members of Node's function, which `util.promisify` reads. */
export const setImmediate = new Proxy(nativeTimers.setImmediate, {
  apply(target, _receiver, [callback, ...values]: [Callback, ...unknown[]]): NodeJS.Immediate {
    const context = getCurrentContext();
    if (context === undefined) {
      return target(callback, ...values);
    }
    const runCallback = () => clearedImmediates.has(immediate) || callback(...values);
    const immediate = target(() => runWhenAdmitted(runCallback, undefined, context));
    return immediate;
  },
});

export function clearImmediate(immediate: NodeJS.Immediate | undefined): void {
  nativeTimers.clearImmediate(immediate);
  if (immediate instanceof Object) {
    clearedImmediates.add(immediate);
  }
}

export const scheduler = {
  wait: (delayMillis: number, { signal }: { signal?: AbortSignal } = {}) =>
    new Promise<void>((resolve, reject) => {
      signal?.throwIfAborted();
      const abort = () => {
        clearTimer(timer);
        reject(signal?.reason as Error);
      };
      const timer = setTimeout(() => {
        signal?.removeEventListener('abort', abort);
        resolve();
      }, delayMillis);
      signal?.addEventListener('abort', abort);
    }),
};

const createNativeTimeoutSignal = AbortSignal.timeout.bind(AbortSignal);

/** `AbortSignal.timeout` for any delay. */
export function createTimeoutSignal(delayMillis: number): AbortSignal {
  if (!(delayMillis > MAX_NATIVE_DELAY_MILLIS)) {
    return createNativeTimeoutSignal(delayMillis);
  }
  const controller = new AbortController();
  const reason = new DOMException('The operation was aborted due to timeout', 'TimeoutError');
  setTimeout(() => controller.abort(reason), delayMillis);
  return controller.signal;
}
