import type { RoundTripEstimate } from './round-trip-estimate.js';

/** One tick before the Ping, and two for its Pong. */
const TICKS_BEFORE_SUSPICION = 3;
/** Spreads the second sockets of a stalled node's clients, and spares most after a short stall. */
const MAX_JITTER_TICKS = 2;
const TICKS_PER_HANDSHAKE = 4;
const MIN_TICKS_PER_TIMEOUT = 6;
/** A Ping is due this often, also during a download, which delays the node's own pings. */
const PING_INTERVAL_MILLIS = 4000;

export interface SilenceListener {
  isAwaitingAnswer(): boolean;
  sendPing(): void;
  onSuspicionChanged(isSuspected: boolean): void;
  onTimeout(): void;
}

/**
 * Detects that the node of one socket is paused or unreachable: it is suspected after a few round
 * trips without a message, and given up after the timeout. Counting timer ticks, not time, keeps a
 * throttled background tab from blaming the node.
 */
export class SilenceDetector {
  /** Another socket would repeat a large transfer, so a suspicion then takes half the timeout. */
  isTransferring = false;
  /** Another socket would add to an overload, so a suspicion waits as it does in a transfer. */
  isNodeOverloaded = false;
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
  #isSuspected = false;
  #isIdle = false;

  constructor(timeoutMillis: number, roundTrip: RoundTripEstimate, listener: SilenceListener) {
    this.#timeoutMillis = timeoutMillis;
    this.#roundTrip = roundTrip;
    this.#listener = listener;
    this.#scheduleTick();
  }

  stop(): void {
    this.#isIdle = false;
    clearTimeout(this.#timer);
  }

  recordInput(): void {
    this.#hasReceivedSinceTick = true;
    this.#suspicionTickCount = TICKS_BEFORE_SUSPICION;
    this.#setSuspected(false);
  }

  recordCallSent(): void {
    if (this.#isIdle) {
      this.stop();
      this.#scheduleTick();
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
    if (this.#silentMillis >= this.#timeoutMillis) {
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
      if (this.#isSuspicionDue()) {
        this.#setSuspected(true);
      }
    }
  }

  #isSuspicionDue(): boolean {
    const isSlow = this.isTransferring || this.isNodeOverloaded;
    const timeoutShare = isSlow ? 0.5 : this.#listener.isAwaitingAnswer() ? 0 : 0.2;
    return (
      this.#silentTickCount >= this.#suspicionTickCount + this.#jitterTickCount &&
      this.#silentMillis >= timeoutShare * this.#timeoutMillis
    );
  }

  #setSuspected(isSuspected: boolean): void {
    if (isSuspected !== this.#isSuspected) {
      this.#isSuspected = isSuspected;
      this.#listener.onSuspicionChanged(isSuspected);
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
