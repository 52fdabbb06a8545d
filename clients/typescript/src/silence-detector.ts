import type { RoundTripEstimate } from './round-trip-estimate.js';

/** One tick before the Ping, and two for its Pong. */
const TICKS_BEFORE_SUSPICION = 3;
/** Spreads the second sockets of a stalled node's clients, and spares most after a short stall. */
const MAX_JITTER_TICKS = 2;
const TICKS_PER_HANDSHAKE = 4;
const MIN_TICKS_PER_STALL = 6;
const MIN_TICKS_PER_TIMEOUT = 6;
/** A Ping is due this often, also during a download, which delays the node's own pings. */
const PING_INTERVAL_MILLIS = 4000;
/** Twice the longest interval between the Pongs of a node that defers its answers to Pings. */
const MIN_DEFERRED_TIMEOUT_MILLIS = 3000;

export interface SilenceListener {
  isAwaitingAnswer(): boolean;
  /** Returns the share of the timeout after which a node that sends only Pongs is stalled. */
  getStallShare?(): number;
  sendPing(): void;
  onSuspicionChanged(isSuspected: boolean): void;
  onTimeout(): void;
}

/**
 * Detects that the node of one socket is paused or unreachable: it is suspected after a few round
 * trips without a message, and given up after the timeout. Counting timer ticks, not time, keeps a
 * throttled background tab from blaming the node.
 *
 * A node that answers Pings is also suspected, as stalled, if an awaited answer is overdue and no
 * other frame arrives. That alone never ends the socket.
 */
export class SilenceDetector {
  /** Another socket would repeat a large transfer, so a suspicion then takes half the timeout. */
  isTransferring = false;
  /** Another socket would add to an overload, so a suspicion waits as it does in a transfer. */
  isNodeOverloaded = false;
  /** Until the first frame other than a Pong, a suspicion waits as it does in an overload. */
  isNodeStarting = false;
  /** Whether the last message had a Pong with id 0, so that a Ping draws no prompt answer. */
  arePingsDeferred = false;
  readonly #timeoutMillis: number;
  readonly #roundTrip: RoundTripEstimate;
  readonly #listener: SilenceListener;
  readonly #jitterTickCount = Math.floor(Math.random() * (MAX_JITTER_TICKS + 1));
  #timer: ReturnType<typeof setTimeout> | undefined;
  #silentTickCount = 0;
  #silentMillis = 0;
  #millisSincePing = 0;
  #suspicionTickCount = TICKS_PER_HANDSHAKE;
  #hasReceivedSinceTick = false;
  #stalledMillis = 0;
  #stallFactor = 1;
  #isSilent = false;
  #isStalled = false;
  #isIdle = false;
  #isFailureLikely = false;

  constructor(timeoutMillis: number, roundTrip: RoundTripEstimate, listener: SilenceListener) {
    this.#timeoutMillis = timeoutMillis;
    this.#roundTrip = roundTrip;
    this.#listener = listener;
    this.#scheduleTick();
  }

  get isOnlyStalled(): boolean {
    return this.#isStalled && !this.#isSilent;
  }

  stop(): void {
    this.#isIdle = false;
    clearTimeout(this.#timer);
  }

  recordInput(): void {
    this.#hasReceivedSinceTick = true;
    this.#isFailureLikely = false;
    this.#suspicionTickCount = TICKS_BEFORE_SUSPICION;
    if (this.#isSilent) {
      // The silence, perhaps of the client's own link, explains the wait.
      this.#endSuspicion();
    }
  }

  /** Records a frame other than a Pong. */
  recordProgress(): void {
    this.isNodeStarting = false;
    this.#stallFactor = 1;
    this.#endSuspicion();
  }

  /** Ends a stall that is the object's and not the node's. The next one takes twice as long. */
  dismissStall(): void {
    this.#stallFactor *= 2;
    this.#endSuspicion();
  }

  recordCallSent(): void {
    if (this.#isIdle) {
      this.stop();
      this.#scheduleTick();
    }
  }

  /** Suspects the node as quickly as with a pending call, because others have lost it. */
  probeNow(): void {
    this.#isFailureLikely = true;
    if (this.#isIdle) {
      this.#probeIdleSocket();
    }
  }

  #scheduleTick(): void {
    const millis = Math.min(this.#roundTrip.millis, this.#timeoutMillis / MIN_TICKS_PER_TIMEOUT);
    this.#timer = setTimeout(() => this.#handleTick(millis), millis);
  }

  #handleTick(tickMillis: number): void {
    this.#silentTickCount = this.#hasReceivedSinceTick ? 0 : this.#silentTickCount + 1;
    this.#silentMillis = this.#hasReceivedSinceTick ? 0 : this.#silentMillis + tickMillis;
    this.#millisSincePing += tickMillis;
    this.#hasReceivedSinceTick = false;
    const minTimeoutMillis = this.arePingsDeferred ? MIN_DEFERRED_TIMEOUT_MILLIS : 0;
    if (this.#silentMillis >= Math.max(this.#timeoutMillis, minTimeoutMillis)) {
      this.#roundTrip.backOff();
      this.#listener.onTimeout();
    } else if (this.#silentTickCount === 0 && !this.#listener.isAwaitingAnswer()) {
      this.#isIdle = true;
      const delayMillis = Math.min(PING_INTERVAL_MILLIS, this.#timeoutMillis / 2);
      this.#timer = setTimeout(() => this.#probeIdleSocket(), delayMillis);
    } else {
      this.#scheduleTick();
      if (this.#silentTickCount === 1 || this.#millisSincePing >= PING_INTERVAL_MILLIS) {
        this.#sendPing();
      }
      this.#setSuspicion(this.#isSuspicionDue() || this.#isSilent, this.#advanceStall(tickMillis));
    }
  }

  get #isDelayExpected(): boolean {
    return this.isTransferring || this.isNodeOverloaded || this.isNodeStarting;
  }

  #isSuspicionDue(): boolean {
    const timeoutShare = this.#isDelayExpected
      ? 0.5
      : this.#isFailureLikely || this.#listener.isAwaitingAnswer()
        ? 0
        : 0.2;
    return (
      this.#silentTickCount >= this.#suspicionTickCount + this.#jitterTickCount &&
      this.#silentMillis >= timeoutShare * this.#timeoutMillis
    );
  }

  /** Returns whether the node is stalled. */
  #advanceStall(tickMillis: number): boolean {
    const isWaiting = this.#listener.isAwaitingAnswer() && !this.#isDelayExpected;
    this.#stalledMillis = isWaiting ? this.#stalledMillis + tickMillis : 0;
    const share = (this.#listener.getStallShare?.() ?? Infinity) * this.#stallFactor;
    const minMillis = (MIN_TICKS_PER_STALL + this.#jitterTickCount) * tickMillis;
    return (
      this.#isStalled || this.#stalledMillis >= Math.max(share * this.#timeoutMillis, minMillis)
    );
  }

  #endSuspicion(): void {
    this.#stalledMillis = 0;
    this.#setSuspicion(false, false);
  }

  #setSuspicion(isSilent: boolean, isStalled: boolean): void {
    const wasSuspected = this.#isSilent || this.#isStalled;
    this.#isSilent = isSilent;
    this.#isStalled = isStalled;
    if ((isSilent || isStalled) !== wasSuspected) {
      this.#listener.onSuspicionChanged(!wasSuspected);
    }
  }

  #probeIdleSocket(): void {
    this.#hasReceivedSinceTick = false;
    this.recordCallSent();
    this.#sendPing();
  }

  #sendPing(): void {
    this.#millisSincePing = 0;
    this.#listener.sendPing();
  }
}
