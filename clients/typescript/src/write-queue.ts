import type { ClientFrame } from './client-frames.js';
import { RejectedError, TenureError } from './errors.js';
import { LIMITS } from './limits.js';
import type { Position } from './position.js';
import type { FrameOfType } from './server-frames.js';

/** The answer to a write or a query. */
export interface Result {
  /** For a write, its own position. For a query, the last write that it could see. */
  readonly position: Position;
  /** Reading it throws if `isReplyErased`. */
  readonly reply: Uint8Array;
  /** Whether a purge erased the reply of an applied write before it arrived. */
  readonly isReplyErased?: true;
}

function createErasedResult(position: Position): Result {
  return {
    position,
    isReplyErased: true,
    get reply(): Uint8Array {
      throw new Error('the write was applied, and a purge has erased its reply');
    },
  };
}

/** A write that the client could not deliver. It is kept until it is resent or discarded. */
export interface HeldWrite {
  /** Callers must not modify it. */
  readonly payload: Uint8Array;
  /** `outcome` is `refused` if no client has sent the write, and otherwise `unknown`. */
  readonly error: TenureError;
}

/** A write of an ended client that this one continues. */
export interface AdoptedWrite {
  readonly payload: Uint8Array;
  readonly answer: Promise<Result>;
}

export type HoldCause = Pick<TenureError, 'code' | 'message'>;

/** What a later client needs in order to continue a write queue without repeating a write. */
export interface QueueState {
  readonly clientId: string;
  readonly confirmedThrough: number;
  readonly writes: readonly { payload: Uint8Array; firstSentAtMillis?: number | undefined }[];
  readonly principal?: string | undefined;
  /** The one that the client expected, in case it had no Welcome. */
  readonly configuredPrincipal?: string | undefined;
  /** The last position that the writes' author had seen. */
  readonly position?: Position | undefined;
  /** Set if the writes are held. */
  readonly holdCause?: HoldCause | undefined;
  /** Whether other clients may continue the same state. */
  readonly isShared?: boolean;
  /** Whether a string has the writes, although the unsaved `suspend()` has not marked them as sent. */
  readonly isSuspended?: boolean;
  readonly generation?: number | undefined;
  readonly decisionCount?: number;
  /** See {@link WriteQueue.highestNumber}. */
  readonly highestNumber?: number;
}

/** A queue's state without its payloads. */
export interface QueueProgress {
  readonly confirmedThrough: number;
  /** No write above this number has been sent. */
  readonly sentThrough: number;
  readonly lastNumber: number;
  /** That of the oldest write. */
  readonly firstSentAtMillis: number | undefined;
  readonly holdCause: HoldCause | undefined;
  readonly generation: number | undefined;
  /** How many held writes have been resent or discarded. The others are then renumbered. */
  readonly decisionCount: number;
}

/** The constraints that a copy in an offline store puts on sending. */
export interface SendLimits {
  /** The copy's `confirmedThrough`. A client that resumes it needs all later outcomes. */
  readonly releasedThrough: number;
  /** The copy calls the next write unsent, which must stay true until it is replaced. */
  readonly sendableThrough: number;
}

interface PendingWrite {
  readonly payload: Uint8Array;
  readonly resolve: (result: Result) => void;
  readonly reject: (error: TenureError) => void;
  /** Wall-clock time, which unlike the monotonic clock advances while the machine sleeps. */
  firstSentAtMillis: number | undefined;
  heldWrite?: HeldWrite;
}

/** Bounds the socket's send buffer, and the amount that a reconnect sends twice. */
const MAX_BYTES_IN_FLIGHT = 8 * 1024 * 1024;
/** Up to this `resendAgeMillis`, an object never answers `deduplication_expired` to a Hello. */
const MAX_RESEND_AGE_MILLIS = 12 * 60 * 60 * 1000;
/** An estimate of a pending write's memory beyond its payload, so that empty ones count too. */
export const WRITE_OVERHEAD_BYTES = 256;

/**
 * The unanswered writes of one client id, in order.
 *
 * Invariant (R16): the queue holds the numbers `confirmedThrough + 1` to `lastNumber` without
 * gaps, and a number always carries the same payload. A single write therefore cannot be
 * cancelled; `hold` stops all of them, and the client id is never used again.
 */
