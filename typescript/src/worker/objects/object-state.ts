import type { InputGate } from '../input-gate.js';
import { exports, waitUntil } from '../modules/cloudflare-workers.js';
import { AUTO_RESPONSE_KEY, type ObjectStore } from '../storage/object-store.js';
import { DurableObjectStorage, type StorageOptions } from '../storage/storage.js';
import { decodeValue, encodeValue } from '../storage/value-codec.js';
import type { DurableObjectId } from '../stubs/object-id.js';
import { getSocketState, WebSocketRequestResponsePair, type WebSocket } from '../web/web-socket.js';
import type { Connection } from './connections.js';
import type { ConnectionOwner, PlainSockets } from './plain-sockets.js';

/** The parts of an instance that the application reaches through its state. */
export interface InstanceParts extends ConnectionOwner {
  readonly id: DurableObjectId;
  readonly gate: InputGate;
  readonly store: ObjectStore;
  readonly plainSockets: PlainSockets;
  readonly connections: ReadonlyMap<number, Connection>;
}

/** Cloudflare's `DurableObjectState`. */
export class DurableObjectState {
  readonly id: DurableObjectId;
  readonly storage: DurableObjectStorage;
  readonly props = {};
  readonly exports = exports;
  readonly #parts: InstanceParts;
  #eventTimeoutMillis: number | null = null;

  constructor(parts: InstanceParts, options: StorageOptions) {
    this.#parts = parts;
    this.id = parts.id;
    this.storage = new DurableObjectStorage(parts.store, parts.gate, options);
  }

  static getParts(state: DurableObjectState): InstanceParts {
    return state.#parts;
  }

  waitUntil(promise: unknown): void {
    waitUntil(promise);
  }

  blockConcurrencyWhile<Value>(callback: () => Promise<Value>): Promise<Value> {
    return this.#parts.gate.runExclusively('block', () => callback());
  }

  abort(reason = 'Application called abort() to reset Durable Object.'): never {
    const error = new Error(reason);
    this.#parts.gate.owner.abort(error);
    throw error;
  }

  acceptWebSocket(webSocket: unknown, tags: unknown[] = []): void {
    this.#parts.plainSockets.acceptHibernatable(getSocketState(webSocket), tags);
  }

  getWebSockets(tag?: string): WebSocket[] {
    return this.#parts.plainSockets.listSockets(tag);
  }

  getTags(webSocket: unknown): string[] {
    return this.#parts.plainSockets.getTags(getSocketState(webSocket));
  }

  setWebSocketAutoResponse(pair?: WebSocketRequestResponsePair): void {
    const oldPair = this.getWebSocketAutoResponse();
    if (!pair) {
      this.#parts.store.delete(AUTO_RESPONSE_KEY);
    } else if (pair.request !== oldPair?.request || pair.response !== oldPair.response) {
      this.#parts.store.put(AUTO_RESPONSE_KEY, encodeValue([pair.request, pair.response]));
    }
  }

  getWebSocketAutoResponse(): WebSocketRequestResponsePair | null {
    const bytes = this.#parts.store.get(AUTO_RESPONSE_KEY);
    return bytes
      ? new WebSocketRequestResponsePair(...(decodeValue(bytes) as [string, string]))
      : null;
  }

  /** Has no effect: only `--handler-timeout` limits a handler. */
  setHibernatableWebSocketEventTimeout(timeoutMillis = 0): void {
    this.#eventTimeoutMillis = timeoutMillis || null;
  }

  getHibernatableWebSocketEventTimeout(): number | null {
    return this.#eventTimeoutMillis;
  }

  getWebSocketAutoResponseTimestamp(webSocket: unknown): Date | null {
    return this.#parts.plainSockets.getAutoResponseTime(getSocketState(webSocket));
  }
}
