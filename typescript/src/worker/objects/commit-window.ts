const DEFAULT_WINDOW_BYTES = 4 << 20;
/** A window has this many commits whose release is reported, so that it never drains. */
const CHECKPOINT_COUNT = 4;

/** Bounds the commits that have left an instance, and have not passed the node's output gate. */
export class CommitWindow {
  readonly #maxBytes: number;
  readonly #checkpoints: { readonly sequence: number; readonly sentBytes: number }[] = [];
  #sentBytes = 0;
  #releasedBytes = 0;

  constructor(maxBytes = DEFAULT_WINDOW_BYTES) {
    this.#maxBytes = maxBytes;
  }

  get isFull(): boolean {
    return this.#sentBytes - this.#releasedBytes > this.#maxBytes;
  }

  /** Whether the next commit has to ask for a report of its release. */
  get needsCheckpoint(): boolean {
    const coveredBytes = this.#checkpoints.at(-1)?.sentBytes ?? this.#releasedBytes;
    return this.#sentBytes - coveredBytes > this.#maxBytes / CHECKPOINT_COUNT;
  }

  addCommit(sequence: number, byteCount: number, wantsRelease: boolean): void {
    this.#sentBytes += byteCount;
    if (wantsRelease) {
      this.#checkpoints.push({ sequence, sentBytes: this.#sentBytes });
    }
  }

  handleRelease(sequence: number): void {
    while (this.#checkpoints[0] !== undefined && this.#checkpoints[0].sequence <= sequence) {
      this.#releasedBytes = this.#checkpoints[0].sentBytes;
      this.#checkpoints.shift();
    }
  }
}
