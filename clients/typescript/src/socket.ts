import NodeWebSocket from 'ws';
import { ByteWriter } from './bytes.js';
import { writeClientFrame, type ClientFrame } from './client-frames.js';
import { TenureError } from './errors.js';
import { readServerFrames, type ServerFrame } from './server-frames.js';

const SUBPROTOCOL = 'tenure.v1';
/** Frames are combined into WebSocket messages of up to this size, plus one frame. */
const BATCH_BYTES = 32 * 1024;
/** How `ws` reports an upgrade that no retry can fix. A standard WebSocket hides the status. */
const PERMANENT_REFUSAL = /^Unexpected server response: (400|401|403|404|413|414)$/;

export interface SocketListener {
  onOpen(): void;
  onFrames(frames: ServerFrame[]): void;
  /** The socket failed. Not called after `close`. */
  onFailure(error: TenureError): void;
}

/**
 * One WebSocket that exchanges frames and detects a silent peer. Every half of `timeoutMillis` it
 * checks for progress: after one check without any it sends a Ping, and after two it fails.
 * Counting checks, not time, keeps a throttled background tab from blaming the server.
 */
export class FrameSocket {
  readonly #socket: WebSocket;
  readonly #listener: SocketListener;
  readonly #livenessTimer: ReturnType<typeof setInterval>;
  #batch = new ByteWriter();
  #idleCheckCount = 0;
  #lastBufferedAmount = 0;

  constructor(url: URL, timeoutMillis: number, listener: SocketListener) {
    // Node has no global WebSocket before version 22. In a browser bundle, `ws` is a stub.
    const socketClass = typeof WebSocket === 'undefined' ? NodeWebSocket : WebSocket;
    this.#socket = new socketClass(url, SUBPROTOCOL) as WebSocket;
    this.#listener = listener;
    this.#socket.binaryType = 'arraybuffer';
    this.#socket.onopen = () => {
      this.#idleCheckCount = 0;
      listener.onOpen();
    };
    this.#socket.onmessage = (event) => this.#receiveMessage(event.data);
    this.#socket.onerror = (event) => {
      const detail = 'message' in event ? String(event.message) : 'network error';
      const isRefused = PERMANENT_REFUSAL.test(detail);
      const message = `connection to ${url.origin} failed: ${detail}`;
      this.#fail(isRefused ? 'upgrade_refused' : 'connection_lost', message, isRefused ? 0 : 1);
    };
    this.#socket.onclose = (event) =>
      this.#fail('connection_lost', `connection to ${url.origin} closed with code ${event.code}`);
    this.#livenessTimer = setInterval(() => {
      if (!this.#checkLiveness()) {
        this.#fail('connection_timeout', `${url.origin} was silent for ${timeoutMillis} ms`);
      }
    }, timeoutMillis / 2);
  }

  /** Adds `frame` to the current batch, which `flush` sends. The socket must be open. */
  writeFrame(frame: ClientFrame): void {
    writeClientFrame(this.#batch, frame);
    if (this.#batch.size >= BATCH_BYTES) {
      this.flush();
    }
  }

  flush(): void {
    if (this.#batch.size > 0) {
      this.#socket.send(this.#batch.getBytes());
      this.#batch = new ByteWriter();
    }
  }

  close(): void {
    clearInterval(this.#livenessTimer);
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
    this.#idleCheckCount = 0;
    let frames: ServerFrame[];
    try {
      if (!(data instanceof ArrayBuffer)) {
        throw new RangeError('expected a binary message');
      }
      frames = readServerFrames(new Uint8Array(data));
    } catch (error) {
      this.#fail('protocol_error', `malformed message from the server: ${String(error)}`);
      return;
    }
    this.#listener.onFrames(frames);
  }

  #checkLiveness(): boolean {
    // A Pong queues behind a large upload, so a draining send buffer counts as progress.
    if (this.#socket.bufferedAmount < this.#lastBufferedAmount) {
      this.#idleCheckCount = 0;
    }
    this.#lastBufferedAmount = this.#socket.bufferedAmount;
    if (this.#idleCheckCount === 1 && this.#socket.readyState === this.#socket.OPEN) {
      this.writeFrame({ type: 'ping', id: 0 });
      this.flush();
    }
    return this.#idleCheckCount++ < 2;
  }

  #fail(code: string, message: string, retryAfterMillis = 1): void {
    this.close();
    this.#listener.onFailure(new TenureError(code, 'unknown', message, retryAfterMillis));
  }
}
