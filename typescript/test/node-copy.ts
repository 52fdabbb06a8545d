import type { Operation } from '../src/worker/protocol.js';

/** The keys that a node has after it has applied a worker's operations. */
export class NodeCopy {
  readonly #values = new Map<string, Buffer>();

  applyOperations(operations: readonly Operation[]): void {
    for (const operation of operations) {
      if (operation[0] === 'put') {
        this.#values.set(operation[1], Buffer.from(operation[2]));
      } else if (operation[0] === 'overwrite') {
        this.#getValue(operation[1]).set(operation[3], operation[2]);
      } else if (operation[0] === 'delete') {
        this.#values.delete(operation[1]);
      } else {
        throw new Error(`the model has no operation ${operation[0]}`);
      }
    }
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
