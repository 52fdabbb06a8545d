/** Streams whose callbacks pass the input gate, although Node.js calls them after its own I/O. */
import { setStreamLength } from '../bodies/byte-streams.js';
import { viewBytes } from '../conversions.js';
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

function copyChunk(chunk: unknown): Uint8Array {
  const bytes = typeof chunk === 'string' ? Buffer.from(chunk) : viewBytes(chunk);
  if (bytes === undefined) {
    throw new TypeError(
      'This TransformStream is being used as a byte stream, but received no bytes.',
    );
  }
  return new Uint8Array(bytes);
}

const expectedLength = Symbol('expectedLength');

/** Cloudflare's stream that passes on a copy of each chunk of bytes or text. */
class IdentityTransformStream extends TransformStream<unknown, Uint8Array> {
  constructor(options?: { [expectedLength]?: number }) {
    const length = options?.[expectedLength];
    let byteCount = 0;
    super({
      transform(chunk, controller) {
        const bytes = copyChunk(chunk);
        byteCount += bytes.length;
        if (byteCount > (length ?? Infinity)) {
          throw new TypeError('Attempt to write too many bytes through a FixedLengthStream.');
        }
        controller.enqueue(bytes);
      },
      flush() {
        if (byteCount < (length ?? 0)) {
          throw new TypeError('FixedLengthStream did not see all expected bytes before close().');
        }
      },
    });
    setStreamLength(this.readable, length);
  }
}

/** Gives a streamed body its `Content-Length`. */
class FixedLengthStream extends IdentityTransformStream {
  constructor(length: number | bigint) {
    if (!Number.isSafeInteger(Number(length)) || length < 0) {
      throw new TypeError(`FixedLengthStream needs a length from 0 to 2^53 - 1, got ${length}`);
    }
    super({ [expectedLength]: Number(length) });
  }
}

export const streamClasses = {
  IdentityTransformStream,
  FixedLengthStream,
  ReadableStream: gateStreamClass(ReadableStream),
  WritableStream: gateStreamClass(WritableStream),
  TransformStream: gateStreamClass(TransformStream),
};
