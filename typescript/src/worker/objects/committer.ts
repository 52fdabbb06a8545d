import { setImmediate } from 'node:timers';
import type { Channel } from '../channel.js';
import { describeError } from '../conversions.js';
import { logError } from '../error-log.js';
import { InputGate, runOutsideObject, type GateOwner } from '../input-gate.js';
import { MAX_ERROR_LENGTH } from '../limits.js';
import {
  forgetSuspect,
  recordDiscardedState,
  recordTaskEnd,
  recordTaskStart,
  type Suspect,
} from '../memory-guard.js';
import type { ActivateMessage, Commit, Failure, Result } from '../protocol.js';
import type { Origin } from '../section.js';
import { enqueueCheck } from '../sql/check-queue.js';
import { ObjectStore } from '../storage/object-store.js';
import { getMaxMemoryBytes, recordRunningGeneration } from '../watchdog.js';
import { CommitWindow } from './commit-window.js';
import { LargeMessages } from './large-messages.js';
import { LongTaskMeter } from './long-task-meter.js';

interface ReleaseWaiter {
  readonly sequence: number;
  readonly resolve: () => void;
  readonly reject: (error: Error) => void;
}

const HANDLER_FAILURE: Failure = { code: 'handler_failed', message: 'the handler threw' };

/** The node may refuse a larger response, which must not take an applied transaction with it. */
const MAX_JOINT_BODY_BYTES = 1 << 20;
const MAX_JOINT_HEADER_LENGTH = 4000;
/** The node counts this for each commit and for each operation. */
const NODE_OVERHEAD_BYTES = 96;

/** Decides at the end of an event's task whether its changes stay. */
export type EventFinisher = () => void;

/**
 * Turns an instance's writes and output into commits.
 *
 * Invariants: a commit is made only between macrotasks, so it holds whole tasks. Each event has one
 * commit, which holds nothing from before its task. Nothing is sent after {@link close}.
 */
export class Committer implements GateOwner, Suspect {
  readonly gate = new InputGate(this);
  readonly store: ObjectStore;
  readonly generation: number;
  readonly #channel: Channel;
  readonly #onClose: () => void;
  readonly #largeMessages = new LargeMessages();
  readonly #retentions = new Set<{ readonly cancel: (() => void) | undefined }>();
  #releaseWaiters: ReleaseWaiter[] = [];
  /** That of the code whose writes the next commit has. */
  #origin: Origin | undefined;
  #results: Result[] = [];
  /** Each of these waits for the window, and then has a commit without operations. */
  readonly #separateResults: Result[] = [];
  readonly #window: CommitWindow;
  #autoResponseMillis: number | undefined;
  #failureCount = 0;
  readonly #longTaskMeter = new LongTaskMeter();
  #hasLongTasks = false;
  #event: { readonly id: number; readonly finish: EventFinisher | undefined } | undefined;
  #lastSequence = 0;
  #wasBusy = false;
  #isCheckPending = false;
  #isTaskRunning = false;
  #isCommitScheduled = false;
  #closeReason: string | undefined;

