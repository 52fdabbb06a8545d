/**
 * Passes every continuation of an object through its input gate, whatever has settled the promise.
 * See journal/decisions/script-transaction-ownership.md.
 */
import { getCurrentContext } from '../input-gate.js';
import type { Context } from '../section.js';

type Reaction = ((value: unknown) => unknown) | null | undefined;

const NativePromise = Promise;
const nativeThen = Reflect.get(NativePromise.prototype, 'then');

/** Calls `action` now if the gate admits it, and otherwise returns a promise of its later result. */
export function runWhenAdmitted<Value>(
  action: (value: Value) => unknown,
  value: Value,
  context: Context,
): unknown {
  const { gate } = context.section;
  if (gate.admitsReaction(context)) {
    return action(value);
  }
  const taskStart = new NativePromise<void>((resume) => gate.enqueueReaction(resume, context));
  return nativeThen.call(taskStart, () => action(value));
}

function gateReaction(reaction: Reaction, context: Context): Reaction {
  return typeof reaction === 'function'
    ? (value) => runWhenAdmitted(reaction, value, context)
    : reaction;
}

function then(this: Promise<unknown>, onValue?: Reaction, onError?: Reaction): Promise<unknown> {
  const context = getCurrentContext();
  return context === undefined
    ? nativeThen.call(this, onValue, onError)
    : nativeThen.call(this, gateReaction(onValue, context), gateReaction(onError, context));
}

/**
 * `await` bypasses `then` only if the promise's `constructor` is the intrinsic `Promise` (ECMAScript,
 * PromiseResolve). Both that property and the global therefore become an alias of the intrinsic.
 */
export function gatePromises(): void {
  const alias = Object.setPrototypeOf(NativePromise.bind(null), NativePromise) as object;
  Object.defineProperties(alias, {
    name: { value: NativePromise.name },
    prototype: { value: NativePromise.prototype },
    // Keeps the engine's fast path for the result of `then`.
    [Symbol.species]: {
      get(this: unknown) {
        return this === alias ? NativePromise : this;
      },
    },
  });
  Object.assign(NativePromise.prototype as object, { constructor: alias, then });
  Object.assign(globalThis, { Promise: alias });
}
