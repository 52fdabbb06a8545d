import sortedBtree from 'sorted-btree';
import { allocateBuffer, MIN_UNPOOLED_BYTES, viewAsBuffer } from '../conversions.js';

/** Orders keys as their UTF-8 bytes, in which surrogates follow all other code units. */
export function compareKeys(left: string, right: string): number {
  const length = Math.min(left.length, right.length);
  for (let index = 0; index < length; index++) {
    if (left.charCodeAt(index) !== right.charCodeAt(index)) {
      return (left.codePointAt(index) ?? 0) - (right.codePointAt(index) ?? 0);
    }
  }
  return left.length - right.length;
}

const ENTRY_OVERHEAD_BYTES = 48;

/** Returns what the node counts for an entry besides its value. */
export function getKeyBytes(key: string): number {
  return ENTRY_OVERHEAD_BYTES + Buffer.byteLength(key);
}

type KeyTree = InstanceType<typeof sortedBtree.default<string, undefined>>;

/**
 * A smaller value is kept as a Latin-1 string. An array of its own costs about 200 bytes more and
 * an allocation outside the heap, and one from a pool would retain the pool's whole block.
 */
const MIN_ARRAY_BYTES = MIN_UNPOOLED_BYTES;

/** A hash map. From the first listing on, it also maintains a tree of its keys. */
export class SortedEntries {
  readonly #values = new Map<string, Uint8Array | string>();
  #keys: KeyTree | undefined;
  #byteCount = 0;

  /** The size that counts against the node's limit for a state. */
  get byteCount(): number {
    return this.#byteCount;
  }

  get count(): number {
    return this.#values.size;
  }

  getValueLength(key: string): number | undefined {
    return this.#values.get(key)?.length;
  }

  /** Nobody may modify the result. */
  get(key: string): Uint8Array | undefined {
    const value = this.#values.get(key);
    if (typeof value !== 'string') {
      return value;
    }
    const bytes = allocateBuffer(value.length);
    bytes.write(value, 'latin1');
    return bytes;
  }

  set(key: string, value: Uint8Array): void {
    const oldLength = this.getValueLength(key);
    this.#values.set(
      key,
      value.length < MIN_ARRAY_BYTES ? viewAsBuffer(value).toString('latin1') : value,
    );
    this.#byteCount += value.length - (oldLength ?? 0);
    if (oldLength === undefined) {
      this.#byteCount += getKeyBytes(key);
      this.#keys?.set(key, undefined);
    }
  }

  delete(key: string): void {
    const length = this.getValueLength(key);
    this.#byteCount -= length === undefined ? 0 : getKeyBytes(key) + length;
    this.#values.delete(key);
    this.#keys?.delete(key);
  }

  clear(): void {
    this.#values.clear();
    this.#byteCount = 0;
    this.#keys = undefined;
  }

  /** Starts at `start`, or before `end` if `isReversed`. No write may happen during the iteration. */
  *list(
    start: string,
    end: string | undefined,
    isReversed: boolean,
  ): Generator<[string, Uint8Array]> {
    this.#keys ??= new sortedBtree.default<string, undefined>(
      Array.from(this.#values.keys(), (key) => [key, undefined]),
      compareKeys,
    );
    const keys = isReversed
      ? this.#keys.entriesReversed(end, undefined, true)
      : this.#keys.entries(start);
    for (const [key] of keys) {
      const value = this.get(key);
      if (
        !value ||
        compareKeys(key, start) < 0 ||
        (end !== undefined && compareKeys(key, end) >= 0)
      ) {
        return;
      }
      yield [key, value];
    }
  }
}
