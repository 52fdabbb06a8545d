import { normalizeKey } from '../limits.js';
import { registerHostClass } from './cloneable.js';
import type { ObjectStore } from './object-store.js';
import { compareKeys } from './sorted-entries.js';
import { decodeValue, encodeValue, hasHeader } from './value-codec.js';

/** Starts the runtime's own keys. */
const RESERVED_PREFIX = '\0';
const MAX_CODE_POINT = 0x10ffff;
const [LAST_BEFORE_SURROGATES, FIRST_AFTER_SURROGATES] = [0xd7ff, 0xe000];

export interface ListOptions {
  start?: string;
  startAfter?: string;
  end?: string;
  prefix?: string;
  reverse?: boolean;
  limit?: number;
}

function checkKey(key: unknown): string {
  const text = normalizeKey('the key', key);
  if (text.startsWith(RESERVED_PREFIX)) {
    throw new TypeError('keys that start with U+0000 are reserved');
  }
  return text;
}

/** Returns the first key after all that start with `prefix`, if there is one. */
function findPrefixEnd(prefix: string): string | undefined {
  const codePoints = Array.from(prefix, (character) => character.codePointAt(0) ?? 0);
  for (let last; (last = codePoints.pop()) !== undefined;) {
    if (last < MAX_CODE_POINT) {
      const next = last === LAST_BEFORE_SURROGATES ? FIRST_AFTER_SURROGATES : last + 1;
      return String.fromCodePoint(...codePoints, next);
    }
  }
  return undefined;
}

function sortKeys(...keys: (string | undefined)[]): string[] {
  return keys.filter((key) => key !== undefined).sort(compareKeys);
}

/** Extends the `Uint8Array` of `key`, or creates it. */
export function appendBytes(store: ObjectStore, key: unknown, suffix: Uint8Array): void {
  const text = checkKey(key);
  const stored = store.get(text) ?? new Uint8Array();
  const prefix = hasHeader(stored) ? decodeValue(stored) : stored;
  if (!(prefix instanceof Uint8Array)) {
    throw new TypeError(`the value of "${text}" is not a Uint8Array`);
  }
  const value = new Uint8Array(prefix.length + suffix.length);
  value.set(prefix);
  value.set(suffix, prefix.length);
  if (hasHeader(value) || prefix !== stored) {
    store.put(text, encodeValue(value));
  } else {
    store.put(text, value, suffix);
  }
}

/** Cloudflare's `SyncKvStorage`. */
export class SyncKvStorage {
  readonly #store: ObjectStore;

  constructor(store: ObjectStore) {
    this.#store = store;
  }

  get(key: unknown): unknown {
    const bytes = this.#store.get(checkKey(key));
    return bytes && decodeValue(bytes);
  }

  put(key: unknown, value: unknown): void {
    this.#store.put(checkKey(key), encodeValue(value));
  }

  delete(key: unknown): boolean {
    return this.#store.delete(checkKey(key));
  }

  /** Later writes do not affect the result. */
  list(options: ListOptions = {}): IterableIterator<[string, unknown]> {
    const { start, startAfter, end, prefix = '', reverse = false, limit = Infinity } = options;
    if (start !== undefined && startAfter !== undefined) {
      throw new TypeError('list() cannot be called with both start and startAfter values.');
    }
    if (!(limit > 0)) {
      throw new TypeError('List limit must be positive.');
    }
    const firstKey = sortKeys(prefix, startAfter?.concat('\0') ?? start).at(-1) ?? '';
    const [endKey] = sortKeys(findPrefixEnd(prefix), end);
    const entries: [string, Uint8Array][] = [];
    for (const entry of this.#store.list(firstKey, endKey, reverse)) {
      if (!entry[0].startsWith(RESERVED_PREFIX) && entries.push(entry) >= limit) {
        break;
      }
    }
    return decodeEntries(entries);
  }
}

function* decodeEntries(entries: [string, Uint8Array][]): Generator<[string, unknown]> {
  for (const [key, bytes] of entries) {
    yield [key, decodeValue(bytes)];
  }
}

registerHostClass(SyncKvStorage);