  constructor(
    activation: ActivateMessage,
    channel: Channel,
    entries: [string, Uint8Array][],
    onClose: () => void,
  ) {
    this.generation = activation.g;
    this.#window = new CommitWindow(activation.windowBytes);
    this.#channel = channel;
    this.#onClose = onClose;
    this.store = new ObjectStore(
      {
        prepareAccess: () => this.#prepareAccess(),
        recordWrite: () => this.gate.recordWrite(),
        abort: (error) => this.failTransaction(error),
      },
      entries,
      activation.alarm,
      activation.maxStateBytes,
      // The node loads no larger state.
      getMaxMemoryBytes() / 2,
    );
    if (this.store.needsSeparateCheck) {
      this.#isCheckPending = true;
      this.#updateGate();
      enqueueCheck(() => this.#checkDatabase());
    }
  }

  get isClosed(): boolean {
    return this.#closeReason !== undefined;
  }

  get hasOpenWrites(): boolean {
    return this.store.hasSavepoint && this.store.hasChanges;
  }

  startTask(origin: Origin): void {
    if (this.#isCommitScheduled) {
      this.#commit();
    }
    this.#isTaskRunning = true;
    // A transaction that spans tasks belongs to the first.
    this.#origin ??= origin;
    this.#longTaskMeter.startTask();
    this.resumeTask();
  }

  resumeTask(): void {
    recordRunningGeneration(this.generation);
    recordTaskStart();
  }

  suspendTask(): void {
    recordRunningGeneration(0);
    if (!this.isClosed) {
      recordTaskEnd(this);
    }
  }

  /** Makes the running task the one of event `id`. */
  startEvent(id: number, finish?: EventFinisher): void {
    this.#event = { id, finish };
  }

  setAutoResponseTime(timeMillis: number | undefined): void {
    this.#autoResponseMillis = timeMillis;
  }

  /** Counts the exception of a handler that has no result, or whose result hides it. */
  recordFailure(): void {
    this.#failureCount++;
    this.#scheduleCommit();
  }

  finishTask(taskMillis: number): void {
    this.#hasLongTasks ||= this.#longTaskMeter.finishTask(taskMillis);
    if (!this.isClosed) {
      this.#event?.finish?.();
    }
    this.#commit();
    this.#isTaskRunning = false;
    this.suspendTask();
  }

  readFragment(socketId: number, byteCount: number): Uint8Array | undefined {
    this.#scheduleCommit();
    return this.#largeMessages.readFragment(socketId, byteCount);
  }

  dropLargeMessages(socketId: number): void {
    this.#largeMessages.dropMessages(socketId);
  }

  addResult(result: Result): void {
    if (this.store.hasSavepoint) {
      this.gate.recordForeignAccess();
    }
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
    return new Promise((resolve, reject) => {
      this.#releaseWaiters.push({ sequence: this.#lastSequence + 1, resolve, reject });
    });
  }

  /** Rolls back the running handler, which has not written, together with its calls. */
  refuseEvent(event: number, failure: Failure): void {
    this.store.rollBackSavepoint();
    while (this.#releaseWaiters.at(-1)?.sequence === this.#lastSequence + 1) {
      this.#releaseWaiters.pop()?.reject(new Error('the handler that made this call has refused'));
    }
    this.addResult({ event, failure });
  }

  handleRelease(sequence: number): void {
    while (this.#releaseWaiters[0] !== undefined && this.#releaseWaiters[0].sequence <= sequence) {
      this.#releaseWaiters.shift()?.resolve();
    }
    this.#window.handleRelease(sequence);
    if (this.#separateResults.length > 0) {
      this.#scheduleCommit();
    } else {
      this.#updateGate();
    }
  }

  /** Drops what is not committed, and makes the node start a new instance without the sockets. */
  abort(error: unknown): void {
    this.#endInstance(error, HANDLER_FAILURE, false);
  }

  /** Like {@link abort}, but if a handler is the cause, the other events run in the next instance. */
  failTransaction(error: unknown, failure = HANDLER_FAILURE): void {
    this.#endInstance(error, failure, this.#event?.finish !== undefined);
  }

  close(reason: string): void {
    this.#closeReason = reason;
    this.gate.close();
    this.#onClose();
    recordDiscardedState(this.store.memoryBytes);
    this.store.close();
    this.#largeMessages.close();
    forgetSuspect(this);
    this.#releaseWaiters = [];
    this.#retentions.forEach(({ cancel }) => cancel?.());
  }

  /** Precedes the instance's first task. Its commit opens the gate. */
  #checkDatabase(): void {
    this.#isCheckPending = false;
    if (!this.isClosed) {
      recordRunningGeneration(0);
      this.store.checkDatabase();
      this.#commit();
    }
  }

  #updateGate(): void {
    this.gate.setPaused(this.#window.isFull || this.#isCheckPending);
  }

