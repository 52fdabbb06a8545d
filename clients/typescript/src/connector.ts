import { Attempt, type AttemptListener } from './attempt.js';
import type { Hello } from './client-frames.js';
import { ConnectionMove } from './connection-move.js';
import { getNodeKey, type Destination } from './destination.js';
import { TenureError } from './errors.js';
import { addFailoverListener, reportFailover } from './failover-notices.js';
import type { ClientOptions } from './options.js';
import { RefusalPolicy, type RefusalContext } from './refusal-policy.js';
import { RoundTripEstimate } from './round-trip-estimate.js';
import type { FrameOfType, ServerFrame } from './server-frames.js';
import type { FrameSocket } from './socket.js';
import type { TokenSource } from './token-source.js';
import { UrlSelector } from './url-selector.js';

export interface ConnectorListener {
  createHello(token: string): Hello;
  hasPendingRequests(): boolean;
  getRefusalContext(): RefusalContext;
  onFrame(frame: ServerFrame): void;
  /** The connection has moved to another socket, whose Welcome follows. */
  onMoved(): void;
  /** No retry can fix `error`, and no attempt is scheduled. */
  onRefusal(error: TenureError): void;
  /** The socket is gone, and the next attempt is running or scheduled. */
  onDisconnect(error: TenureError): void;
}

const INITIAL_RECONNECT_DELAY_MILLIS = 50;
/** A connection that lived this long resets the backoff. */
const STABLE_CONNECTION_MILLIS = 2000;
/** Refused upgrades cycle through this many attempt numbers, and so return to the first node. */
const UPGRADE_ROUND_SIZE = 3;
/** After this many rounds without a stable connection, a node that accepts has probably restarted. */
const RESTART_ROUND_COUNT = 3;
const STALL_SHARE = 0.25;
const CONTROL_STALL_SHARE = 0.1;
const MAX_STALL_DOUBLINGS = 3;
const IDLE_MILLIS = 3000;
const IDLE_DELAY_MILLIS = { min: 300, spread: 1200, poll: 50 };
/** A refused token is no reason for a load balancer to choose another node. */
const TOKEN_CODES = ['unauthorized', 'token_expired'];

/**
 * Keeps a client connected. While its primary attempt is silent, a hedge tries other URLs. The
 * hedge is a standby socket, which the object does not see. It is activated, and replaces the
 * primary, if it gets Ready before the primary gets any message.
 *
 * If the primary is only stalled, the first hedge is a control on the same node. Its Ready shows
 * that the object is slow and the node is not, so that no other node would do better.
 *
 * Invariant: only the primary carries requests and delivers frames. The client therefore does not
 * advance while a hedge exists, and the hedge's Hello stays valid. A hedge and a move never exist
 * together.
 */
export class Connector {
  readonly #options: ClientOptions;
  readonly #tokens: TokenSource;
  readonly #listener: ConnectorListener;
  readonly #urlSelector: UrlSelector;
  readonly #refusalPolicy: RefusalPolicy;
  readonly #roundTrip = new RoundTripEstimate();
  #primary: Attempt | undefined;
  #hedge: Attempt | undefined;
  #move: ConnectionMove | undefined;
  #nextAttemptTimer: ReturnType<typeof setTimeout> | undefined;
  /** The last id under which the object may have a connection of this client. */
  #connectedClientId = '';
  #connectionId = 0;
  #ownerName = '';
  /** The key of the silent node whose socket a hedge has replaced, until the next Welcome. */
  #replacedNodeKey: string | undefined;
  #removeFailoverListener: (() => void) | undefined;
  #subscriptionTicket = new Uint8Array();
  #backoffDoublings = 0;
  #refusedHelloCount = 0;
  #refusedUpgradeCount = 0;
  #hedgeCount = 0;
  #isHedgeControl = false;
  #lastWriteAtMillis = performance.now();
  #welcomedAtMillis = Infinity;

  constructor(options: ClientOptions, tokens: TokenSource, listener: ConnectorListener) {
    this.#tokens = tokens;
    this.#options = options;
    this.#listener = listener;
    this.#urlSelector = new UrlSelector(options);
    this.#refusalPolicy = new RefusalPolicy(options);
  }

  /** The socket that carries requests, while it is open. */
  get socket(): FrameSocket | undefined {
    return this.#primary?.openSocket;
  }

  start(): void {
    this.#scheduleAttempt(0);
  }

