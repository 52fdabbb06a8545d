/**
 * Keeps an interval between two batches of one kind of frame, so that an overloaded node gets
 * fewer, fuller packets.
 */
export class BatchPacer {
  readonly #onReleased: () => void;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(onReleased: () => void) {
    this.#onReleased = onReleased;
  }

  get isHolding(): boolean {
    return this.#timer !== undefined;
  }

  /** Holds the next batch for `intervalMillis`. */
  recordBatch(intervalMillis: number): void {
    this.release();
    if (intervalMillis > 0) {
      this.#timer = setTimeout(() => {
        this.release();
        this.#onReleased();
      }, intervalMillis);
    }
  }

  release(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}
