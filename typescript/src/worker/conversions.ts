import { types } from 'node:util';

/** Returns undefined unless `value` is an `ArrayBuffer` or a view of one. */
export function viewBytes(value: unknown): Uint8Array | undefined {
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return types.isAnyArrayBuffer(value) ? new Uint8Array(value) : undefined;
}

export function viewAsBuffer(bytes: Uint8Array): Buffer {
  return Buffer.isBuffer(bytes) ? bytes : Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

const POOL_BYTES = 8 << 10;
export const MIN_UNPOOLED_BYTES = POOL_BYTES / 2;
let pool = new ArrayBuffer(0);
let poolOffset = 0;

/**
 * A small result shares its memory with other objects' data, so it must not reach the application,
 * and should not be kept for long. Node's own pool is off for that reason.
 */
export function allocateBuffer(byteCount: number): Buffer {
  if (byteCount >= MIN_UNPOOLED_BYTES) {
    return Buffer.allocUnsafeSlow(byteCount);
  }
  if (poolOffset + byteCount > pool.byteLength) {
    [pool, poolOffset] = [new ArrayBuffer(POOL_BYTES), 0];
  }
  poolOffset += byteCount;
  return Buffer.from(pool, poolOffset - byteCount, byteCount);
}

/** The result is one of {@link allocateBuffer}. */
export function copyToBuffer(bytes: Uint8Array): Buffer {
  const copy = allocateBuffer(bytes.length);
  copy.set(bytes);
  return copy;
}

/** Cloudflare's API converts an argument of any other type where it expects a string. */
export function convertToString(value: unknown): string {
  return String(value);
}

let lastCopy: Uint8Array | undefined;

/** Returns bytes that nobody may modify. The sends of a broadcast share one copy. */
export function copyBytes(value: unknown): Uint8Array {
  const bytes = viewBytes(value);
  if (bytes === undefined) {
    return Buffer.from(convertToString(value));
  }
  if (lastCopy === undefined) {
    queueMicrotask(() => (lastCopy = undefined));
  }
  if (lastCopy === undefined || Buffer.compare(bytes, lastCopy) !== 0) {
    lastCopy = copyToBuffer(bytes);
  }
  return lastCopy;
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : convertToString(error);
}

/** Runs `action` at once, and turns its exception into a rejection. */
export function callAsPromise<Value>(action: () => Value | Promise<Value>): Promise<Value> {
  return new Promise((resolve) => resolve(action()));
}