  /** Tells the nodes whose Welcome is outstanding, so that a failover serves this object early. */
  announceWaitingCalls(): void {
    this.#hedge?.openSocket?.announceWaitingCalls();
    if (!this.#isWelcomed) {
      this.socket?.announceWaitingCalls();
    }
  }

  /** Drops the socket, and tries the next URL after a delay of at least `retryAfterMillis`. */
  reconnect(error: TenureError): void {
    if (performance.now() - this.#welcomedAtMillis > STABLE_CONNECTION_MILLIS) {
      this.#backoffDoublings = 0;
    }
    this.stop();
    const backoffMillis = this.#drawBackoffMillis();
    // A client with a pending request precedes the others in its first round.
    const isUrgent =
      this.#backoffDoublings <= 1 &&
      error.retryAfterMillis <= 1 &&
      this.#listener.hasPendingRequests();
    this.#scheduleAttempt(isUrgent ? 0 : error.retryAfterMillis + backoffMillis);
    this.#listener.onDisconnect(error);
  }

  /** Replaces a working socket without a delay. */
  reconnectNow(reason: string): void {
    this.stop();
    this.#scheduleAttempt(0);
    this.#listener.onDisconnect(new TenureError('connection_lost', 'unknown', reason, 1));
  }

  /** Reconnects after the socket has failed with `error`, unless that is final. */
  handleFailure(error: TenureError): void {
    if (
      error.retryAfterMillis > 0 ||
      this.#urlSelector.isUnconfirmedOwner(this.#primary?.url) ||
      this.#refusalPolicy.recordRefusal(
        error,
        this.#listener.getRefusalContext(),
        performance.now(),
      )
    ) {
      this.reconnect(error);
    } else {
      this.#listener.onRefusal(error);
    }
  }

  stop(): void {
    this.#removeFailoverListener?.();
    this.#cancelHedge();
    this.#cancelMove();
    this.#primary?.close();
    this.#primary = undefined;
    this.#welcomedAtMillis = Infinity;
  }

  get #isWelcomed(): boolean {
    return this.#welcomedAtMillis !== Infinity;
  }

  get #isIdle(): boolean {
    return (
      this.#isWelcomed &&
      !this.#listener.hasPendingRequests() &&
      performance.now() - this.#lastWriteAtMillis > IDLE_MILLIS
    );
  }

  /** Starts the primary attempt, or the hedge if there is a primary. */
  #startAttempt(): void {
    const primary = this.#primary;
    this.#isHedgeControl = this.#hedgeCount === 0 && this.socket?.isOnlyStalled === true;
    this.#hedgeCount += primary === undefined ? 0 : 1;
    const destination =
      primary !== undefined && this.#isHedgeControl
        ? primary.destination
        : this.#urlSelector.selectNext(
            primary?.destination,
            this.#refusedHelloCount +
              (this.#refusedUpgradeCount % UPGRADE_ROUND_SIZE) +
              this.#hedgeCount,
          );
    const attempt: Attempt = this.#createAttempt(
      destination,
      false,
      this.#createListener(() => attempt),
    );
    if (this.#primary === undefined) {
      this.#primary = attempt;
    } else {
      this.#hedge = attempt;
    }
  }

  #createAttempt(destination: Destination, isMove: boolean, listener: AttemptListener): Attempt {
    const timeoutMillis = this.#options.livenessTimeoutMillis ?? 10_000;
    const isNodeStarting = !this.#isWelcomed && this.#backoffDoublings >= RESTART_ROUND_COUNT;
    const roundTrip = this.#roundTrip;
    const socketOptions = { ...destination, isMove, isNodeStarting, timeoutMillis, roundTrip };
    return new Attempt(socketOptions, this.#tokens, listener);
  }

  /** Returns the listener of a primary attempt or a hedge. */
  #createListener(getAttempt: () => Attempt): AttemptListener {
    return {
      isAwaitingAnswer: () =>
        getAttempt() === this.#hedge || !this.#isWelcomed || this.#listener.hasPendingRequests(),
      getStallShare: () => this.#getStallShare(getAttempt()),
      onOpen: (socket, token) => this.#sendHello(getAttempt(), socket, token),
      onFrames: (frames) => frames.forEach((frame) => this.#handleFrame(getAttempt(), frame)),
      onSuspicionChanged: (isSuspected) => this.#handleSuspicion(getAttempt(), isSuspected),
      onFailure: (error) => this.#handleLoss(getAttempt(), error),
    };
  }

  /** While no node reaches the object, as in an outage, the hedges become rare. */
  #getStallShare(attempt: Attempt): number {
    if (attempt !== this.#hedge) {
      return STALL_SHARE;
    }
    // A silent owner's successor answers once the owner's lease is revoked, which takes up to 3 s.
    const awaitsFailover =
      this.socket?.isOnlyStalled !== true && attempt.destination.nodeNames !== undefined;
    const doublings = Math.max(this.#hedgeCount - 1, awaitsFailover ? 1 : 0);
    return this.#isHedgeControl
      ? CONTROL_STALL_SHARE
      : STALL_SHARE * 2 ** Math.min(doublings, MAX_STALL_DOUBLINGS);
  }

  #handleLoss(attempt: Attempt, error: TenureError): void {
    if (attempt === this.#hedge) {
      this.#replaceHedge(0);
    } else if (this.#hedge !== undefined) {
      this.#promoteHedge(error);
    } else if (this.#isIdle) {
      this.stop();
      this.#backoffDoublings = 0;
      this.#reconnectAfterIdleDelay(
        IDLE_DELAY_MILLIS.min + Math.random() * IDLE_DELAY_MILLIS.spread,
      );
      this.#listener.onDisconnect(error);
    } else {
      this.#refusedUpgradeCount += attempt.mayBeRefused ? 1 : 0;
      this.handleFailure(error);
    }
  }

  #sendHello(attempt: Attempt, socket: FrameSocket, token: string, moveTicket = 0): void {
    const hello = this.#listener.createHello(token);
    attempt.clientId = hello.clientId;
    socket.writeFrame({
      ...hello,
      previousClientId: hello.clientId === this.#connectedClientId ? '' : this.#connectedClientId,
      isStandby: attempt !== this.#primary,
      isMovable: this.#options.moveToOwner !== true,
      moveTicket,
      acceptsErasedReplies: true,
      acceptsPresenceDeltas: true,
      // A listed order is the application's choice of a node.
      acceptsRoutes: this.#options.moveToOwner !== true && this.#options.urlOrder !== 'listed',
      subscriptionTicket: this.#subscriptionTicket,
      socketId: attempt.socketId,
    });
    if (this.#listener.hasPendingRequests()) {
      socket.announceWaitingCalls();
    }
  }

  #handleFrame(attempt: Attempt, frame: ServerFrame): void {
    if (attempt === this.#hedge && frame.type === 'close') {
      this.#replaceHedge(frame.error.retryAfterMillis);
    } else if (attempt === this.#hedge && frame.type !== 'pong') {
      if (this.#isHedgeControl && this.socket?.isOnlyStalled === true) {
        this.socket.dismissStall();
      } else {
        const message = `the node is silent or stalled, and ${attempt.url.origin} answers`;
        this.#replacedNodeKey = this.#primary && getNodeKey(this.#primary.destination);
        this.#promoteHedge(new TenureError('connection_timeout', 'unknown', message, 1));
      }
    }
    // An earlier frame or a listener may have ended the attempt.
    if (attempt !== this.#primary) {
      return;
    }
    if (
      frame.type === 'close' &&
      frame.error.code === 'connection_replaced' &&
      this.#move?.handlePrimaryReplaced() === true
    ) {
      attempt.close();
      return;
    }
    if (frame.type === 'ready') {
      attempt.activateStandby(0);
    } else if (frame.type === 'move') {
      this.#startMove(attempt, frame);
    } else if (frame.type === 'route') {
      this.#urlSelector.setRoute(frame.nodes);
      attempt.setNodeName(frame.gatewayName);
      this.#listenForFailover(attempt);
    } else if (frame.type === 'subscriptionTicket') {
      this.#subscriptionTicket = Uint8Array.from(frame.ticket);
    } else if (frame.type === 'change' || frame.type === 'confirm') {
      this.#lastWriteAtMillis = performance.now();
    } else if (
      frame.type === 'close' &&
      !this.#isWelcomed &&
      !TOKEN_CODES.includes(frame.error.code)
    ) {
      this.#refusedHelloCount++;
    } else if (frame.type === 'welcome') {
      this.#recordOwner(frame.ownerName);
      if (!this.#isWelcomed) {
        this.#resetRoute(attempt);
      }
      this.#welcomedAtMillis = Math.min(this.#welcomedAtMillis, performance.now());
      this.#connectedClientId = attempt.clientId;
      this.#connectionId = frame.connectionId;
      this.#refusedHelloCount = this.#refusedUpgradeCount = 0;
      this.#refusalPolicy.recordWelcome();
      this.#urlSelector.restartRotation();
      if (this.#urlSelector.planMove(attempt.url, frame.ownerUrl)) {
        this.reconnectNow(`moving to the owner at ${frame.ownerUrl}`);
        return;
      }
    }
    this.#listener.onFrame(frame);
  }

  #recordOwner(ownerName: string): void {
    if (this.#replacedNodeKey !== undefined && !['', ownerName].includes(this.#ownerName)) {
      reportFailover(this.#replacedNodeKey);
    }
    this.#replacedNodeKey = undefined;
    this.#ownerName = ownerName;
  }

  /** The node of a new socket may send no Route. */
  #resetRoute(primary: Attempt): void {
    this.#urlSelector.setRoute([]);
    this.#listenForFailover(primary);
  }

  #listenForFailover(primary: Attempt): void {
    this.#removeFailoverListener?.();
    this.#removeFailoverListener = addFailoverListener(getNodeKey(primary.destination), () =>
      primary.openSocket?.probeNow(),
    );
  }

  #startMove(primary: Attempt, request: FrameOfType<'move'>): void {
    if (this.#move !== undefined || !this.#isWelcomed) {
      return;
    }
    this.#move = new ConnectionMove(
      {
        openStandby: (destination, listener) => this.#createAttempt(destination, true, listener),
        sendHello: (attempt, socket, token) =>
          this.#sendHello(attempt, socket, token, request.ticket),
        onMoved: (attempt, frames) => {
          this.#move = undefined;
          this.#primary = attempt;
          attempt.listener = this.#createListener(() => attempt);
          attempt.adoptNewerToken();
          this.#resetRoute(attempt);
          this.#listener.onMoved();
          attempt.listener.onFrames(frames);
        },
        onMoveFailed: (isPrimaryReplaced) => {
          this.#move = undefined;
          if (isPrimaryReplaced) {
            this.reconnectNow('the socket to which the connection moved is lost');
          }
        },
      },
      request,
      this.#connectionId,
      this.#urlSelector.listDestinations(primary.destination, request),
    );
    this.#move.tryNextDestination();
  }

  #cancelMove(): void {
    this.#move?.cancel();
    this.#move = undefined;
  }

  #handleSuspicion(attempt: Attempt, isSuspected: boolean): void {
    if (attempt === this.#hedge) {
      this.#replaceHedge(0);
    } else if (isSuspected) {
      this.#cancelMove();
      this.#startAttempt();
    } else {
      this.#cancelHedge();
      if (this.#isWelcomed) {
        this.#urlSelector.restartRotation();
      }
    }
  }

  #promoteHedge(error: TenureError): void {
    const hedge = this.#hedge;
    hedge?.adoptNewerToken();
    this.#hedge = undefined;
    this.stop();
    this.#primary = hedge;
    this.#listener.onDisconnect(error);
  }

  #replaceHedge(minDelayMillis: number): void {
    this.#hedge?.close();
    this.#hedge = undefined;
    // Hedges skip the silent node, and with it some rounds' starts, so each one doubles the backoff.
    this.#scheduleAttempt(minDelayMillis + this.#drawBackoffMillis(this.#hedgeCount - 1));
  }

  #cancelHedge(): void {
    clearTimeout(this.#nextAttemptTimer);
    this.#hedge?.close();
    this.#hedge = undefined;
    this.#hedgeCount = 0;
  }

  /** Leaves a failover's first second to the clients that wait. A request ends the delay. */
  #reconnectAfterIdleDelay(delayMillis: number): void {
    const deadlineMillis = performance.now() + delayMillis;
    const checkDelay = () => {
      if (performance.now() >= deadlineMillis || this.#listener.hasPendingRequests()) {
        this.#startAttempt();
      } else {
        this.#nextAttemptTimer = setTimeout(checkDelay, IDLE_DELAY_MILLIS.poll);
      }
    };
    checkDelay();
  }

  #scheduleAttempt(delayMillis: number): void {
    this.#nextAttemptTimer = setTimeout(() => this.#startAttempt(), delayMillis);
  }

  /** The backoff applies between rounds, so a few dead nodes add little delay. */
  #drawBackoffMillis(
    doublings = this.#urlSelector.isAtRoundStart ? this.#backoffDoublings++ : 0,
  ): number {
    const maxMillis = this.#options.maxReconnectDelayMillis ?? 5000;
    return Math.random() * Math.min(INITIAL_RECONNECT_DELAY_MILLIS * 2 ** doublings, maxMillis);
  }
}
