/** A seeded generator (xorshift32). */
export class Random {
  #state: number;

  constructor(seed: number) {
    this.#state = Math.imul(seed, 0x9e3779b1) | 1;
  }

  /** Returns a number from 0 to below 1. */
  drawFraction(): number {
    this.#state ^= this.#state << 13;
    this.#state ^= this.#state >>> 17;
    this.#state ^= this.#state << 5;
    return (this.#state >>> 0) / 2 ** 32;
  }

  drawInteger(bound: number): number {
    return Math.floor(this.drawFraction() * bound);
  }

  drawItem<Item>(items: readonly Item[]): Item | undefined {
    return items[this.drawInteger(items.length)];
  }
}

/** Returns a function that runs tasks in order, each after a random delay below `maxMillis`. */
export function createOrderedScheduler(maxMillis: number): (task: () => void) => void {
  const tasks: (() => void)[] = [];
  return (task) => {
    tasks.push(task);
    setTimeout(() => tasks.shift()?.(), Math.floor(Math.random() * maxMillis));
  };
}