export class WriteQueue {
  readonly clientId: string;
  /** The principal of the first Welcome. The object deduplicates by principal and client id. */
  principal: string | undefined;
  /** The author's position, until the object has confirmed that it is in its history. */
  uncheckedPosition: Position | undefined;
  /** That of the object for which the writes were made, if their client knew it. */
  generation: number | undefined;
  /** See {@link QueueState.isSuspended}. */
  isSuspended = false;
  readonly #writes = new Map<number, PendingWrite>();
  #confirmedThrough: number;
  /** The last write on the current socket. */
  #writtenThrough: number;
  /** The last write that has a `firstSentAtMillis`. */
  #sentThrough: number;
  #queuedBytes = 0;
  #bytesInFlight = 0;
  #windowSize: number = LIMITS.maxUnconfirmedSends;
  /** If other clients may have the same writes, the `confirmedThrough` of their copies. */
  #sharedAfter: number | undefined;
  /** The object cannot keep the outcomes up to this number for any copy. */
  #forgottenThrough = 0;
  #isProbed = false;
  #lastRetryNumber = 0;
  #holdCause: HoldCause | undefined;
  #decisionCount = 0;
  #highestNumber = 0;

  constructor(clientId = createRandomId(), confirmedThrough = 0) {
    this.clientId = clientId;
    this.#confirmedThrough = this.#writtenThrough = this.#sentThrough = confirmedThrough;
  }

  /** Returns a queue that continues `state`, and its writes. */
  static restore(state: QueueState): { queue: WriteQueue; writes: AdoptedWrite[] } {
    const queue = new WriteQueue(state.clientId, state.confirmedThrough);
    queue.principal = state.principal;
    queue.uncheckedPosition = state.position;
    queue.generation = state.generation;
    queue.isSuspended = state.isSuspended === true;
    queue.#decisionCount = state.decisionCount ?? 0;
    queue.#highestNumber = state.highestNumber ?? 0;
    queue.#sharedAfter = state.isShared === true ? state.confirmedThrough : undefined;
    const writes = queue.#adoptWrites(state.writes);
    if (state.holdCause !== undefined) {
      queue.hold(new TenureError(state.holdCause.code, 'unknown', state.holdCause.message));
    }
    return { queue, writes };
  }

  /** The memory of the writes. */
  get queuedBytes(): number {
    return this.#queuedBytes;
  }

  get size(): number {
    return this.#writes.size;
  }

  /** The writes that the current socket has not carried. */
  get waitingCount(): number {
    return this.#confirmedThrough + this.size - this.#writtenThrough;
  }

