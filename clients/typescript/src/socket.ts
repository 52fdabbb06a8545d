import NodeWebSocket from 'ws';
import { ByteWriter } from './bytes.js';
import { writeClientFrame, type ClientFrame } from './client-frames.js';
import { listOffers, type Destination } from './destination.js';
import { TenureError } from './errors.js';
import { FrameAssembler } from './frame-assembler.js';
import type { RoundTripEstimate } from './round-trip-estimate.js';
import { readServerFrames, type ServerFrame } from './server-frames.js';
import { SilenceDetector } from './silence-detector.js';

/** The second offer asks for small messages, because a WebSocket hides a partial one. */
const SUBPROTOCOLS = ['tenure.v1', 'tenure.split'];
/** Frames are combined into WebSocket messages of up to this size, plus one frame. */
const BATCH_BYTES = 32 * 1024;
const LARGE_MESSAGE_BYTES = 8 * 1024;
const PERMANENT_REFUSAL_STATUSES = [400, 401, 403, 413, 414];

export interface SocketOptions extends Destination {
  /** Whether the socket is the standby of a Move. */
  readonly isMove: boolean;
  /** See `SilenceDetector.isNodeStarting`. */
  readonly isNodeStarting?: boolean;
  readonly timeoutMillis: number;
  readonly roundTrip: RoundTripEstimate;
}

export interface SocketListener {
  isAwaitingAnswer(): boolean;
  /** See `SilenceListener`. Without it, the socket is never stalled. */
  getStallShare?(): number;
  onOpen(): void;
  onFrames(frames: ServerFrame[]): void;
  onSuspicionChanged(isSuspected: boolean): void;
  /** The socket failed. Not called after `close`. */
  onFailure(error: TenureError): void;
}

/** One WebSocket that exchanges frames, measures round trips and detects a silent peer. */
export class FrameSocket {
  readonly #socket: WebSocket;
  readonly #listener: SocketListener;
  readonly #roundTrip: RoundTripEstimate;
  readonly #silenceDetector: SilenceDetector;
  readonly #assembler = new FrameAssembler();
  #batch = new ByteWriter();
  /** The id of the Ping behind the last transfer, until its Pong; otherwise 0. */
  #transferPingId = 0;
  #hasAnnouncedCalls = false;
  #hasSentHello = false;
  #isWelcomed = false;
  #mayBeRefused: boolean;