  #prepareAccess(): void {
    if (this.#closeReason !== undefined) {
      throw new Error(`this instance of the object has ended: ${this.#closeReason}`);
    }
    this.gate.recordAccess();
  }

  /** A callback of Node.js can start a timer or a call outside a task. */
  #scheduleCommit(): void {
    if (!this.#isTaskRunning && !this.#isCommitScheduled) {
      this.#isCommitScheduled = true;
      runOutsideObject(() =>
        setImmediate(() => {
          this.#isCommitScheduled = false;
          if (!this.#isTaskRunning) {
            this.#commit();
          }
        }),
      );
    }
  }

  /** The running handler is rejected with `failure`, or its sender would repeat it without end. */
  #endInstance(error: unknown, failure: Failure, repeatsEvents: boolean): void {
    if (this.isClosed) {
      return;
    }
    if (this.#event?.finish !== undefined) {
      const event = this.#event.id;
      this.#sendCommit({ event, ops: [], results: [{ event, failure }], wantsRelease: false });
    }
    const message = describeError(error).slice(0, MAX_ERROR_LENGTH).toWellFormed();
    this.close(message);
    logError('An object was reset:', error, this);
    this.#channel.sendMessage({ t: 'abort', g: this.generation, message, repeatsEvents });
  }

  get #isBusy(): boolean {
    return (
      this.#retentions.size > 0 || !this.#largeMessages.isEmpty || this.#separateResults.length > 0
    );
  }

  #commit(): void {
    if (this.isClosed) {
      return;
    }
    try {
      // An asynchronous transaction holds back everything but the releases of earlier commits.
      const isHeld = this.store.hasSavepoint;
      const ops = isHeld ? [] : this.#largeMessages.convertOperations(this.store.takeOperations());
      // No commit follows a deletion. If the node refuses a response, it refuses the deletion too.
      const isLast = ops.some(([name]) => name === 'deleteObject');
      if (isLast) {
        this.#separateResults.splice(0).forEach((result) => this.#sendResult(result));
      }
      const results = isHeld ? [] : isLast ? this.#results.splice(0) : this.#takeSmallResults();
      const { eventId, principalName } = this.#origin ?? {};
      // The last writes of a request commit with its result, which follows even a deletion.
      const event = this.#event?.id ?? results.find((result) => result.event === eventId)?.event;
      const wantsRelease = this.#releaseWaiters.at(-1)?.sequence === this.#lastSequence + 1;
      const hasContent = event !== undefined || ops.length > 0 || results.length > 0;
      if (hasContent || wantsRelease || this.#failureCount > 0 || this.#isBusy !== this.#wasBusy) {
        const principal = event === undefined ? principalName : undefined;
        this.#sendCommit({ event, principal, ops, results, wantsRelease });
      }
      this.#origin = isHeld ? this.#origin : undefined;
      this.#sendSeparateResults();
    } catch (error) {
      this.failTransaction(error);
    }
  }

  #takeSmallResults(): Result[] {
    let bodyBytes = 0;
    return this.#results.splice(0).filter((result) => {
      const { body, headers } = result.response ?? {};
      const isSmall =
        body === undefined ||
        (bodyBytes + body.length <= MAX_JOINT_BODY_BYTES &&
          JSON.stringify(headers).length <= MAX_JOINT_HEADER_LENGTH);
      if (isSmall) {
        bodyBytes += body?.length ?? 0;
      } else {
        this.#separateResults.push(result);
      }
      return isSmall;
    });
  }

  #sendResult(result: Result): void {
    const event = this.#event;
    this.#sendCommit({ event: result.event, ops: [], results: [result], wantsRelease: false });
    this.#event = event;
  }

  #sendSeparateResults(): void {
    for (let result; !this.#window.isFull && (result = this.#separateResults.shift());) {
      this.#sendResult(result);
    }
    if (this.#window.needsCheckpoint) {
      this.#sendCommit({ event: undefined, ops: [], results: [], wantsRelease: true });
    }
    this.#updateGate();
  }

  #sendCommit(content: Omit<Commit, 'g' | 'sequence' | 'isBusy'>): void {
    const { event, principal, ops, results, wantsRelease } = content;
    const [g, sequence, isBusy] = [this.generation, this.#lastSequence + 1, this.#isBusy];
    const autoResponseMillis = this.#autoResponseMillis;
    const byteCount = this.#channel.sendCommit({
      g,
      sequence,
      event,
      principal,
      autoResponseMillis,
      failureCount: this.#failureCount || undefined,
      hasLongTasks: this.#hasLongTasks || undefined,
      ops,
      results,
      wantsRelease,
      isBusy,
    });
    this.#window.addCommit(
      sequence,
      byteCount + (ops.length + 1) * NODE_OVERHEAD_BYTES,
      wantsRelease,
    );
    this.#lastSequence = sequence;
    this.#wasBusy = isBusy;
    this.#failureCount = 0;
    this.#hasLongTasks = false;
    this.#event = this.#autoResponseMillis = undefined;
  }
}
