/** Streams whose callbacks pass the input gate, although Node.js calls them after its own I/O. */
import { getCurrentContext } from '../input-gate.js';
import type { Context } from '../section.js';
import { runWhenAdmitted } from './promise.js';

/** A stream awaits the result of each of these, so they can wait for a task. */
const CALLBACK_NAMES = ['pull', 'cancel', 'write', 'close', 'abort', 'transform', 'flush'];
const OTHER_NAMES = ['start', 'type', 'autoAllocateChunkSize', 'readableType', 'writableType'];

/** `callbacks` is an underlying source, an underlying sink or a transformer. */
function gateCallbacks(callbacks: object, creatorContext: Context): object {
  const gated: Record<string, unknown> = {};
  for (const name of [...CALLBACK_NAMES, ...OTHER_NAMES]) {
    const member: unknown = Reflect.get(callbacks, name);
    if (typeof member !== 'function') {
      gated[name] = member;
      continue;
    }
    const callMember = (values: unknown[]): unknown => Reflect.apply(member, callbacks, values);
    gated[name] = (...values: unknown[]) =>
      CALLBACK_NAMES.includes(name)
        ? runWhenAdmitted(callMember, values, getCurrentContext() ?? creatorContext)
        : callMember(values);
  }
  return gated;
}

function gateStreamClass<StreamClass extends new () => object>(native: StreamClass): StreamClass {
  return new Proxy(native, {
    construct(target, [callbacks, ...strategies]: unknown[], newTarget): object {
      const context = getCurrentContext();
      const isGated = context !== undefined && typeof callbacks === 'object' && callbacks !== null;
      const first = isGated ? gateCallbacks(callbacks, context) : callbacks;
      return Reflect.construct(target, [first, ...strategies], newTarget) as object;
    },
  });
}

export const streamClasses = {
  ReadableStream: gateStreamClass(ReadableStream),
  WritableStream: gateStreamClass(WritableStream),
  TransformStream: gateStreamClass(TransformStream),
};
