import { TenureError } from './errors.js';
import {
  WRITE_OVERHEAD_BYTES,
  WriteQueue,
  type AdoptedWrite,
  type HeldWrite,
  type QueueState,
  type Result,
} from './write-queue.js';

/**
 * All unanswered writes of a client: the adopted queues, then its own, and those that are held.
 *
 * Invariant: a write leaves only with the object's answer, or by the application's decision. No
 * new write is added to an adopted queue. Any number of clients can therefore resume the same state,
 * and a client id and number still name one write.
 */
export class WriteChain {
  #adoptedQueues: WriteQueue[] = [];
  #ownQueue = new WriteQueue();
  #heldQueues: WriteQueue[] = [];
  readonly #maxQueuedBytes: number;
  /**
   * A queue's writes may build on those of the earlier queues of its batch. The client's own queue
   * is in batch 0, with the queues that it has adopted before it could send.
   */
  readonly #batchNumbers = new WeakMap<WriteQueue, number>();
  #lastBatchNumber = 0;
  /** The adopted queue that is tried ahead of an expired one. */
  #probedQueue: WriteQueue | undefined;

  readonly #getCreationTime: (queue: WriteQueue) => number;

  /** `getCreationTime` orders the adopted queues. Those of equal times keep the order of adoption. */
  constructor(maxQueuedBytes: number, getCreationTime: (queue: WriteQueue) => number) {
    this.#maxQueuedBytes = maxQueuedBytes;
    this.#getCreationTime = getCreationTime;
  }

  /** The queue whose client id the socket uses. */
  get current(): WriteQueue {
    return this.#probedQueue ?? this.#adoptedQueues[0] ?? this.#ownQueue;
  }

  get ownQueue(): WriteQueue {
    return this.#ownQueue;
  }

  get isOwnQueueCurrent(): boolean {
    return this.current === this.#ownQueue;
  }