  constructor(options: SocketOptions, listener: SocketListener) {
    const { url, isMove, timeoutMillis, roundTrip } = options;
    // In a browser bundle, `ws` is a stub. Node's own WebSocket lacks the response and `terminate`.
    const socketClass = 'terminate' in NodeWebSocket.prototype ? NodeWebSocket : WebSocket;
    const offers = SUBPROTOCOLS.concat(isMove ? 'tenure.move' : [], listOffers(options));
    this.#socket = new socketClass(url, offers) as WebSocket;
    this.#listener = listener;
    this.#roundTrip = roundTrip;
    this.#socket.binaryType = 'arraybuffer';
    this.#mayBeRefused = socketClass !== NodeWebSocket;
    this.#socket.onopen = () => {
      this.#mayBeRefused = false;
      this.#silenceDetector.recordInput();
      listener.onOpen();
      this.#sendPing();
    };
    this.#socket.onmessage = (event) => this.#receiveMessage(event.data);
    this.#socket.onerror = (event) => {
      const detail = 'message' in event ? String(event.message) : 'network error';
      this.#fail('connection_lost', `connection to ${url.origin} failed: ${detail}`);
    };
    // A standard WebSocket hides the response.
    if (this.#socket instanceof NodeWebSocket) {
      this.#socket.on('unexpected-response', (_, { statusCode = 0, headers }) => {
        this.#mayBeRefused = statusCode === 503;
        // A load balancer answers 404 while it has no route; a node only for a wrong URL.
        const isFromNode = headers['content-type'] === 'application/problem+json';
        const isFinal =
          PERMANENT_REFUSAL_STATUSES.includes(statusCode) || (statusCode === 404 && isFromNode);
        const message = `${url.origin} answered the upgrade with status ${statusCode}`;
        this.#fail(isFinal ? 'upgrade_refused' : 'connection_lost', message, isFinal ? 0 : 1);
      });
    }
    this.#socket.onclose = (event) =>
      this.#fail('connection_lost', `connection to ${url.origin} closed with code ${event.code}`);
    this.#silenceDetector = new SilenceDetector(timeoutMillis, roundTrip, {
      ...listener,
      sendPing: () => this.#sendPing(),
      onTimeout: () =>
        this.#fail('connection_timeout', `${url.origin} was silent for ${timeoutMillis} ms`),
    });
    this.#silenceDetector.isNodeStarting = options.isNodeStarting === true;
  }

  get isOpen(): boolean {
    return this.#socket.readyState === this.#socket.OPEN;
  }

  get isWelcomed(): boolean {
    return this.#isWelcomed;
  }

  /** Whether a frame that is written now may wait behind earlier messages. */
  get isTransferring(): boolean {
    return this.#transferPingId > 0;
  }

  /** Whether a failure may be a 503 to the upgrade. A browser cannot tell that from a network error. */
  get mayBeRefused(): boolean {
    return this.#mayBeRefused;
  }

  /** Whether the socket is suspected although its node answers Pings. */
  get isOnlyStalled(): boolean {
    return this.#silenceDetector.isOnlyStalled;
  }

  probeNow(): void {
    this.#silenceDetector.probeNow();
  }

  dismissStall(): void {
    this.#silenceDetector.dismissStall();
  }

  /** Adds `frame` to the current batch, which `flush` sends. The socket must be open. */
  writeFrame(frame: ClientFrame): void {
    writeClientFrame(this.#batch, frame);
    if (frame.type === 'send' || frame.type === 'query') {
      this.#silenceDetector.recordCallSent();
    }
    if (this.#batch.size >= BATCH_BYTES) {
      this.flush();
    }
  }

  flush(): void {
    if (this.#batch.size === 0) {
      return;
    }
    const message = this.#batch.getBytes();
    this.#batch = new ByteWriter();
    const followsHello = this.#hasSentHello;
    this.#hasSentHello = true;
    if (message.length < LARGE_MESSAGE_BYTES) {
      this.#socket.send(message);
    } else {
      if (followsHello) {
        // The upload counts as a transfer only once the node has answered, at the latest this Ping.
        this.#sendPing();
      }
      this.#socket.send(message);
      this.beginTransfer();
    }
  }

  /** Makes `isTransferring` true until the node has read all messages that were sent so far. */
  beginTransfer(): void {
    this.#transferPingId = getTimestampMillis() + 1;
    this.#sendPing(this.#transferPingId);
  }

  /** Tells the node that calls wait for the Welcome, so that a failover serves this object early. */
  announceWaitingCalls(): void {
    if (!this.#hasAnnouncedCalls) {
      this.#hasAnnouncedCalls = true;
      this.#sendPing(getTimestampMillis(), true);
    }
  }

  close(): void {
    this.#silenceDetector.stop();
    const socket = this.#socket;
    socket.onopen = socket.onmessage = socket.onclose = null;
    // `ws` throws an error event that has no listener, and closing during the handshake emits one.
    socket.onerror = () => undefined;
    socket.close();
    if (socket instanceof NodeWebSocket) {
      // Otherwise a silent peer keeps the process alive until the close handshake times out.
      socket.terminate();
    }
  }

  #receiveMessage(data: unknown): void {
    this.#silenceDetector.recordInput();
    let frames: ServerFrame[];
    try {
      if (!(data instanceof ArrayBuffer)) {
        throw new RangeError('expected a binary message');
      }
      frames = readServerFrames(this.#assembler.addMessage(new Uint8Array(data)));
    } catch (error) {
      this.#fail('protocol_error', `malformed message from the server: ${String(error)}`);
      return;
    }
    this.#trackTransfers(frames);
    if (frames.some((frame) => frame.type !== 'pong')) {
      this.#silenceDetector.recordProgress();
    }
    this.#listener.onFrames(frames);
  }

  /** A Pong's id is its Ping's timestamp, or 0 while the node has not read all input. */
  #trackTransfers(frames: ServerFrame[]): void {
    let hasUnreadInput = false;
    for (const frame of frames) {
      if (frame.type === 'welcome') {
        this.#isWelcomed = true;
        // The state follows, and its first message may take many round trips.
        this.beginTransfer();
      } else if (frame.type === 'window') {
        this.#silenceDetector.isNodeOverloaded = frame.intervalMillis > 0;
      } else if (frame.type === 'pong') {
        if (frame.id === 0) {
          hasUnreadInput = true;
        } else if (this.#transferPingId === 0) {
          this.#roundTrip.addSample(getTimestampMillis() - frame.id);
        } else if (frame.id >= this.#transferPingId) {
          this.#transferPingId = 0;
        }
      }
    }
    this.#silenceDetector.arePingsDeferred = hasUnreadInput;
    this.#silenceDetector.isTransferring =
      hasUnreadInput || this.#transferPingId > 0 || this.#assembler.hasIncompleteFrame;
  }

  #sendPing(id = getTimestampMillis(), hasWaitingCalls = false): void {
    if (this.isOpen) {
      this.writeFrame({ type: 'ping', id, hasWaitingCalls });
      this.flush();
    }
  }

  #fail(code: string, message: string, retryAfterMillis = 1): void {
    this.close();
    this.#listener.onFailure(new TenureError(code, 'unknown', message, retryAfterMillis));
  }
}

function getTimestampMillis(): number {
  return 1 + Math.floor(performance.now());
}
