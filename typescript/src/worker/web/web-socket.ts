/** Cloudflare's WebSocket classes. One end of a pair stays in the object, and the other is the client. */
import { convertToString, copyBytes, viewBytes } from '../conversions.js';
import { getCurrentSection, type GateOwner } from '../input-gate.js';
import { checkSize, MAX_ATTACHMENT_BYTES } from '../limits.js';
import type { ClosedUpgrade, UpgradeTicket } from '../protocol.js';
import { decodeValue, encodeValue } from '../storage/value-codec.js';
import { reportUncaught } from '../uncaught.js';

const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 } as const;
const NORMAL_CLOSURE = 1000;
const MAX_REASON_BYTES = 123;

/** A text may still have unpaired surrogates. */
export type SocketOutput =
  | ['send', data: Uint8Array | string]
  | ['close', code: number, reason: string]
  | ['attachment', value: Uint8Array]
  | ['ephemeralPrefix', prefix: string];

/** Takes the sockets on which an object calls `accept()`. */
export const listenerRegistries = new WeakMap<GateOwner, (state: SocketState) => void>();

export function checkCloseFrame(code: number, reason: string): void {
  const isStandard = code >= 1000 && code <= 1014 && (code <= 1003 || code >= 1007);
  if (!Number.isInteger(code) || !(isStandard || (code >= 3000 && code <= 4999))) {
    throw new TypeError(`Invalid WebSocket close code: ${code}.`);
  }
  checkSize('the close reason', reason, MAX_REASON_BYTES);
}

export function encodeAttachment(value: unknown): Uint8Array {
  // An empty array would be stored as no attachment.
  const bytes = encodeValue(value, { isRawAllowed: false });
  checkSize('the attachment', bytes, MAX_ATTACHMENT_BYTES);
  return new Uint8Array(bytes);
}

export function decodeAttachment(bytes: Uint8Array): unknown {
  return bytes.length > 0 ? decodeValue(bytes) : null;
}

/** As with `dispatchEvent`, the listener's exception does not reach the caller. */
function callListener(listener: () => void): void {
  try {
    listener();
  } catch (error) {
    reportUncaught('Uncaught', error, getCurrentSection()?.gate.owner);
  }
}

/** What the runtime knows about a socket, kept apart because libraries add properties to sockets. */
export class SocketState {
  /** While a client is attached, it takes the messages in place of `emit`. These fields are its own. */
  fanOut: { sendMessage(state: SocketState, data: Uint8Array | string): void } | undefined;
  id = 0;
  lastOperationNumber = -1;
  peer: SocketState | undefined;
  /** For the socket in a stub's response: how the node finds its other end. */
  upgrade: UpgradeTicket | ClosedUpgrade | undefined;
  /** For that socket too: connects it to its other end, instead of a client. */
  connect: (() => void) | undefined;
  isAccepted = false;
  hasSentClose = false;
  /** The frame with which the application has started the close, and which a client echoes. */
  ownCloseFrame: { code: number; reason: string } | undefined;
  hasReceivedClose = false;
  attachment: Uint8Array = new Uint8Array();
  /** Holds the output until a client is attached. `emit` precedes the change that it reports. */
  readonly queue: SocketOutput[] = [];
  emit: (output: SocketOutput) => void = (output) => this.queue.push(output);
  readonly webSocket: WebSocket = new WebSocket(this);

  sendMessage(data: Uint8Array | string): void {
    if (this.fanOut === undefined) {
      this.emit(['send', data]);
    } else {
      this.fanOut.sendMessage(this, data);
    }
  }

  dispatchMessage(data: ArrayBuffer | string): void {
    const { webSocket } = this;
    const isBlob = typeof data !== 'string' && webSocket.binaryType === 'blob';
    const event = new MessageEvent('message', { data: isBlob ? new Blob([data]) : data });
    webSocket.dispatchEvent(event);
    callListener(() => webSocket.onmessage?.(event));
  }

  dispatchClose(frame: { code: number; reason: string; wasClean: boolean }): void {
    const event = new CloseEvent('close', frame);
    this.webSocket.dispatchEvent(event);
    callListener(() => this.webSocket.onclose?.(event));
  }

