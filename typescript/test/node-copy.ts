import type { Operation } from '../src/worker/protocol.js';
import { getPageKey } from '../src/worker/sql/page-file.js';

/** The keys that a node has after it has applied a worker's operations. */
export class NodeCopy {
  readonly #values = new Map<string, Buffer>();

  applyOperations(operations: readonly Operation[]): void {
    for (const operation of operations) {
      if (operation[0] === 'put') {
        this.#values.set(operation[1], Buffer.from(operation[2]));
      } else if (operation[0] === 'patch') {
        for (let ranges = Buffer.from(operation[2]); ranges.length > 0;) {
          const end = 8 + ranges.readUInt32BE(4);
          this.overwriteValue(
            getPageKey(operation[1]),
            ranges.readUInt32BE(),
            ranges.subarray(8, end),
          );
          ranges = ranges.subarray(end);
        }
      } else if (operation[0] === 'delete') {
        this.#values.delete(operation[1]);
      } else {
        throw new Error(`the model has no operation ${operation[0]}`);
      }
    }
  }

  overwriteValue(key: string, offset: number, bytes: Uint8Array): void {
    this.#getValue(key).set(bytes, offset);
  }

  /** Returns copies, as an activation does. */
  listEntries(): [string, Uint8Array][] {
    return Array.from(this.#values, ([key, value]) => [key, new Uint8Array(value)]);
  }

  hasText(text: string): boolean {
    return [...this.#values.values()].some((value) => value.includes(text));
  }

  #getValue(key: string): Buffer {
    const value = this.#values.get(key);
    if (value === undefined) {
      throw new Error(`an overwrite names the absent key ${JSON.stringify(key)}`);
    }
    return value;
  }
}
