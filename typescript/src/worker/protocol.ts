/** The messages between a node and its worker. `g` is a generation: one instance of one object. */

/** An offset and a length in the blob of the same frame. */
export type Bytes = readonly [offset: number, length: number];

/** A body that follows in `stream` messages, in place of `body`. */
export interface StreamReference {
  id: number;
  length?: number;
}

/** The receiver of a body sends `credit` and `cancel`. Its sender waits for the first credit. */
export type StreamMessage = { t: 'stream'; id: number } & (
  | { kind: 'data'; data: Bytes }
  | { kind: 'end' }
  | { kind: 'failure' | 'cancel'; reason: string }
  | { kind: 'credit'; byteCount: number }
);

export interface WireRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body: Bytes;
  stream?: StreamReference;
  /** Whether the response may have a `stream`. */
  acceptsStream?: true;
  /** Then `url` is the name of a method. Clients cannot set this. */
  isRpc?: true;
}

/** A socket that an object has accepted, and that its client has yet to attach to. */
export interface UpgradeTicket {
  type: string;
  name: string;
  token: string;
}

/** A socket that the node closes after it has sent `messages`. */
export interface ClosedUpgrade {
  messages: string[];
  code: number;
  reason: string;
}

export interface WireResponse {
  status: number;
  headers: [string, string][];
  body: Bytes;
  stream?: StreamReference;
  socket?: UpgradeTicket | ClosedUpgrade;
}

/** A request or response whose body is not in a frame. */
export type WithBody<Wire> = Omit<Wire, 'body'> & { body: Uint8Array };
export type BufferedRequest = WithBody<WireRequest>;
export type BufferedResponse = WithBody<WireResponse>;

export interface Principal {
  name: string;
  claims: Record<string, string>;
  expiresAt?: number;
}

export interface WireSocket {
  id: number;
  isPlain: boolean;
  principal: Principal;
  path: string;
  query: string;
  tags: string[];
  attachment: Bytes;
  openOrder?: [epoch: number, number: number];
  prefixes?: string[];
  autoResponseMillis?: number;
}

export interface Failure {
  code: string;
  message: string;
  isUnknown?: boolean;
  isRetryable?: boolean;
  retryAfterMillis?: number;
}

export interface ObjectAddress {
  type: string;
  name: string;
}

/** Its result may follow in any commit, and an exception rolls nothing back. */
export type AsynchronousEvent =
  | { kind: 'request'; request: WireRequest; principal: Principal }
  | { kind: 'alarm'; time: number; retryCount: number }
  | { kind: 'attach'; socket: WireSocket; token: string }
  | { kind: 'message'; socket: number; data: Bytes | string }
  /** How the client has ended a plain socket, whose `close` follows. */
  | { kind: 'closeFrame'; socket: number; code: number; reason: string; wasClean: boolean }
  | {
      kind: 'close';
      socket: WireSocket;
      code: number;
      reason: string;
      wasClean: boolean;
      isSilent: boolean;
    };

/** Its result is in its own commit, which has no operations if it fails. */
export type TransactionalEvent =
  | { kind: 'open'; socket: WireSocket; isResume: boolean }
  | { kind: 'send' | 'query'; socket: number; data: Bytes; principal?: Principal }
  | { kind: 'restore'; source: string; previous: string }
  | { kind: 'lost'; socket: number }
  | { kind: 'delivery'; sender: ObjectAddress; data: Bytes };

export type ObjectEvent = { id: number } & (AsynchronousEvent | TransactionalEvent);

export interface StartMessage {
  t: 'start';
  timeoutMillis: number;
  maxMemoryBytes: number;
  settings: Record<string, string>;
}

export interface ActivateMessage extends ObjectAddress {
  t: 'activate';
  g: number;
  alarm?: number;
  sockets: WireSocket[];
  maxStateBytes?: number;
  /** The size of the commits that may be on their way to the log. */
  windowBytes?: number;
}

export interface AuthorizeMessage extends ObjectAddress {
  t: 'authorize';
  id: number;
  request: WireRequest;
  token: string;
  isWebSocket: boolean;
}

export type HostMessage =
  | StartMessage
  | StreamMessage
  | ActivateMessage
  | AuthorizeMessage
  | { t: 'fetch'; id: number; request: WireRequest }
  | { t: 'invoked'; id: number; response?: WireResponse; failure?: Failure }
  | { t: 'load'; g: number; entries: [string, Bytes][] }
  | ({ t: 'event'; g: number } & ObjectEvent)
  | { t: 'principal'; g: number; socket: number; principal: Principal }
  | { t: 'released'; g: number; sequence: number }
  | { t: 'read'; id: number; g: number; socket: number; byteCount: number }
  | { t: 'drain'; id: number; isFinal: boolean }
  | { t: 'limit'; byteCount: number }
  | { t: 'discard'; g: number };

/** The channel moves each `Uint8Array` of an operation to the blob. Nobody modifies it later. */
export type Operation =
  | ['put' | 'append', key: string, value: Uint8Array]
  /** Overwrites parts of a database page. Each range is `u32 offset, u32 length, bytes`. */
  | ['patch', pageIndex: number, ranges: Uint8Array]
  | ['delete', key: string]
  | ['deleteRange', start: string, end: string | null]
  | ['setAlarm', timeMillis: number]
  | ['deleteAlarm']
  | ['send', socketIds: number | number[], data: Uint8Array | string]
  /** To every plain socket of the instance. */
  | ['publish', exceptSocketId: number | null, data: Uint8Array | string]
  /** The node fetches its content with `read`. */
  | ['sendLarge', socketId: number, byteCount: number, isText: boolean]
  | ['close', socketId: number, code: number, reason: string]
  | ['tags', socketId: number, tags: readonly string[]]
  | ['attachment' | 'presence', socketId: number, value: Uint8Array]
  | ['subscribe' | 'unsubscribe' | 'ephemeralPrefix', socketId: number, prefix: string]
  | ['ephemeral', socketId: number, isAllowed: boolean]
  | ['broadcast', data: Uint8Array, tag: string | null, exceptSocketId: number | null]
  | ['listSockets', tag: string | null]
  | ['deliver', type: string, name: string, payload: Uint8Array]
  | ['deleteObject'];

export type MessageOperation = Extract<Operation, { 0: 'send' | 'publish' }>;

export interface Result {
  event: number;
  response?: BufferedResponse;
  reply?: Uint8Array;
  failure?: Failure;
}

export interface Commit {
  g: number;
  sequence: number;
  event: number | undefined;
  /** Without `event`: the name of the principal whose event has started the code. */
  principal?: string;
  /** When the runtime has given the automatic response to `event`. */
  autoResponseMillis?: number;
  /** The exceptions of handlers that no result reports. */
  failureCount?: number;
  /** Asks the node for another worker, because the instance keeps delaying its neighbours. */
  hasLongTasks?: true;
  ops: Operation[];
  results: Result[];
  wantsRelease: boolean;
  isBusy: boolean;
}

export type WorkerMessage =
  | StreamMessage
  | { t: 'ready'; answersDrain: true }
  | { t: 'drained'; id: number }
  | { t: 'fetched'; id: number; response: WireResponse }
  /** An exception outside any object. */
  | { t: 'fetched'; id: 0; isUncaught: true }
  | { t: 'fragment'; id: number; body?: Bytes }
  | { t: 'authorized'; id: number; principal?: Principal; failure?: Failure }
  | ({ t: 'invoke'; id: number; request: WireRequest } & ObjectAddress)
  | { t: 'abort'; g: number; message: string; repeatsEvents: boolean; isGuilty?: boolean };
