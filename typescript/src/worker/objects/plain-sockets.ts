import { randomUUID } from 'node:crypto';
import {
  ABNORMAL_CLOSE,
  SocketTunnel,
  undoRegistries,
  type CloseFrame,
} from '../bodies/socket-tunnel.js';
import { convertToString } from '../conversions.js';
import { MAX_TAG_COUNT, normalizeKey } from '../limits.js';
import type { Operation, StreamReference, WireSocket } from '../protocol.js';
import type { ObjectStore } from '../storage/object-store.js';
import { clearTimer, setTimeout } from '../web/timers.js';
import {
  listenerRegistries,
  SocketState,
  type SocketOutput,
  type WebSocket,
} from '../web/web-socket.js';
import type { Committer } from './committer.js';
import { FanOut } from './fan-out.js';

const ATTACH_TIMEOUT_MILLIS = 30_000;

/** Calls a method of the application's object, if it has it, and logs its exception. */
type HandlerNotifier = (name: string, ...parameters: unknown[]) => Promise<void> | undefined;

export interface ConnectionOwner {
  emitOperation(operation: Operation): void;
  /** Runs `undo` if the current transaction is rolled back. */
  addUndoAction(undo: () => void): void;
}

interface Entry {
  readonly state: SocketState;
  /** Undefined for a socket with event listeners, which cannot hibernate. */
  readonly tags: readonly string[] | undefined;
  readonly release?: () => void;
  pendingClient?: { readonly token: string; readonly timer: ReturnType<typeof setTimeout> };
  autoResponseMillis?: number;
}

export function normalizeTags(tags: readonly unknown[]): string[] {
  if (tags.length > MAX_TAG_COUNT) {
    throw new RangeError(`a socket has ${tags.length} tags, but the limit is ${MAX_TAG_COUNT}`);
  }
  return [...new Set(tags.map((tag) => normalizeKey('the tag', convertToString(tag))))];
}

/** An instance's sockets that carry the application's own frames, from acceptance to close. */
export class PlainSockets {
  readonly #store: ObjectStore;
  readonly #fanOut: FanOut;
  readonly #notifyHandler: HandlerNotifier;
  readonly #entries = new WeakMap<SocketState, Entry>();
  readonly #hibernatableEntries = new Set<Entry>();
  /** Those of `#hibernatableEntries`, which most messages list. */
  #listedSockets: WebSocket[] | undefined;
  readonly #entriesById = new Map<number, Entry>();
  readonly #entriesByToken = new Map<string, Entry>();

  constructor(committer: Committer, notifyHandler: HandlerNotifier) {
    this.#notifyHandler = notifyHandler;
    this.#store = committer.store;
    this.#fanOut = new FanOut(committer.store);
    undoRegistries.set(committer, committer.store);
    listenerRegistries.set(committer, (state) =>
      this.#awaitClient(this.#addEntry({ state, tags: undefined, release: committer.retain() })),
    );
  }

  /** Adds a socket that an earlier instance accepted. */
  restoreSocket({ id, tags, autoResponseMillis }: WireSocket, attachment: Uint8Array): void {
    const state = Object.assign(new SocketState(), { isAccepted: true, attachment });
    this.#bindEntry(this.#addEntry({ state, tags, autoResponseMillis }), id);
  }

  acceptHibernatable(state: SocketState, tags: readonly unknown[]): void {
    if (state.isAccepted) {
      throw new TypeError('acceptWebSocket() got a WebSocket that is already accepted');
    }
    const entry = { state, tags: normalizeTags(tags) };
    state.accept();
    this.#awaitClient(this.#addEntry(entry));
  }

  /** Returns what the client presents to attach to the socket. */
  getToken(state: SocketState): string {
    const token = this.#entries.get(state)?.pendingClient?.token;
    if (token === undefined) {
      throw new TypeError(
        'the WebSocket of a response must be a new one that this object accepted',
      );
    }
    return token;
  }

  /** Returns false if `token` is unknown or has expired. */
  attachClient(token: string, id: number): boolean {
    const entry = this.#entriesByToken.get(token);
    if (entry === undefined) {
      return false;
    }
    this.#stopAwaitingClient(entry);
    this.#bindEntry(entry, id);
    if (entry.tags?.length) {
      this.#store.addOutput(['tags', id, entry.tags]);
    }
    const { state } = entry;
    for (const output of state.queue.splice(0)) {
      if (output[0] === 'send') {
        state.sendMessage(output[1]);
      } else {
        state.emit(output);
      }
    }
    return true;
  }

  /**
   * Connects the socket of `token` to the code that has called `fetch`, whose frames are `input`.
   * Returns the socket's frames, or undefined if `token` is unknown or has expired.
   */
  attachTunnel(
    token: string,
    input: StreamReference,
    findAutoResponse: (data: ArrayBuffer | string) => string | undefined,
  ): StreamReference | undefined {
    const entry = this.#entriesByToken.get(token);
    if (entry === undefined) {
      return undefined;
    }
    this.#stopAwaitingClient(entry);
    const { state } = entry;
    const tunnel = new SocketTunnel();
    state.queue.splice(0).forEach((output) => tunnel.sendOutput(output));
    state.emit = (output) => {
      tunnel.sendOutput(output);
      this.#rememberState(state, output);
    };
    void tunnel.receiveFrames(input, {
      handleMessage: (data) => this.#deliverMessage(entry, data, findAutoResponse(data)),
      handleClose: (frame) => this.#closeEntry(entry, frame),
    });
    return tunnel.reference;
  }

