import sortedBtree from 'sorted-btree';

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

/** A hash map, with a tree of its keys that only listing and adding or removing a key touch. */
export class SortedEntries {
  readonly #values = new Map<string, Uint8Array>();
  readonly #keys = new sortedBtree.default<string, undefined>(undefined, compareKeys);

  get(key: string): Uint8Array | undefined {
    return this.#values.get(key);
  }

  set(key: string, value: Uint8Array): void {
    if (this.#values.set(key, value).size > this.#keys.size) {
      this.#keys.set(key, undefined);
    }
  }

  delete(key: string): boolean {
    return this.#values.delete(key) && this.#keys.delete(key);
  }

  clear(): void {
    this.#values.clear();
    this.#keys.clear();
  }

  /** Starts at `start`, or before `end` if `isReversed`. No write may happen during the iteration. */
  *list(
    start: string,
    end: string | undefined,
    isReversed: boolean,
  ): Generator<[string, Uint8Array]> {
    const keys = isReversed
      ? this.#keys.entriesReversed(end, undefined, true)
      : this.#keys.entries(start);
    for (const [key] of keys) {
      const value = this.#values.get(key);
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