  /** The highest number that any write has had. Unlike `lastNumber`, a decision does not lower it. */
  get highestNumber(): number {
    return Math.max(this.#highestNumber, this.#confirmedThrough + this.size);
  }

  get isShared(): boolean {
    return this.#sharedAfter !== undefined;
  }

  get isWindowFull(): boolean {
    return this.size >= this.#windowSize;
  }

  /** Sets how many writes may be unanswered. Each socket starts with the default. */
  setWindowSize(size: number = LIMITS.maxUnconfirmedSends): void {
    this.#windowSize = Math.max(1, Math.min(size, LIMITS.maxUnconfirmedSends));
  }

  /** Takes ownership of `payload`. */
  add(payload: Uint8Array, firstSentAtMillis?: number): Promise<Result> {
    return new Promise((resolve, reject) =>
      this.#appendWrite({ payload, resolve, reject, firstSentAtMillis }),
    );
  }

  /** Adds the writes that only `state`, a shared copy of this queue, has. No socket has carried any. */
  addMissingWrites(state: QueueState): AdoptedWrite[] {
    const { confirmedThrough, lastNumber } = this.getProgress();
    const isHeld = (this.#holdCause ?? state.holdCause) !== undefined;
    const listWritesAfter = (number: number) =>
      state.writes.slice(Math.max(0, number - state.confirmedThrough));
    // A decision renumbers the held writes of one copy.
    const missing = isHeld
      ? excludePayloads(listWritesAfter(confirmedThrough), this.listPayloads())
      : listWritesAfter(lastNumber);
    this.#highestNumber = Math.max(this.#highestNumber, state.highestNumber ?? 0);
    if (missing.length > 0) {
      if (state.confirmedThrough > lastNumber && !isHeld) {
        const message = 'the suspended client has received the answer';
        this.abandonAll(new TenureError('outcome_unknown', 'unknown', message));
        this.#writes.clear();
        this.#queuedBytes = 0;
        this.#confirmedThrough = this.#writtenThrough = this.#sentThrough = state.confirmedThrough;
      }
      this.#sharedAfter = this.#confirmedThrough;
    }
    return this.#adoptWrites(missing);
  }

  /** Returns the payloads above `afterNumber`, in order. */
  listPayloads(afterNumber = 0): Uint8Array[] {
    const payloads = [];
    let number = Math.max(afterNumber, this.#confirmedThrough);
    for (let write; (write = this.#writes.get(++number));) {
      payloads.push(write.payload);
    }
    return payloads;
  }

  getProgress(): QueueProgress {
    return {
      confirmedThrough: this.#confirmedThrough,
      sentThrough: this.#sentThrough,
      lastNumber: this.#confirmedThrough + this.size,
      firstSentAtMillis: this.#writes.get(this.#confirmedThrough + 1)?.firstSentAtMillis,
      holdCause: this.#holdCause,
      generation: this.generation,
      decisionCount: this.#decisionCount,
    };
  }

  /** Returns the queue's state. Its writes then count as sent, because a successor may send them. */
  suspend(): QueueState {
    const state = this.getState();
    this.#writes.forEach((write, number) => this.#markSent(write, number, Date.now()));
    return state;
  }

  getState(): QueueState {
    const writes = [...this.#writes.values()].map(({ payload, firstSentAtMillis }) => ({
      payload,
      firstSentAtMillis,
    }));
    return {
      clientId: this.clientId,
      confirmedThrough: this.#confirmedThrough,
      principal: this.principal,
      position: this.uncheckedPosition,
      holdCause: this.#holdCause,
      highestNumber: this.highestNumber,
      writes,
    };
  }

  /** Returns the fields of a Hello that let the owner deduplicate this queue. */
  getResumeState(): { clientId: string; confirmedThrough: number; resendAgeMillis: number } {
    const sentAtMillis = this.#writes.get(this.#confirmedThrough + 1)?.firstSentAtMillis;
    const ageMillis = sentAtMillis === undefined ? 0 : Math.max(1, Date.now() - sentAtMillis);
    return {
      clientId: this.clientId,
      confirmedThrough: this.#confirmedThrough,
      resendAgeMillis: this.#isProbed ? Math.max(ageMillis, MAX_RESEND_AGE_MILLIS + 1) : ageMillis,
    };
  }

  /** Whether `hold` would report an outcome as `unknown` that the object may know. */
  needsProbe(): boolean {
    const mayBeSent = this.#sharedAfter !== undefined || this.getResumeState().resendAgeMillis > 0;
    return mayBeSent && !this.#isProbed && !this.isRecentlySent();
  }

  /** Makes an object that does not know the client id refuse this queue's Hello as expired. */
  markProbed(): void {
    this.#isProbed = true;
  }

  /**
   * Whether the oldest write was sent, and can still be deduplicated. False for a shared queue,
   * whose writes `suspend` may have marked without sending them.
   */
  isRecentlySent(): boolean {
    const ageMillis = this.getResumeState().resendAgeMillis;
    return this.#sharedAfter === undefined && ageMillis > 0 && ageMillis < MAX_RESEND_AGE_MILLIS;
  }

  /** Returns the Sends that are due. Those that only `limits` delay count as sent already. */
  takeFrames(nowMillis: number, limits: SendLimits | undefined): ClientFrame[] {
    const releasedThrough = limits?.releasedThrough ?? this.#confirmedThrough;
    const frames: ClientFrame[] = [];
    let byteCount = this.#bytesInFlight;
    for (let number = this.#writtenThrough + 1; ; number++) {
      const write = this.#writes.get(number);
      if (
        write === undefined ||
        number - releasedThrough > this.#windowSize ||
        byteCount >= MAX_BYTES_IN_FLIGHT
      ) {
        return frames;
      }
      this.#markSent(write, number, nowMillis);
      byteCount += write.payload.length;
      if (number <= (limits?.sendableThrough ?? number)) {
        this.#writtenThrough = number;
        this.#bytesInFlight = byteCount;
        // Another client with the same writes needs their outcomes. A node that ignores `isShared`
        // keeps those above `confirmedThrough`, so a shared queue reports the least that it can.
        const confirmedThrough = Math.max(
          this.#sharedAfter ?? releasedThrough,
          number - this.#windowSize,
          this.#forgottenThrough,
        );
        const isShared = this.#sharedAfter !== undefined;
        frames.push({ type: 'send', number, confirmedThrough, payload: write.payload, isShared });
      }
    }
  }

  /** Applies a Retry. Returns false if it asks for an answered write, which needs a new socket. */
  applyRetry(fromNumber: number): boolean {
    this.rewind(fromNumber);
    // A repeated Retry may mean that the object has no room for another outcome.
    const mustRelease = this.#sharedAfter !== undefined && fromNumber === this.#lastRetryNumber;
    this.#lastRetryNumber = fromNumber;
    if (fromNumber <= this.#confirmedThrough || mustRelease) {
      this.#forgottenThrough = this.#confirmedThrough;
    }
    return fromNumber > this.#confirmedThrough;
  }

  /** Makes the unanswered writes from `fromNumber` on due again. */
  rewind(fromNumber = 0): void {
    while (this.#writtenThrough >= fromNumber && this.#writtenThrough > this.#confirmedThrough) {
      this.#bytesInFlight -= this.#writes.get(this.#writtenThrough--)?.payload.length ?? 0;
    }
  }

  /** Settles the oldest write. Returns false if `frame` skips a number. */
  applyAnswer(frame: FrameOfType<'confirm' | 'reject'>): boolean {
    if (frame.number <= this.#confirmedThrough) {
      return true;
    }
    const write = this.#writes.get(frame.number);
    if (write === undefined || frame.number !== this.#confirmedThrough + 1) {
      return false;
    }
    this.#writes.delete(frame.number);
    this.#confirmedThrough = frame.number;
    this.#queuedBytes -= write.payload.length + WRITE_OVERHEAD_BYTES;
    if (frame.number <= this.#writtenThrough) {
      this.#bytesInFlight -= write.payload.length;
    } else {
      this.#writtenThrough = frame.number;
    }
    if (frame.type === 'confirm') {
      const { position, reply } = frame;
      write.resolve(frame.isReplyErased ? createErasedResult(position) : { position, reply });
    } else if (frame.position.sequence === 0) {
      // Another client with the same writes has received the answer.
      write.reject(new TenureError(frame.code, 'unknown', frame.message));
    } else {
      write.reject(new RejectedError(frame.code, frame.message, frame.position));
    }
    return true;
  }

  /** Fails every write as `unknown`, but leaves it pending for the next client of the store. */
  abandonAll(cause: TenureError): void {
    const unknown = cause.withOutcome('unknown');
    this.#writes.forEach((write) => write.reject(unknown));
  }

  /** Fails every write, as `unknown` if any client may have sent it, and keeps it as held. */
  hold(cause: TenureError): void {
    const refused = cause.withOutcome('refused');
    const unknown = cause.withOutcome('unknown');
    this.#holdCause = { code: cause.code, message: cause.message };
    for (const write of this.#writes.values()) {
      const isUnsent = write.firstSentAtMillis === undefined && !this.isShared && !this.isSuspended;
      write.heldWrite = { payload: write.payload, error: isUnsent ? refused : unknown };
      write.reject(write.heldWrite.error);
    }
  }

  listHeldWrites(): HeldWrite[] {
    return [...this.#writes.values()].flatMap(({ heldWrite }) => heldWrite ?? []);
  }

  removeHeldWrites(decidedWrites: ReadonlySet<HeldWrite | undefined>): void {
    const remaining = [...this.#writes.values()].filter(
      ({ heldWrite }) => !decidedWrites.has(heldWrite),
    );
    this.#highestNumber = this.highestNumber;
    this.#decisionCount += this.size - remaining.length;
    this.#writes.clear();
    this.#queuedBytes = 0;
    this.#sentThrough = this.#confirmedThrough;
    remaining.forEach((write) => this.#appendWrite(write));
  }

  #adoptWrites(writes: QueueState['writes']): AdoptedWrite[] {
    return writes.map(({ payload, firstSentAtMillis }) => {
      const answer = this.add(payload, firstSentAtMillis);
      // The application has not made this call, and learns of a failure through the held writes.
      answer.catch(() => undefined);
      return { payload, answer };
    });
  }

  #appendWrite(write: PendingWrite): void {
    const number = this.#confirmedThrough + this.size + 1;
    this.#writes.set(number, write);
    this.#queuedBytes += write.payload.length + WRITE_OVERHEAD_BYTES;
    if (write.firstSentAtMillis !== undefined) {
      this.#sentThrough = number;
    }
  }

  #markSent(write: PendingWrite, number: number, nowMillis: number): void {
    write.firstSentAtMillis ??= nowMillis;
    this.#sentThrough = Math.max(this.#sentThrough, number);
  }
}

/** Each of `payloads`, which it consumes, excludes one write. */
function excludePayloads(
  writes: QueueState['writes'],
  payloads: Uint8Array[],
): QueueState['writes'] {
  return writes.filter(({ payload }) => {
    const index = payloads.findIndex(
      (other) =>
        other.length === payload.length && other.every((byte, offset) => byte === payload[offset]),
    );
    if (index >= 0) {
      payloads.splice(index, 1);
    }
    return index < 0;
  });
}

/** Returns 128 random bits. `crypto.randomUUID` is missing on pages served without TLS. */
export function createRandomId(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) =>
    byte.toString(16).padStart(2, '0'),
  ).join('');
}