  hasSocket(id: number): boolean {
    return this.#entriesById.has(id);
  }

  listSockets(tag: string | undefined): WebSocket[] {
    if (tag === undefined) {
      this.#listedSockets ??= Array.from(this.#hibernatableEntries, ({ state }) => state.webSocket);
      return this.#listedSockets.slice();
    }
    const sockets: WebSocket[] = [];
    for (const { state, tags } of this.#hibernatableEntries) {
      if (tags?.includes(tag)) {
        sockets.push(state.webSocket);
      }
    }
    return sockets;
  }

  getTags(state: SocketState): string[] {
    const tags = this.#entries.get(state)?.tags;
    if (tags === undefined) {
      throw new Error('getTags() needs a WebSocket that was passed to acceptWebSocket()');
    }
    return [...tags];
  }

  getAutoResponseTime(state: SocketState): Date | null {
    const timeMillis = this.#entries.get(state)?.autoResponseMillis;
    return timeMillis === undefined ? null : new Date(timeMillis);
  }

  /** Returns the time of the automatic response, if the message has got one. */
  handleMessage(
    id: number,
    data: ArrayBuffer | string,
    autoResponse: string | undefined,
  ): number | undefined {
    const entry = this.#entriesById.get(id);
    return entry && this.#deliverMessage(entry, data, autoResponse);
  }

  #deliverMessage(
    entry: Entry,
    data: ArrayBuffer | string,
    autoResponse: string | undefined,
  ): number | undefined {
    if (entry.tags === undefined) {
      entry.state.dispatchMessage(data);
    } else if (autoResponse === undefined) {
      void this.#notifyHandler('webSocketMessage', entry.state.webSocket, data);
    } else {
      entry.state.sendMessage(autoResponse);
      return (entry.autoResponseMillis = Date.now());
    }
    return undefined;
  }

  /** Without `frame`, no handler runs. */
  handleClose(id: number, frame: CloseFrame | undefined): void {
    const entry = this.#entriesById.get(id);
    this.#entriesById.delete(id);
    if (entry !== undefined) {
      this.#fanOut.removeSocket(entry.state);
      this.#closeEntry(entry, frame);
    }
  }

  #addEntry(entry: Entry): Entry {
    this.#entries.set(entry.state, entry);
    if (entry.tags !== undefined) {
      this.#hibernatableEntries.add(entry);
      this.#listedSockets?.push(entry.state.webSocket);
    }
    return entry;
  }

  #unlistEntry(entry: Entry): void {
    this.#hibernatableEntries.delete(entry);
    this.#listedSockets = undefined;
  }

  #bindEntry(entry: Entry, id: number): void {
    this.#entriesById.set(id, entry);
    this.#fanOut.addSocket(id, entry.state);
    entry.state.emit = (output) => {
      const [name, ...fields] = output;
      this.#store.addOutput([name, id, ...fields] as Operation);
      this.#rememberState(entry.state, output);
    };
  }

  #rememberState(state: SocketState, [name]: SocketOutput): void {
    if (name !== 'send') {
      const { hasSentClose, ownCloseFrame, attachment } = state;
      this.#store.addUndoAction(() =>
        Object.assign(state, { hasSentClose, ownCloseFrame, attachment }),
      );
    }
  }

  /** The timer also prevents hibernation, which would lose the queued output. */
  #awaitClient(entry: Entry): void {
    const { state } = entry;
    state.emit = (output) => {
      this.#store.addUndoAction(() => state.queue.pop());
      state.queue.push(output);
      this.#rememberState(state, output);
    };
    const timer = setTimeout(() => {
      this.#stopAwaitingClient(entry);
      this.#closeEntry(entry, ABNORMAL_CLOSE);
    }, ATTACH_TIMEOUT_MILLIS);
    entry.pendingClient = { token: randomUUID(), timer };
    this.#entriesByToken.set(entry.pendingClient.token, entry);
  }

  #stopAwaitingClient(entry: Entry): void {
    clearTimer(entry.pendingClient?.timer);
    this.#entriesByToken.delete(entry.pendingClient?.token ?? '');
    entry.pendingClient = undefined;
  }

  #closeEntry(entry: Entry, frame: CloseFrame | undefined): void {
    const { state, tags } = entry;
    state.hasReceivedClose = true;
    state.emit = () => undefined;
    entry.release?.();
    if (frame === undefined) {
      this.#unlistEntry(entry);
      return;
    }
    const { code, reason, wasClean } = { ...frame, ...state.ownCloseFrame };
    if (tags === undefined) {
      state.dispatchClose({ code, reason, wasClean });
    } else {
      // As on Cloudflare, the socket is listed until its handler has finished.
      const handling = this.#notifyHandler(
        'webSocketClose',
        state.webSocket,
        code,
        reason,
        wasClean,
      );
      void Promise.resolve(handling).then(() => this.#unlistEntry(entry));
    }
  }
}
