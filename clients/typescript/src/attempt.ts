import type { Refresh } from './client-frames.js';
import type { Destination } from './destination.js';
import { TenureError } from './errors.js';
import { FrameSocket, type SocketListener, type SocketOptions } from './socket.js';
import { openRefreshStandby } from './standby-refresh.js';
import type { IssuedToken, TokenSource } from './token-source.js';

const MIN_REFRESH_DELAY_MILLIS = 100;
const MAX_STANDBY_DELAY_MILLIS = 1000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

export interface AttemptListener extends Omit<SocketListener, 'onOpen'> {
  /** The socket needs its Hello before this method returns. */
  onOpen(socket: FrameSocket, token: string): void;
}

let lastSocketId = 0;

/** Ids follow the clock, because a later page may continue a stored client id. */
function createSocketId(): number {
  lastSocketId = Math.max(lastSocketId + 1, Date.now() * 1000);
  return lastSocketId;
}

/** One connection to one URL: it gets a token, opens a socket, and keeps the token fresh. */
export class Attempt {
  readonly url: URL;
  /** The id in this attempt's Hello, once that is sent. */
  clientId = '';
  readonly socketId = createSocketId();
  listener: AttemptListener;
  readonly #tokens: TokenSource;
  #options: SocketOptions;
  #socket: FrameSocket | undefined;
  #refreshStandby: FrameSocket | undefined;
  #standbyTimer: ReturnType<typeof setTimeout> | undefined;
  #refreshTimer: ReturnType<typeof setTimeout> | undefined;
  /** That of the Hello, or of the last Refresh. */
  #sentToken: IssuedToken | undefined;
  #lastRefreshNumber = 0;
  #isActivated = false;
  #isClosed = false;

  constructor(options: SocketOptions, tokens: TokenSource, listener: AttemptListener) {
    this.url = options.url;
    this.#options = options;
    this.#tokens = tokens;
    this.listener = listener;
    this.#requestToken((firstToken) => {
      const socket: FrameSocket = new FrameSocket(options, {
        isAwaitingAnswer: () => this.listener.isAwaitingAnswer(),
        getStallShare: () => this.listener.getStallShare?.() ?? Infinity,
        onFrames: (frames) => this.listener.onFrames(frames),
        onSuspicionChanged: (isSuspected) => this.listener.onSuspicionChanged(isSuspected),
        onFailure: (error) => this.listener.onFailure(error),
        onOpen: () => {
          const issued = this.#selectNewestToken(firstToken);
          this.#recordSentToken(socket, issued);
          listener.onOpen(socket, issued.token);
        },
      });
      this.#socket = socket;
    });
  }

  get destination(): Destination {
    return this.#options;
  }

  /** Records which node a load balancer has chosen. */
  setNodeName(name: string): void {
    this.#options = { ...this.#options, nodeNames: [name] };
  }

  get openSocket(): FrameSocket | undefined {
    return this.#socket?.isOpen ? this.#socket : undefined;
  }

  get mayBeRefused(): boolean {
    return this.#socket?.mayBeRefused ?? false;
  }

  /** Answers Ready, which is repeated if the owner changes before the Welcome. */
  activateStandby(connectionId: number): void {
    if (!this.#isActivated) {
      this.#isActivated = true;
      this.openSocket?.writeFrame({ type: 'activate', connectionId });
      this.openSocket?.flush();
    }
  }

  /** Continues the refreshes of the attempt that this one replaces. An unsent Hello needs none. */
  adoptNewerToken(): void {
    const socket = this.openSocket;
    if (socket !== undefined && this.#sentToken !== undefined) {
      this.#refreshToken(socket, this.#selectNewestToken(this.#sentToken));
    }
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#refreshTimer);
    this.#socket?.close();
    this.#cancelRefreshStandby();
  }

  #selectNewestToken(ownToken: IssuedToken): IssuedToken {
    const { lastToken = ownToken } = this.#tokens;
    return lastToken.expiresAtMillis > performance.now() ? lastToken : ownToken;
  }

  #refreshToken(socket: FrameSocket, issued: IssuedToken): void {
    if (issued !== this.#sentToken) {
      const { expiresAtMillis } = this.#sentToken ?? issued;
      this.#sendRefresh(socket, issued.token, expiresAtMillis - performance.now());
    }
    this.#recordSentToken(socket, issued);
  }

  /** Schedules the next refresh, or joins the request that another attempt has begun. */
  #recordSentToken(socket: FrameSocket, issued: IssuedToken): void {
    this.#sentToken = issued;
    clearTimeout(this.#refreshTimer);
    const requestNext = () => this.#requestToken((next) => this.#refreshToken(socket, next));
    const remainingMillis = issued.expiresAtMillis - performance.now();
    const delayMillis = Math.max(remainingMillis * 0.8, MIN_REFRESH_DELAY_MILLIS);
    if (this.#tokens.isRequesting) {
      requestNext();
    } else if (delayMillis <= MAX_TIMER_MILLIS) {
      this.#refreshTimer = setTimeout(requestNext, delayMillis);
    }
  }

  /** Repeats the Refresh on a standby if it waits behind a large message, or many small ones. */
  #sendRefresh(socket: FrameSocket, token: string, remainingMillis: number): void {
    const refresh: Refresh = { type: 'refresh', token, number: ++this.#lastRefreshNumber };
    const openStandbyIfDelayed = () => {
      if (socket.isTransferring) {
        this.#refreshStandby = openRefreshStandby(this.#options, this, refresh);
      }
    };
    this.#cancelRefreshStandby();
    socket.writeFrame(refresh);
    socket.flush();
    openStandbyIfDelayed();
    // Before its Welcome, a socket carries no writes.
    if (this.#refreshStandby === undefined && socket.isWelcomed) {
      socket.beginTransfer();
      const delayMillis = Math.min(remainingMillis / 4, MAX_STANDBY_DELAY_MILLIS);
      this.#standbyTimer = setTimeout(openStandbyIfDelayed, Math.max(0, delayMillis));
    }
  }

  #cancelRefreshStandby(): void {
    clearTimeout(this.#standbyTimer);
    this.#refreshStandby?.close();
    this.#refreshStandby = undefined;
  }

  /** Calls `onToken` unless the attempt ends first. A failure or a timeout ends the attempt. */
  #requestToken(onToken: (issued: IssuedToken) => void): void {
    this.#tokens
      .requestToken()
      .then((issued) => this.#isClosed || onToken(issued))
      .catch((cause: unknown) => {
        if (!this.#isClosed) {
          const message = `connection attempt failed: ${String(cause)}`;
          this.listener.onFailure(new TenureError('connection_failed', 'refused', message, 1));
        }
      });
  }
}