  get pendingQueues(): WriteQueue[] {
    return [...this.#adoptedQueues, this.#ownQueue];
  }

  get queues(): WriteQueue[] {
    return [...this.#heldQueues, ...this.#adoptedQueues, this.#ownQueue];
  }

  /** The number of pending writes, which excludes the held ones. */
  get size(): number {
    return this.#adoptedQueues.reduce((sum, queue) => sum + queue.size, this.#ownQueue.size);
  }

  /** Takes ownership of `payload`. Throws `queue_full` without consuming a number. */
  add(payload: Uint8Array): Promise<Result> {
    const queuedBytes =
      sumBytes(this.#heldQueues) + sumBytes(this.#adoptedQueues) + this.#ownQueue.queuedBytes;
    if (queuedBytes + payload.length + WRITE_OVERHEAD_BYTES > this.#maxQueuedBytes) {
      const heldCount = this.#heldQueues.reduce((sum, queue) => sum + queue.size, 0);
      const message = `${this.size} pending and ${heldCount} held writes fill maxPendingBytes=${this.#maxQueuedBytes}`;
      throw new TenureError('queue_full', 'refused', message, 100);
    }
    return this.#ownQueue.add(payload);
  }

  /**
   * Continues `state`, ahead of the client's own writes and of later resumed ones, which may wait for
   * it, and returns its pending writes. `current` may change.
   */
  adopt(state: QueueState): AdoptedWrite[] {
    const { queue, writes } = WriteQueue.restore(state);
    if (state.holdCause !== undefined) {
      this.#heldQueues.push(queue);
      return [];
    }
    if (queue.size > 0) {
      const timeMillis = this.#getCreationTime(queue);
      const minIndex =
        this.#adoptedQueues.findLastIndex((other) => this.#getCreationTime(other) <= timeMillis) +
        1;
      const successor =
        this.#adoptedQueues.slice(minIndex).find(({ isShared }) => isShared) ?? this.#ownQueue;
      successor.rewind();
      successor.setWindowSize();
      this.#adoptedQueues.splice(this.pendingQueues.indexOf(successor), 0, queue);
      this.#batchNumbers.set(queue, this.#lastBatchNumber);
    }
    return writes;
  }

  /**
   * Adds what `queue` lacks of `state`, which is a suspended copy of it, and returns the pending
   * ones of those writes. If one copy is held, so is the result. Precedes the first socket.
   */
  extendQueue(queue: WriteQueue, state: QueueState): AdoptedWrite[] {
    const holdCause = queue.getProgress().holdCause ?? state.holdCause;
    const writes = queue.addMissingWrites(state);
    if (holdCause === undefined) {
      return writes;
    }
    if (writes.length > 0) {
      this.holdQueues([queue], new TenureError(holdCause.code, 'unknown', holdCause.message));
    }
    return [];
  }

  /** Precedes the first socket. */
  sortAdoptedQueues(): void {
    this.#adoptedQueues.sort(
      (left, right) => this.#getCreationTime(left) - this.#getCreationTime(right),
    );
  }

  /** Makes the queues that are adopted from now on independent of all others. */
  startBatch(): void {
    this.#lastBatchNumber++;
  }

  /** Drops the current queue if it is adopted and empty. Returns whether `current` has changed. */
  advanceQueue(): boolean {
    const queue = this.current;
    const isFinished = queue !== this.#ownQueue && queue.size === 0;
    if (isFinished) {
      this.#removeAdoptedQueues([queue]);
    }
    return isFinished;
  }

  /**
   * After an expiry, makes the batch's next queue of unknown outcome current. If the object knows
   * its client id, it has not waited for the expired queue. Without such a queue, returns false and
   * makes the first one current. Nothing is held before that, so a crash keeps the batch's order.
   */
  probeNextQueue(): boolean {
    this.current.rewind();
    this.current.setWindowSize();
    this.#probedQueue = this.listCurrentBatch()
      .slice(1)
      .find((queue) => queue.needsProbe());
    this.#probedQueue?.markProbed();
    return this.#probedQueue !== undefined;
  }

  /** Returns the pending queues of the current one's batch, in order. */
  listCurrentBatch(): WriteQueue[] {
    const getBatchNumber = (queue: WriteQueue) => this.#batchNumbers.get(queue) ?? 0;
    return this.pendingQueues.filter(
      (queue) => getBatchNumber(queue) === getBatchNumber(this.current),
    );
  }

  /** Holds the writes of `queues`, which are pending. The next socket needs a new Hello. */
  holdQueues(queues: readonly WriteQueue[], cause: TenureError): void {
    this.removeQueues(queues);
    queues.forEach((queue) => this.#holdQueue(queue, cause));
  }

  removeQueues(queues: readonly WriteQueue[]): void {
    this.#removeAdoptedQueues(queues);
    this.#heldQueues = this.#heldQueues.filter((queue) => !queues.includes(queue));
    if (queues.includes(this.#ownQueue)) {
      const { generation } = this.#ownQueue;
      this.#ownQueue = new WriteQueue();
      this.#ownQueue.generation = generation;
    }
  }

  holdAll(cause: TenureError): void {
    this.holdQueues(this.pendingQueues, cause);
  }

  listHeldWrites(): HeldWrite[] {
    return this.#heldQueues.flatMap((queue) => queue.listHeldWrites());
  }

  /** Queues `writes` as new ones, in the given order. They already count as queued bytes. */
  resendHeldWrites(writes: readonly HeldWrite[]): Promise<Result>[] {
    this.discardHeldWrites(writes);
    return writes.map(({ payload }) => this.#ownQueue.add(payload));
  }

  /** Throws, and changes nothing, unless `writes` are distinct and held. */
  discardHeldWrites(writes: readonly HeldWrite[]): void {
    const heldWrites = new Set(this.listHeldWrites());
    const index = writes.findIndex((write) => !heldWrites.delete(write));
    if (index >= 0) {
      throw new TypeError(`writes[${index}] is repeated, or is not in listHeldWrites()`);
    }
    const decidedWrites = new Set(writes);
    this.#heldQueues.forEach((queue) => queue.removeHeldWrites(decidedWrites));
    this.#heldQueues = this.#heldQueues.filter((queue) => queue.size > 0);
  }

  #removeAdoptedQueues(queues: readonly WriteQueue[]): void {
    this.#adoptedQueues = this.#adoptedQueues.filter((queue) => !queues.includes(queue));
    if (this.#probedQueue !== undefined && queues.includes(this.#probedQueue)) {
      this.#probedQueue = undefined;
    }
  }

  #holdQueue(queue: WriteQueue, cause: TenureError): void {
    queue.hold(cause);
    if (queue.size > 0) {
      this.#heldQueues.push(queue);
    }
  }
}

function sumBytes(queues: readonly WriteQueue[]): number {
  return queues.reduce((sum, queue) => sum + queue.queuedBytes, 0);
}
