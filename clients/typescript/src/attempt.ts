import type { Refresh } from './client-frames.js';
import { TenureError } from './errors.js';
import type { ClientOptions } from './options.js';
import { FrameSocket, type SocketListener, type SocketOptions } from './socket.js';
import { openRefreshStandby } from './standby-refresh.js';

const TOKEN_TIMEOUT_MILLIS = 30_000;
const MIN_REFRESH_DELAY_MILLIS = 100;
const MAX_STANDBY_DELAY_MILLIS = 1000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

export interface AttemptListener extends Omit<SocketListener, 'onOpen'> {
  /** The socket needs its Hello before this method returns. */
  onOpen(socket: FrameSocket, token: string): void;
}

interface NumberedToken {
  readonly token: string;
  readonly number: number;
  /** The value of `lastTokenNumber` when the provider answered. */
  readonly numberAtAnswer: number;
  readonly expiresAtMillis: number;
}

let lastSocketId = 0;
/** Orders the tokens of all attempts. */
let lastTokenNumber = 0;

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
  readonly #token: ClientOptions['token'];
  readonly #options: SocketOptions;
  #socket: FrameSocket | undefined;
  #refreshStandby: FrameSocket | undefined;
  #standbyTimer: ReturnType<typeof setTimeout> | undefined;
  /** The timeout of the token provider, or the next refresh. */
  #timer: ReturnType<typeof setTimeout> | undefined;
  #lastToken: NumberedToken | undefined;
  /** The last token of the attempt that this one has replaced. */
  #replacedToken: NumberedToken | undefined;
  #lastRefreshNumber = 0;
  #isAwaitingToken = false;
  #isActivated = false;
  #isClosed = false;

  constructor(options: SocketOptions, token: ClientOptions['token'], listener: AttemptListener) {
    this.url = options.url;
    this.#options = options;
    this.#token = token;
    this.listener = listener;
    this.#requestToken((firstToken, expiresInMillis) => {
      const socket: FrameSocket = new FrameSocket(options, {
        isAwaitingAnswer: () => this.listener.isAwaitingAnswer(),
        onFrames: (frames) => this.listener.onFrames(frames),
        onSuspicionChanged: (isSuspected) => this.listener.onSuspicionChanged(isSuspected),
        onFailure: (error) => this.listener.onFailure(error),
        onOpen: () => {
          const adopted = this.#adoptReplacedToken();
          this.#scheduleRefresh(socket, adopted?.remainingMillis ?? expiresInMillis);
          listener.onOpen(socket, adopted?.token ?? firstToken);
        },
      });
      this.#socket = socket;
    });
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

  /**
   * Sends the last token of `replaced`, if it was requested after this attempt's: in a Refresh, or
   * in the Hello if the socket has not opened yet.
   */
  adoptNewerToken(replaced: Attempt): void {
    this.#replacedToken = replaced.#lastToken;
    const socket = this.openSocket;
    if (socket === undefined || this.#lastToken === undefined) {
      return;
    }
    const adopted = this.#adoptReplacedToken();
    if (adopted) {
      clearTimeout(this.#timer);
      this.#sendRefresh(socket, adopted.token, adopted.remainingMillis);
      this.#scheduleRefresh(socket, adopted.remainingMillis);
    } else if (this.#mayHaveOlderToken && !this.#isAwaitingToken) {
      clearTimeout(this.#timer);
      this.#scheduleRefresh(socket, this.#lastToken.expiresAtMillis - performance.now());
    }
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    this.#socket?.close();
    this.#cancelRefreshStandby();
  }

  /** Returns undefined, and changes nothing, if that token is older or has expired. */
  #adoptReplacedToken(): { token: string; remainingMillis: number } | undefined {
    const candidate = this.#replacedToken;
    if (candidate && candidate.number > (this.#lastToken?.number ?? 0)) {
      const remainingMillis = candidate.expiresAtMillis - performance.now();
      if (remainingMillis > 0) {
        // After an overlap, the copy makes `#mayHaveOlderToken` true until the next answer.
        const overlaps = candidate.number <= (this.#lastToken?.numberAtAnswer ?? 0);
        this.#lastToken = overlaps ? { ...candidate } : candidate;
        return { token: candidate.token, remainingMillis };
      }
    }
    return undefined;
  }

  /** The provider may issue the tokens of overlapping requests in either order. */
  get #mayHaveOlderToken(): boolean {
    const [own, replaced] = [this.#lastToken, this.#replacedToken];
    return own !== replaced && (own?.number ?? Infinity) <= (replaced?.numberAtAnswer ?? 0);
  }

  #scheduleRefresh(socket: FrameSocket, expiresInMillis: number): void {
    const delayMillis = this.#mayHaveOlderToken
      ? 0
      : Math.max(expiresInMillis * 0.8, MIN_REFRESH_DELAY_MILLIS);
    if (delayMillis > MAX_TIMER_MILLIS) {
      return;
    }
    const expiresAtMillis = performance.now() + expiresInMillis;
    this.#timer = setTimeout(() => {
      this.#requestToken((token, nextExpiresInMillis) => {
        this.#sendRefresh(socket, token, expiresAtMillis - performance.now());
        this.#scheduleRefresh(socket, nextExpiresInMillis);
      });
    }, delayMillis);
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
  #requestToken(onToken: (token: string, expiresInMillis: number) => void): void {
    const failAttempt = (cause: unknown) => {
      if (!this.#isClosed) {
        const message = `connection attempt failed: ${String(cause)}`;
        this.listener.onFailure(new TenureError('connection_failed', 'refused', message, 1));
      }
    };
    this.#timer = setTimeout(
      () => failAttempt(`the token provider did not answer in ${TOKEN_TIMEOUT_MILLIS} ms`),
      TOKEN_TIMEOUT_MILLIS,
    );
    const token = this.#token ?? '';
    const number = ++lastTokenNumber;
    this.#isAwaitingToken = true;
    Promise.resolve()
      .then(() => (typeof token === 'string' ? token : token()))
      .then((result) => {
        if (!this.#isClosed) {
          clearTimeout(this.#timer);
          const provided =
            typeof result === 'string' ? { token: result, expiresInMillis: Infinity } : result;
          const expiresAtMillis = performance.now() + provided.expiresInMillis;
          this.#isAwaitingToken = false;
          this.#lastToken = {
            token: provided.token,
            number,
            numberAtAnswer: lastTokenNumber,
            expiresAtMillis,
          };
          onToken(provided.token, provided.expiresInMillis);
        }
      })
      .catch(failAttempt);
  }
}