  accept(): void {
    if (this.upgrade !== undefined || this.peer?.isAccepted) {
      throw new TypeError('one end of a WebSocket must be returned to a client in a response');
    }
    this.isAccepted = true;
  }
}

export class CloseEvent extends Event {
  readonly code: number;
  readonly reason: string;
  readonly wasClean: boolean;

  constructor(type: string, init: { code?: number; reason?: string; wasClean?: boolean } = {}) {
    super(type);
    this.code = init.code ?? 0;
    this.reason = init.reason ?? '';
    this.wasClean = init.wasClean ?? false;
  }
}

const states = new WeakMap<object, SocketState>();

export function getSocketState(webSocket: unknown): SocketState {
  const state = states.get(webSocket as object);
  if (state === undefined) {
    throw new TypeError(`expected a WebSocket, but got ${typeof webSocket}`);
  }
  return state;
}

function convertMessage(message: unknown): Uint8Array | string {
  if (message instanceof Blob) {
    throw new TypeError('send() takes a string, an ArrayBuffer or a view of one, but not a Blob');
  }
  return viewBytes(message) ? copyBytes(message) : convertToString(message);
}

export class WebSocket extends EventTarget {
  static defaultBinaryType = 'arraybuffer';
  binaryType = WebSocket.defaultBinaryType;
  readonly #state: SocketState;
  declare onmessage?: (event: Event) => void;
  declare onclose?: (event: Event) => void;

  constructor(state: unknown) {
    super();
    if (!(state instanceof SocketState)) {
      throw new TypeError('Tenure does not support outbound WebSockets');
    }
    this.#state = state;
    states.set(this, state);
  }

  get readyState(): number {
    if (this.#state.hasReceivedClose) {
      return READY_STATES.CLOSED;
    }
    return this.#state.hasSentClose ? READY_STATES.CLOSING : READY_STATES.OPEN;
  }

  accept(): void {
    const { connect } = this.#state;
    if (connect !== undefined) {
      Object.assign(this.#state, { isAccepted: true, upgrade: undefined, connect: undefined });
      connect();
    } else if (!this.#state.isAccepted) {
      this.#state.accept();
      const owner = getCurrentSection()?.gate.owner;
      (owner && listenerRegistries.get(owner))?.(this.#state);
    }
  }

  send(message: unknown): void {
    this.#checkAccepted();
    if (this.#state.hasSentClose) {
      throw new TypeError("Can't call WebSocket send() after close().");
    }
    this.#state.sendMessage(typeof message === 'string' ? message : convertMessage(message));
  }

  close(code = NORMAL_CLOSURE, reason = ''): void {
    this.#checkAccepted();
    if (!this.#state.hasSentClose && !this.#state.hasReceivedClose) {
      checkCloseFrame(code, reason);
      this.#state.emit(['close', code, reason.toWellFormed()]);
      this.#state.ownCloseFrame = { code, reason };
    }
    this.#state.hasSentClose = true;
  }

  serializeAttachment(value: unknown): void {
    const attachment = encodeAttachment(value);
    this.#state.emit(['attachment', attachment]);
    this.#state.attachment = attachment;
  }

  deserializeAttachment(): unknown {
    return decodeAttachment(this.#state.attachment);
  }

  #checkAccepted(): void {
    if (!this.#state.isAccepted) {
      throw new TypeError('call accept() or acceptWebSocket() before using this WebSocket');
    }
  }
}

for (const [name, value] of Object.entries(READY_STATES)) {
  for (const target of [WebSocket, WebSocket.prototype]) {
    Object.assign(target, { [name]: value, [`READY_STATE_${name}`]: value });
  }
}
Object.assign(WebSocket.prototype, { url: null, protocol: '', extensions: '', bufferedAmount: 0 });

export class WebSocketPair {
  readonly 0: WebSocket;
  readonly 1: WebSocket;

  constructor() {
    const [first, second] = [new SocketState(), new SocketState()];
    [first.peer, second.peer] = [second, first];
    [this[0], this[1]] = [first.webSocket, second.webSocket];
  }

  [Symbol.iterator](): Iterator<WebSocket> {
    return [this[0], this[1]].values();
  }
}

export class WebSocketRequestResponsePair {
  constructor(
    readonly request: string,
    readonly response: string,
  ) {}
}
