import { DurableObject } from 'cloudflare:workers';
import { createDecoder, readVarUint, readVarUint8Array } from 'lib0/decoding';
import { messageYjsSyncStep1, messageYjsSyncStep2, messageYjsUpdate } from 'y-protocols/sync';
import * as Y from 'yjs';
import { AwarenessRelay } from './awareness-relay.js';
import { createDownload } from './download.js';
import {
  AWARENESS_MESSAGE,
  encodeMessage,
  QUERY_AWARENESS_MESSAGE,
  sendIfOpen,
  SYNC_MESSAGE,
} from './messages.js';
import { UpdateLog } from './update-log.js';

/** y-websocket does not reconnect after a code from 4400 to 4499. */
const MALFORMED_CLOSURE = 4400;

/**
 * Serves one Yjs document to `y-websocket` clients.
 *
 * Invariants: an update is stored before any client gets it. A client gets all that it lacks in one
 * message, because Yjs erases formatting that looks redundant in a partial document.
 */
export class YjsDocument extends DurableObject {
  readonly #document = new Y.Doc();
  readonly #log = new UpdateLog(this.ctx);
  readonly #syncedSockets = new Set<WebSocket>();
  /** Exists while there are sockets, and prevents hibernation. */
  #relay: AwarenessRelay | undefined;

  constructor(ctx: DurableObjectState, env: Cloudflare.Env) {
    super(ctx, env);
    Y.transact(this.#document, () => {
      for (const update of this.#log.readUpdates()) {
        Y.applyUpdate(this.#document, update);
      }
    });
  }

  /** Replace this with a check of your users. */
  static authorize(_request: unknown, env: Record<string, string>): { name: string } | null {
    return env['tenure.allow-anonymous'] === 'true' ? { name: 'anonymous' } : null;
  }

  /** Without an upgrade, it answers with the document as one update. */
  override fetch(request: Request): Response | Promise<Response> {
    if (request.headers.get('upgrade')?.toLowerCase() !== 'websocket') {
      return request.method === 'GET'
        ? createDownload(Y.encodeStateAsUpdate(this.#document), request.headers.get('range'))
        : new Response(null, { status: 405, headers: { allow: 'GET' } });
    }
    const { 0: client, 1: server } = new WebSocketPair();
    this.ctx.acceptWebSocket(server);
    server.send(
      encodeMessage([SYNC_MESSAGE, messageYjsSyncStep1], Y.encodeStateVector(this.#document)),
    );
    (this.#relay ??= new AwarenessRelay()).addSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  override webSocketMessage(socket: WebSocket, message: string | ArrayBuffer): void {
    try {
      if (typeof message === 'string') {
        throw new TypeError('expected a binary message');
      }
      this.#handleMessage(socket, new Uint8Array(message));
    } catch (error) {
      console.warn('Closing a socket after a malformed message:', error);
      socket.close(MALFORMED_CLOSURE, 'the message is not in the protocol of y-websocket');
    }
  }

  override webSocketClose(socket: WebSocket): void {
    this.#syncedSockets.delete(socket);
    if (this.#relay?.removeSocket(socket) === 'stopped') {
      this.#relay = undefined;
    }
  }

  #handleMessage(socket: WebSocket, message: Uint8Array): void {
    const decoder = createDecoder(message);
    const type = readVarUint(decoder);
    const step = type === SYNC_MESSAGE ? readVarUint(decoder) : undefined;
    if (step === messageYjsSyncStep1) {
      this.#sendMissingUpdates(socket, readVarUint8Array(decoder));
    } else if (step === messageYjsSyncStep2 || step === messageYjsUpdate) {
      this.#relay?.finishHandshake(socket);
      this.#handleUpdate(readVarUint8Array(decoder));
    } else if (type === AWARENESS_MESSAGE) {
      this.#relay?.applyUpdate(socket, readVarUint8Array(decoder));
    } else if (type === QUERY_AWARENESS_MESSAGE) {
      this.#relay?.sendAllStates(socket);
    } else {
      throw new TypeError(`unknown message: type=${type}, step=${String(step)}`);
    }
  }

  #sendMissingUpdates(socket: WebSocket, stateVector: Uint8Array): void {
    const update = Y.encodeStateAsUpdate(this.#document, stateVector);
    this.#syncedSockets.add(socket);
    sendUpdate([socket], messageYjsSyncStep2, update);
  }

  #handleUpdate(update: Uint8Array): void {
    // Throws on a malformed update before the document changes.
    Y.decodeUpdate(update);
    try {
      const changes = this.#applyUpdate(update);
      const { pendingStructs, pendingDs } = this.#document.store;
      // Yjs reports no change for the parts whose dependencies are missing.
      const stored = pendingStructs || pendingDs ? [...changes, update] : changes;
      if (stored.length === 0) {
        return;
      }
      // The sender gets them too: they include what was pending, and cleanups of formatting.
      this.#log.append(Y.mergeUpdates(stored), () => {
        changes.forEach((change) => sendUpdate(this.#syncedSockets, messageYjsUpdate, change));
      });
    } catch (error) {
      // The document in memory may have changes that are not stored.
      this.ctx.abort(`an update could not be applied: ${String(error)}`);
    }
    if (this.#log.needsCompaction) {
      void this.#log.compact(() => Y.encodeStateAsUpdate(this.#document));
    }
  }

  /** Returns the changes that `update` has caused. */
  #applyUpdate(update: Uint8Array): Uint8Array[] {
    const changes: Uint8Array[] = [];
    const addChange = (change: Uint8Array) => changes.push(change);
    this.#document.on('update', addChange);
    Y.applyUpdate(this.#document, update);
    this.#document.off('update', addChange);
    return changes;
  }
}

function sendUpdate(receivers: Iterable<WebSocket>, step: number, update: Uint8Array): void {
  const message = encodeMessage([SYNC_MESSAGE, step], update);
  for (const socket of receivers) {
    sendIfOpen(socket, message);
  }
}
