import { setImmediate } from 'node:timers';
import type { Channel } from '../channel.js';
import { describeError } from '../conversions.js';
import { runOutsideObject, type GateOwner } from '../input-gate.js';
import { forgetSuspect, recordTaskEnd, recordTaskStart, type Suspect } from '../memory-guard.js';
import type { Operation, Result } from '../protocol.js';
import { ObjectStore } from '../storage/object-store.js';
import { recordRunningGeneration } from '../watchdog.js';
import { LargeMessages } from './large-messages.js';

interface ReleaseWaiter {
  readonly sequence: number;
  readonly resolve: () => void;
}

/** Decides at the end of an event's task whether its changes stay. */
export type EventFinisher = () => void;

/**
 * Turns an instance's writes and output into commits.
 *
 * Invariants: a commit is made only between macrotasks, so it holds whole ones. Each event has one
 * commit, which holds nothing from before its task. Nothing is sent after {@link close}.
 */
export class Committer implements GateOwner, Suspect {
  readonly store: ObjectStore;
  readonly generation: number;
  readonly #channel: Channel;
  readonly #onClose: () => void;
  readonly #largeMessages = new LargeMessages();
  readonly #retentions = new Set<{ readonly cancel: (() => void) | undefined }>();
  #releaseWaiters: ReleaseWaiter[] = [];
  #effects: Operation[] = [];
  #results: Result[] = [];
  #event: { readonly id: number; readonly finish: EventFinisher | undefined } | undefined;
  #lastSequence = 0;
  #wasBusy = false;
  #isTaskRunning = false;
  #isCommitScheduled = false;
  #closeReason: string | undefined;

  constructor(
    generation: number,
    channel: Channel,
    state: { entries: [string, Uint8Array][]; alarm: number | undefined },
    onClose: () => void,
  ) {
    this.generation = generation;
    this.#channel = channel;
    this.#onClose = onClose;
    this.store = new ObjectStore(this, state.entries, state.alarm);
  }

  get isClosed(): boolean {
    return this.#closeReason !== undefined;
  }

  startTask(): void {
    if (this.#isCommitScheduled) {
      this.#commit();
    }
    this.#isTaskRunning = true;
    recordRunningGeneration(this.generation);
    recordTaskStart();
  }

  /** Makes the running task the one of event `id`. */
  startEvent(id: number, finish?: EventFinisher): void {
    this.#event = { id, finish };
  }

  finishTask(): void {
    this.#event?.finish?.();
    this.#commit();
    this.#isTaskRunning = false;
    recordRunningGeneration(0);
    if (!this.isClosed) {
      recordTaskEnd(this);
    }
  }

  prepareWrite(): void {
    if (this.#closeReason !== undefined) {
      throw new Error(`this instance of the object has ended: ${this.#closeReason}`);
    }
    this.#scheduleCommit();
  }

  emitOperation(operation: Operation): void {
    this.prepareWrite();
    const last = this.#effects.at(-1);
    // A loop over the sockets repeats one message, which the node then copies and counts once.
    if (operation[0] === 'send' && last?.[0] === 'send' && last[2] === operation[2]) {
      const socketIds = typeof last[1] === 'number' ? (last[1] = [last[1]]) : last[1];
      socketIds.push(...[operation[1]].flat());
    } else {
      this.#effects.push(operation);
    }
  }

  /** Drops the operations of the running event, other than those of the store. */
  dropEffects(): void {
    this.#effects = [];
  }

  readFragment(socketId: number, byteCount: number): Uint8Array | undefined {
    this.#scheduleCommit();
    return this.#largeMessages.readFragment(socketId, byteCount);
  }

  dropLargeMessages(socketId: number): void {
    this.#largeMessages.dropMessages(socketId);
  }

  addResult(result: Result): void {
    this.#results.push(result);
    this.#scheduleCommit();
  }

  retain(cancel?: () => void): () => void {
    const retention = { cancel };
    if (this.isClosed) {
      cancel?.();
    }
    this.#retentions.add(retention);
    this.#scheduleCommit();
    return () => {
      this.#retentions.delete(retention);
      this.#scheduleCommit();
    };
  }

  waitForOutputGate(): Promise<void> {
    this.#scheduleCommit();
    return new Promise((resolve) => {
      this.#releaseWaiters.push({ sequence: this.#lastSequence + 1, resolve });
    });
  }

  handleRelease(sequence: number): void {
    while (this.#releaseWaiters[0] !== undefined && this.#releaseWaiters[0].sequence <= sequence) {
      this.#releaseWaiters.shift()?.resolve();
    }
  }

  /** Commits the running event, and leaves the waiting ones to a new instance. */
  abortAfterCommit(error: unknown): void {
    this.#commit();
    this.abort(error, true);
  }

  /** Drops what is not committed, and makes the node start a new instance. */
  abort(error: unknown, repeatsEvents = false): void {
    if (!this.isClosed) {
      const message = describeError(error);
      this.close(message);
      console.error('An object was reset:', error);
      this.#channel.sendMessage({ t: 'abort', g: this.generation, message, repeatsEvents });
    }
  }

  close(reason: string): void {
    this.#closeReason = reason;
    this.#onClose();
    this.store.close();
    this.#largeMessages.close();
    forgetSuspect(this);
    this.#releaseWaiters = [];
    this.#retentions.forEach(({ cancel }) => cancel?.());
  }

  /** Code can also continue outside a task, for example after the I/O of a Node.js module. */
  #scheduleCommit(): void {
    if (!this.#isTaskRunning && !this.#isCommitScheduled) {
      this.#isCommitScheduled = true;
      runOutsideObject(() =>
        setImmediate(() => {
          this.#isCommitScheduled = false;
          this.#commit();
        }),
      );
    }
  }

  #takeOperations(): Operation[] {
    const operations = this.store.takeOperations();
    for (const effect of this.#effects.splice(0)) {
      operations.push(...this.#largeMessages.convertOperation(effect));
    }
    return operations;
  }

  #commit(): void {
    if (this.isClosed) {
      return;
    }
    try {
      // An asynchronous transaction holds back everything but the releases of earlier commits.
      const isHeld = this.store.hasSavepoint;
      const ops = isHeld ? [] : this.#takeOperations();
      const results = isHeld ? [] : this.#results.splice(0);
      const event = this.#event?.id;
      const sequence = this.#lastSequence + 1;
      const wantsRelease = this.#releaseWaiters.at(-1)?.sequence === sequence;
      const isBusy = this.#retentions.size > 0 || !this.#largeMessages.isEmpty;
      const hasContent = event !== undefined || ops.length > 0 || results.length > 0;
      if (hasContent || wantsRelease || isBusy !== this.#wasBusy) {
        const g = this.generation;
        this.#channel.sendCommit({ g, sequence, event, ops, results, wantsRelease, isBusy });
        this.#lastSequence = sequence;
        this.#wasBusy = isBusy;
        this.#event = undefined;
      }
    } catch (error) {
      this.abort(error);
    }
  }
}
